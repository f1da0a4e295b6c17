# A message whose fragments an old WAL had split was in no spool

Review: B12 (L14). Status: partly mended.

**How it showed.** Both nodes hold a message's first fragment, which is SACKed. The standby pauses, and the primary resumes from a WAL that was put back to before that fragment.
It takes the last fragment, and is then found out. Each node spooled its copy, and neither spool had the message. The application was told that messages may be missing.

**Cause.** A spool held only whole messages.

**Fix.** A spool that is not exact has blocks of fragments too, in their place among the messages. As the library merges the spools, `mailbox::FragmentJoiner` puts them together.
A release stops short of a message that it has begun.

**Tests.** `WalThatWasPutBack.LosesNoMessageOfWhichEachNodeHasAPart`, `SplitSpools.*` and two mutants.

**Cost.** A block has one more field at its end, on the disk and in the protocol. Earlier versions see an empty block, and `hitless spool export` leaves fragments out.
A copy that has nothing but fragments now makes a spool, which may turn out empty.

**Still open.** Fragments are released with their spool, so one that comes after that cannot complete them: `SplitSpools.KnownBugFragmentsAreJoinedWithASpoolThatComesLate`. To keep them would keep nearly every spool
for ever, since any crash leaves unfinished messages. An association that ends before its lineage drops its fragments, as that of the first peer to give the WAL away does if there are others.
And if no standby had the forgotten fragment, nothing can help: the peer has freed it, and the only disk that had it has lost it. The simulator's `rollback` class excuses all three, as `split_by_rollback`.
