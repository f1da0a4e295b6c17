# One peer could take all of the memory, or of the loop

Review: B23. Found by an outside review. Status: mended, at last by [a fair order](fair-order.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A peer with a limit of 1 MiB reconnected, sent 60 kB each time, and came to hold all 32 MiB. | The 4 KiB that each association is guaranteed ignored what was unread. | The guarantee ends at the peer's reserve, plus 4 KiB for each open association. |
| 3,000 packets a second of ASCONFs kept the loop 86 to 96% busy. | Renumbering was not charged for. | It is. The same attack now leaves the loop 28% busy, as harmless ASCONFs did before. |
| While a follower caught up, one packet of small fragments took 180 ms. | Each fragment walked its whole message. | The received TSNs are asked first. |

**Tests.** `ReassemblyMemory.PeerThatReconnectsStaysNearItsLimitAndLeavesOthersRoom` and `Price.*`.

**Cost.** None was measured. In that run another peer's echo still took 132 ms at worst, on a crowded host.

**Open for long.** One peer could fill an application that is slower than it, and the others' messages wait behind its own. An application's deliveries are one queue, so the cure is a rate for each peer, or a fair order. `peer_receive_memory` bounds the wait.
The test of it is now `BehindAFlood.*`, at the mailbox.

**Tried.** The window closed on a peer with 900 unread messages, unless it was the only one. That passes the test, but stops every honest peer of the rated load within two seconds of the application's absence (`ReassemblyMemory.BusyPeerIsNotHeldUpWhileTheApplicationIsAway`).
A cap that follows the application's rate would not do either: a window that has been advertised is honoured, and the flood is no more than those windows.

**Left to try.** A fair order: keep each peer's messages apart, and number them in turn only as they are offered. Deliveries are now numbered as they arrive, and the log, the snapshots, the rejoin and the spool rest on that, so it could not pair with 1.0.0.
The 65,536 that are offered ahead would have to shrink too. The test would then move to the mailbox, since at the engine it and `BusyPeer...` have the same input.

**Since then,** a peer may have as much unread as the application reads of it in half a second (`sctp::UnreadLimits`, `ReassemblyMemory.QuietPeerDoesNotWaitBehindAllThatAnotherHasSent`). A flood that comes while the application reads nothing, or within the first half second, still gets its windows, and the others overtake it.
