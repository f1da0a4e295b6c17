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

## A backlog stood still after every 64 chunks (K76)

In `thin-link` the peer's window carries about as much as the bursts offer, so whatever a fault costs is never made up. A trace showed a gap of a commit after every 64 chunks: 30 ms as a rule, and 280 while the mate caught up.
The next 64 are now cleared while the last are being sent. That took the stalls from 21 of 48 seeds to 6 of 48, and the worst from 3,286 to 3,196 ms. With other changes of the same day it is 17 of 160, and 3,384 ms.
So the expected failure now plays 48 seeds, and not 16.

**Cost.** Up to 128 chunks of a backlog can come back as `unknown`, and not 64. **Test.** `Sending.BacklogBehindANarrowWindowWaitsForNoCommitAfterItsFirst`.

**Still open.** In the seed that we traced, what is left is the pause itself, 130 to 270 ms, and the 0.7 s in which the returning mate gets the queued sends over the thin link. The peer's SACKs seem to wait for that link meanwhile, 85 ms each, as all input yields to a catch-up.
To let a lone SACK pass would mend that, since it adds almost nothing to the log. We did not build it.
