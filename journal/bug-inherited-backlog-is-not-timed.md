# Each loss in an inherited backlog cost a whole timeout

**Found by** the simulator's `surges`, seed 2703013234: after a takeover amid a burst, a send waited 3.6 s.

**Cause.** A primary clears up to 64 waiting chunks for sending at once. Its successor took them all for retransmissions, and so measured no round trip. Without one it resends nothing early, and two lost packets cost 1.4 s each.

**Fix.** Once it knows the peer's position, a successor times each chunk that it sends for the first time. A late copy of the predecessor's can make one sample too short, which `rto_min` bounds. That seed's longest wait is now 1.8 s.

**Test.** `Sending.ChunkOfAnInheritedBacklogIsResentEarlyToo`.

**Still open.** `hitless-sim --stall thin-link` loses no packet, and fails 8 of 20 seeds, by up to 0.5 s. To clear 1,024 chunks at once left 2 of 20, by 16 ms.
That is not in: it does not cure it, and all those sends would come back as `unknown` in place of `never sent`.
