# Hiding the gap blocks made a stall of 2 s one of 3 to 19 s

Review: B66. Found by an outside review. Status: mended.

**How it showed.** After one power cut, peers with quick failover and RFC 9260's timers waited 3.1 to 19 s, in five runs of five.

**Cause.** Our [remedy for forgotten holes](forgotten-holes.md) began after 2 s, a moment before the peer's second timeout would have filled the hole. It filled the live path's window, so that retransmission could not leave.

**Fix.** Every peer gets the 5 s that those with ASCONF had. After a resumption from the WAL it is still 2 s.

**Test.** `Receive.PeerKeepsItsGapBlocksUntilItsSecondTimeoutHasPassed`. Two other tests of the remedy now wait 5 s. The drill passed on five seeds, with worst waits of 2.17 to 2.36 s.

**Cost.** A hole that is really forgotten waits 3 s longer. A peer whose timer has backed off beyond 5 s is still slowed until it fires.

**The attempt that failed.** Keeping 2 s for an association under 15 s old with at most 200 chunks behind the hole. The drill failed again on three seeds of three, at 3.1 to 3.2 s.

Attacked: the scenario `cuts-twins` seemed worse for the 5 s, with a worst stall of 10.8 s against 5.0, and 15 aborts against 8. The captures show [another cause](bug-slow-handshake-spoils-round-trips.md).
Of the 14 associations that stalled, 10 had no gap block at all, and one had them hidden, in its last 0.1 s. Of the 15 that were aborted, 12 never had one, and the rest for under 2.5 s.
