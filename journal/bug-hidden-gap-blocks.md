# Hiding the gap blocks made a stall of 2 s one of 3 to 19 s

Review: B66. Status: mended.

**How it showed.** After one power cut, peers with quick failover and RFC 9260's timers waited 3.1 to 19 s, in five runs of five.

**Cause.** Our [remedy for forgotten holes](forgotten-holes.md) began after 2 s, a moment before the peer's second timeout would have filled the hole. It filled the live path's window, so that retransmission could not leave.

**Fix.** Every peer gets the 5 s that those with ASCONF had. After a resumption from the WAL it is still 2 s.

**Test.** `Receive.PeerKeepsItsGapBlocksUntilItsSecondTimeoutHasPassed`. Two other tests of the remedy now wait 5 s. The drill passed on five seeds, with worst waits of 2.17 to 2.36 s.

**Cost.** A hole that is really forgotten, which takes overload, waits 3 s longer. A peer whose timer has backed off beyond 5 s is still slowed until it fires.
