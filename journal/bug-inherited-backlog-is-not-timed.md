# Each loss in an inherited backlog cost a whole timeout

**Found by** the simulator's `surges`, seed 2703013234: after a takeover amid a burst, a send waited 3.6 s.

**Cause.** A primary clears up to 64 waiting chunks for sending at once. Its successor took them all for retransmissions, and so measured no round trip. Without one it resends nothing early, and two lost packets cost 1.4 s each.

**Fix.** Once it knows the peer's position, a successor times each chunk that it sends for the first time. A late copy of the predecessor's can make one sample too short, which `rto_min` bounds. That seed's longest wait is now 1.8 s.

**Test.** `Sending.ChunkOfAnInheritedBacklogIsResentEarlyToo`.

**Still open.** `hitless-sim --stall thin-link` loses no packet, and fails 8 of 20 seeds, by up to 0.5 s. To clear 1,024 chunks at once left 2 of 20, by 16 ms.
That is not in: it does not cure it, and all those sends would come back as `unknown` in place of `never sent`.

## A closing association paid a commit for each window

Only an established association had its backlog cleared ahead. In `surges`, seed 105, the application shut one down behind a burst, and it then sent a chunk every 17 ms, so a send stalled for 3.1 s.
A closing one now has it cleared too, unless its peer may be writing to a dead address. That seed's worst stall is 0.6 s, and `sim.keeps_the_standby_and_the_3_s_through_surges` runs it.
Up to 64 of its chunks can now come back as `unknown`, as an established one's can.
