# Fewer lines and instructions for each message

**Decision.** The primary's computing was cut by many small steps, about a tenth in all. The steady association's state stays in its classes, and the facts keep their form.
The build takes no profile. To change any of those three would gain about 1% of a message's whole time, and 3% at most.

## The problem

At the peak a message took about 3 µs of computing on the EPYC, against a limit of 1.2. [The last attempt](work-for-each-message.md#what-stands-in-the-way) had blamed the 26 lines that a visit to an association fetches.

We counted again. A message takes about 5,500 instructions in 110 calls, and some 90 lines that are cold. A quarter of those lines are its own bytes, which are read twice and written three times.
The instructions that prefetch had 7% of the Xeon's busy time, and all of the computing had 27%. A small program gave the price of a line: 4 ns in a run of neighbours and 6 ns alone, since a core has sixteen misses under way.

## How it was measured

Runs of `pair_speed` side by side differed by a fifth on a busy machine. So two builds now share one core, each counts only its own processor time, and that is done on three to five cores at once.
One build against itself then gave 1,647 and 1,627 ns. Only the figures of one row can be compared.

```sh
for build in before after; do
  MALLOC_CONF=thp:always taskset -c 3 $build/pair_speed --associations 20000 --workers 4 --skew 0.75 --turn-us 1000 --shards 12 &
done
```

## What each change gained

These are means on the Xeon, in ns a message, without whole-program optimisation.

| commit | change | primary | standby |
| --- | --- | --- | --- |
| 735e9153, 43ace295 | the allocator's collector runs less often; ten lines of TCB for twelve; only the queues that a packet needs | 1,637 → 1,566 | 722 → 666 |
| adb472ca, 9f87a8a2 | sends are picked by key; checkpoints are looked up ahead | 1,920 → 1,922, in a noisy round | 804 → 787 |
| 98683fc0 | that, and a peer's traffic in one line | 1,920 → 1,920 in that round; 1,802 → 1,761 | 804 → 799; 754 → 750 |
| ed48146d | the first lines of a fork's buffers, and the loop's walks | 1,640 → 1,627 | 678 → 681 |
| a32424f9 | ten lines of the living association for twelve | 1,542 → 1,537; 2,420 → 2,365 | 661 → 661 |
| 078c402d | no variant, sums or searches in the usual case; unrolled prefetches | 1,766 → 1,718 | 764 → 760 |

**The collector** shows only in the real gateway, where threads free what others have allocated. It ran for every 64 KiB, and its caches were filled or flushed 30,000 times a second.
With 4 MiB, one run's profile had 2.1% in the allocator in place of 3.0. We chose 1 MiB, since a thread keeps what it has cached until the collector comes.

The first four rows together, in three alternating runs of `ten=600,ip` on an idle EPYC, from profiles of the loop and the pool:

| ns a message | before | after |
| --- | --- | --- |
| the core's code | 2,221, 2,127, 2,063 | 2,003, 2,029, 1,979 |
| the allocator | 233, 228, 240 | 166, 176, 171 |
| **all computing,** with copies and hashes | **3,065, 2,944, 2,838** | **2,697, 2,745, 2,707** |
| of that, picking a shard's packets and sends | 59, 53, 55 | 34, 39, 39 |
| of that, exchanging checkpoints | 29, 27, 28 | 26, 28, 28 |
| the kernel | 4,882, 4,981, 5,049 | 5,334, 5,271, 5,273 |
| **the primary's machine** | **9,200, 9,200, 9,300** | **9,300, 9,300, 9,300** |
| the standby's machine | 2,900, 3,000, 2,700 | 2,700, 2,700, 2,700 |
| p99, ms | 830, 182, 191 | 118, 139, 138 |
| `pair_speed` alone, primary | 1,485, 1,809, 1,686 | 1,372, 1,356, 1,368 |

So **the kernel took all that was saved.** The six cores were 93% busy either way. We infer that a primary with more time makes shorter rounds and more packets, but did not count them.
The saving should then show as capacity, and in the figure for a message only together with [fewer packets](fewer-packets.md).

## What lost

| | ns a message | |
| --- | --- | --- |
| Asking for the TCB amid the work on an earlier association (4629c4d0) | 1,509 → 1,504 | In the small program, 36 lines cost 75 ns at once and 20 ns when spread. It is the second time that this has failed in the engine. |
| Whole-program optimisation, which the build already has | 1,802 → 1,724 | It is here for comparison. |
| That, with three times the limit for inlining | 1,540 → 1,555 | It made 68 calls in place of 90, and 3.5% fewer instructions. |
| That, with a profile from `pair_speed` | 1,540 → 1,495 | It made 46 calls, and 14% fewer instructions. The core would be compiled twice. It was not tried on the EPYC. |
| Reserving a decoded list, and fetching just a delivery's own size | 1,718 → 1,720 | |
| Comparing the application's name without `memcmp` | 1,722 → 1,722 | |

## What we guessed wrong

- **That the association's lines are the bulk.** They are about a third of a message's lines. Two lines fewer in each of 1.2 visits gained 0.3 to 2%, so the step from twenty to eight would gain 2 to 12% of the computing.
  It needs shared settings, and parts without references to their context and TCB, and so a change to nearly every file of the engine.
- **That shorter facts would pay.** The log has 362 bytes for a message of 249. Short ids, implied TSNs and a bitmap of a commit's numbers would save about 27, which is 7% of the 0.7 µs that the bytes cost. That is 50 ns, for a new stored format.
- **That FairOrder, `MeasureReading` and the signs of life had cost something.** None is among the 170 busiest functions, the last of which has 0.05%.

## What stands in the way

1. **No part is large.** On the EPYC the copies take 300 ns, the two prefetching loops 300, the allocator 170, the hashes 150, and then nothing over 60. More than forty functions take between 10 and 40.
2. **The real gateway takes twice what `pair_speed` does alone,** 2.7 µs against 1.37 on the EPYC. The kernel's work empties the second cache between two forks, and lines move between cores. The virtual cores may also be pairs of threads; we could not see that.
3. **Each shard costs 12 µs in each fork,** nearly all of it misses. At 1 ms a turn, twelve shards took 2,869, 2,376 and 1,970 ns on three crowded cores. Six took 5% less on each, and two 10% less.
4. **A payload is written twice,** into its own block and into the log. To share those bytes would save about 9% of the computing, by our count. A message that waits would then keep a whole block of the log, and would have to be moved out of it.
5. **The WAL's snapshots** take 1.1% of the primary's time, since each restates all 20,000 associations.
