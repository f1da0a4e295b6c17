# What the WAL costs under a heavy load

A compaction's snapshot is spread out, and the shards take its images. The WAL's files are made when associations open. A standby that relays a heavy load compares only samples with the log.
The WAL's cost turned out to be mostly delay, and not processor time. Only the last of these changes has a gain that stands clear of the noise.

## The problem

With 20,000 associations and 600,000 messages/s offered, the pair carried a third less with the WAL than with memory alone. We suspected the snapshots.

**That guess was mostly wrong.** `pair_speed --slices` showed that a snapshot takes about 20 ms of the primary's loop in each second, and 12 to 20 of the standby's. That is 2%.
But it came within 50 ms, in which the shards had to leave nearly every association to the loop. At that time, input that had waited 20 ms narrowed the windows for seconds.

We then timed each step, on an idle machine of 32 cores, with seed 52 and without whole-program optimisation. Each row is one run. Times are means in ms, of the four worst seconds. The host drifted by more than most of these differences.

| `ten=600` | carried in, out, of 240 | the gate | the standby's acknowledgement | the primary's WAL | one flush |
| --- | --- | --- | --- | --- | --- |
| as before | 139, 113 | 20 | 13 | 32 | 4.8 |
| with the first two changes (88e50b4f) | 179, 185 | 15 | 10 | 12 | 2.1 |
| the same again | 150, 151 | 17 | 8 | 20 | 3.3 |
| memory alone | 222, 234 | 5 | 8 | | |

At `ten=400` all was carried. The median and the p99 were 43 and 132 ms before, 44 and 130 after, and 23 and 58 with memory alone. So there the two changes gained nothing, but for the worst wait: 279 ms against 461.

A flush of a used file takes 0.3 ms. But 20 to 100 syncs a second were still of growing files, since the stock was made too slowly. The news of a sync also waits for a turn of 3 to 5 ms.

## What changed

| | its gain by itself |
| --- | --- |
| A shard takes the image of an association that it is about to change. The walk and the payloads are spread over a quarter of the last segment's time, and 300 ms at most. A standby passes routine facts on as they came. | It was measured only together with the next. |
| The stock has 50 KiB for each association, up to 384 MiB. | See above. It costs each machine that many zeros, once. |
| The stock is filled by direct writes, with one sync a file in place of sixteen. | Not measured. |
| The writer copies with `memcpy`. GCC 12 made a loop over single bytes of `std::ranges::copy`. | Its thread had 21% of a core at 489,000/s before, and 12% at 589,000/s after, with the row above. Those runs did not take turns. |

The comparison with memory alone was not repeated after the last two, so we do not know how much of the third is left.

## The standby

It applies a message in 1.4 to 1.9 µs in a drill, which is twice what the core alone takes. Its loop was 72% busy at 589,000/s.

**Prefetching in a pipeline lost** (be4fa482, removed in 97623d53). Each fact's id, TCB, queue and payload were asked for eight facts apart, and not in groups of 32.
In alternating runs of `pair_speed` the standby's link phase took 0.34, 0.43, 0.45 and 0.42 of the primary's time before, and 0.40, 0.48, 0.43 and 0.59 after. With only the lines of the fact's own direction it took 0.42 to 0.47.

**After a rejoin, every peer without ASCONF writes to the standby.** In the core that raised its cost from 1.07 to 1.85 µs a message (`pair_speed --relayed`). It looked each packet's association up on arrival, again after 5 ms, and, if the log was later than that, after 40 ms.
The primary takes relays in order, so one packet in 33 now speaks for the others. The lookup on arrival asks for fewer lines, and in two steps.

| ns a message, in alternating runs | before | after |
| --- | --- | --- |
| the standby: arrival | 392, 361, 340 | 308, 261, 295 |
| its turn, with the comparison | 256, 228, 216 | 149, 124, 137 |
| all of it | 1,632, 1,467, 1,381 | 1,446, 1,229, 1,398 |
| the primary's reading of the link, now without a second checksum | 775, 719, 739 | 734, 758, 744 |

A sample that is a duplicate can free packets that the log lacks. They have not been SACKed, so their peers resend them after a takeover.
By these figures a standby that relays 600,000 messages/s still needs more than its one core. It could apply the shards' parts of a batch side by side. We put that at a fifth, and did not build it.

## The rated load

The p99 follows the host's disk, which drifted within minutes. With syncs of 0.5 to 0.6 ms it was 4.3 and 5.4, and with 0.8 ms it was 6.2 and 6.3. In the first pair the run with the changes was the worse, and in the second they were alike.
In the quicker spell, no grace gave 3.8 and no gathering 4.0. Leaving out the trial's sync gave 6.8 and 7.6 in the slower one. A message cost 30 to 32 µs in each, so none was kept.

An idle pair took 17% of a core. Nearly a third of that was the kernel's sleeping and waking, and no function of ours had over 1.3%. We left it.

With shadowing, ten power cuts stalled messages for 33 to 38 ms, three kills for 9, 14 and 26, and three switchovers for 13 to 14 (88e50b4f, one run).
In four of those last six, the slowest message fell due 35 to 42 ms after the fault. A capture shows the successor sending up to twice its usual packets from 20 to 150 ms, mostly unasked SACKs. A slower sweep was not tried.
