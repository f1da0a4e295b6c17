# Unsent messages that were fed back never reached the peer

Found by the outside test of the operator's tools.

**How it showed.** Fifty sends of a spool were imported and fed back, and the command said so. With `hitless-echo` the peer got none, and no copy was left.
If two failures spooled them first, those with equal payloads were taken for copies of one, and 1 of 50 came back.

**Cause.** `feed` only gave the application a `SendFailed` with a special context, which `hitless exec` alone sent on. Every such send had the number zero, and a send's name in a spool is a digest of its number, context and payload.

**Fix.** The gateway queues the send itself, as a relayed one, under its number in the queue of messages set aside.

**Not taken.** To have the library send it would leave out programs that are linked with the library of 2.0.0.

**Test.** `MailboxCommands.UnsentMessagesGoToThePeer*`.

**Cost.** The library cannot know of such a send. So an application that has had messages set aside is held only to its send memory, and not to each association's buffer, as workers that relay already are.
