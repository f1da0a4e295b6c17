# One application locked out another

Review: B24, X9. Status: partly mended.

**How it showed.** An application left its failed sends unconsumed, and another's commit was then refused for ever. Or it held 512 idle connections, and no other could attach.

**Cause.** Failed sends, queued sends and connections were each counted for all applications together.

**Fix.** An application is refused only when it holds more than its own part of `send_memory` and the slack. It may have as many connections as it leaves free, of 768.

**Test.** `Hoarding.*`, `ConnectionsTest.OneApplicationLeavesConnectionsForAnother`.

**Cost.** One more hash lookup when a send queue changes, which was not measured. Applications that ignore their parts can together hold about twice `send_memory`. One application has at most 384 connections, where it had 512.

**Still open.** The gateway still leaves the limit for each *peer* to the library. Its only means is to refuse the connection, which an older library would repeat for ever. What such an application lets one peer take is now only its own part (X9): `Refusals.KnownBugOnePeerHoldsNoMoreThanItsSendMemoryWhateverTheLibrary`.

Attacked: both reproducers were run again. It held.
