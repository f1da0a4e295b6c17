# While memory was short, usrsctp gave up a sound path

**Found by** `UnknownPeers.OutlastALongQueueForLoansThoughPacketsAreLost`, when another fix shifted its losses. One message of 2,980 never arrived, though the window was open and nothing was in flight.

**Cause.** The peer had marked its only path as inactive, and sends no new DATA on such a path until a heartbeat is answered. That test has no heartbeats. A peer that has them waits for its next one.

1. Each refused probe gets [a COOKIE ACK](bug-full-memory-costs-associations.md), which left just before the SACK.
2. At a timeout, usrsctp adds what it marks for retransmission to our window. Only the next SACK corrects that. The COOKIE ACK came first, and drew a second chunk.
3. With over a packet in flight, its next timeout is no window probe's, and counts against the path. A parked probe cannot stop the timer either.

**Fix.** The COOKIE ACK follows the SACK. It costs nothing.

**Wrong guess.** We first suspected that our reneging had shrunk the peer's congestion window to nothing. `SCTP_STATUS` showed 3,816 bytes, and the path's state.

**Test.** `UnknownPeers.DoNotGiveUpTheirPathWhileSeveralChunksAreRefused`. Of 6,000 looks at a peer, 77 found its path inactive before, and none now.
