# One application locked out another

Review: B24, X9. Found by an outside review. Status: partly mended.

**How it showed.** An application left its failed sends unconsumed, and another's commit was then refused for ever. Or it held 512 idle connections, and no other could attach.

**Cause.** Failed sends, queued sends and connections were each counted for all applications together.

**Fix.** An application is refused only when it holds more than its own part of `send_memory` and the slack. It may have as many connections as it leaves free, of 768.

**Test.** `Hoarding.*`, `ConnectionsTest.OneApplicationLeavesConnectionsForAnother`.

**Cost.** One more hash lookup when a send queue changes, which was not measured. Applications that ignore their parts can together hold about twice `send_memory`. One application has at most 384 connections, where it had 512.

**Still open.** The gateway still leaves the limit for each *peer* to the library. What such an application lets one peer take is now only its own part (X9). That is [a limit](limits.md).

**Tried.** The gateway aborted an association that was a whole message beyond the limit. That passes the test, and aborts an honest peer at a takeover: a correct library repeats what it took under an earlier, larger limit, in the very same frames (`Sends.TakenBeforeAPeersLimitFellAreAllQueued`).
`hitless exec` also goes beyond the limit on purpose, as its program ends. To refuse the connection would stop all the application's peers, and to return single sends would leave a gap in a stream.

**Why no fix is possible.** A sealed voucher of the earlier limit would tell the honest repeat apart. But the last answers of a program under `hitless exec` would be lost if they did not pass the limit, and any application can send just what that one does.
So the gateway can hold to the limit only an application that chooses to be held, as the library is already. It is also only that application which the limit protects.

Attacked: both reproducers were run again. It held.
