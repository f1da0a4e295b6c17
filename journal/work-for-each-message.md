# The work for each message

**Decision.** The shards' time went on stores to cold lines, more than on loads, so a payload's next block is fetched ahead and nothing waits for its bytes to be written.
Each shard picks its own sends, and the pool's rules stay as they were, since both other sets of rules lost. A stolen core still stops a fork.

## The problem

At 600,000 messages/s the primary computed for 3.9 µs of 8.6 on the EPYC. The profile was flat: no function of ours had over 1.6% of the cores.
But single instructions stood out that read nothing cold: a load in XXH3 of what it had just stored as a vector, the `lock add` of a payload's count, and the return of an `std::optional` through the stack.
Each of those waits until all earlier stores have left the core, and the earlier stores were the copy into a block that the allocator had not touched for long. Removing one only moved the stall to the next.

## What each change gained

`pair_speed --associations 20000 --workers 4 --skew 0.75 --turn-us 1500 --shards 4`, on one core of a shared Xeon, with huge pages. The builds ran side by side, twice, and the cores differ by 4%.

| ns a message | primary | standby |
| --- | --- | --- |
| before | 2,542, 2,644 | 1,047, 1,085 |
| the hash before the copy, and an inbound payload moved into the store | 2,558, 2,668 | 1,102, 1,147 |
| that, with prefetches four items apart in place of two | 2,676, 2,764 | 1,128, 1,174 |
| that, and into the second cache only | 2,589, 2,703 | 1,101, 1,127 |
| before, in a second series | 2,568, 2,923 | 1,053, 1,146 |
| no atomic step or second hash for any payload; a snapshot's set as a bitmap | 2,495, 2,807 | 1,104, 1,238 |
| that, and the allocator's next block is fetched ahead | 2,302, 2,670 | 960, 1,096 |
| **that, and a block is fetched as it is freed** | **2,264, 2,538** | **954, 1,136** |

The next block is found by allocating one of the same size and freeing it again, which takes about 10 ns. These were not timed by themselves: `prefetchw` for lines that will be written, a send's facts in four lines of the TCB in place of seven,
checkpoints that are exchanged in place, and picking a shard's packets by vectors.

A visit asks for some 30 lines at once, which is more than a core can have under way. To ask for the TCB's in the middle of the work instead (the commit "Try asking for a TCB amid the work on an earlier one")
gave 2,147 and 2,168 ns against 2,162 and 2,213, and in a noisier round 2,595 and 2,610 against 2,567 and 2,753. That is within the noise, so it was removed.

In the whole gateway, with [huge pages](huge-pages.md) and with the changes that others made meanwhile to SACKs and streams:

| | before | after |
| --- | --- | --- |
| Xeon: the tasks of all forks, µs a message (traced, at 600,000/s and at 800,000/s) | 2.0, 2.15 | 1.55 |
| EPYC, `ten=600`: µs a message, in three alternating runs | 8.5, 8.4, 8.4 | 7.2 (it fell behind), 8.2, 8.2 |
| the rig's own µs in those runs, which shows how noisy the host was | 17.2, 17.0, 18.7 | 16.6, 19.1, 18.8 |
| p99 in those runs, ms | 115, 56, 62 | 1,137, 73, 55 |
| EPYC, thousands a second at saturation on six cores and on three, estimated from one run each | 730, 400 | 760, 470 |

So the EPYC gained much less than the Xeon. Its second cache has a quarter of the size, and most of its time is still in the prefetches. In the run of 1,137 ms the disk took twice the usual bytes, which we did not trace.

## The loop's own work

A trace of the Xeon at 600,000/s, before these changes: 30% of the loop's time in forks, 25% in jobs and 33% in its own work, which is 0.55 µs a message. About half of that is fixed: heartbeats, checks and 1,800 turns.
At saturation, near 950,000/s, its own work was 35%, or 0.37 µs. The aim of 0.3 is missed.

| at saturation | % of the loop | what would remove it |
| --- | --- | --- |
| commits: their check, their record, the copy of their checkpoints | 8 | The connection's thread encodes `Committed` but for the lists of numbers. |
| the WAL's snapshots and signposts, with a WAL that began anew | 7 | |
| the checks' walks, the queues' ages, heartbeats | 5 | |
| joining, confirmations and deliveries | 5 | |

Sends used to be sorted by the loop, for 0.9% of it. Each shard now reads all ids, which cost the pool about three times as much before it was done without branches. The loop no longer handles any send.

## The pool

The same trace showed that a fork is not what waits. It lasts 470 µs, and 5.7 threads of six take part. They arrive after 4, 20, 35, 50, 72 and 114 µs, and the loop waits 80 µs for the last, while the others do jobs.
So smaller tasks, or taking over part of one, could gain 5% of the loop's time and none of the cores'. The items of one shard share its timers, its queue and its output, so another thread cannot take them from a core that has stopped.

We tried other rules, in one run each of `ten=800` on the Xeon. They and the tracing are in the commit "Try other rules of the pool, and trace its threads".

| | p50, p99 in ms | cores |
| --- | --- | --- |
| **as it is** | 13, 99 | 4.4 |
| The loop leaves jobs to the workers unless they get no core, and every job that is due wakes one. | 50, 228 | 4.8 |
| That, and workers spin for 700 µs before they sleep. | 47, 1,774 | 5.5 |

The disk was shared, so one run each does not prove them worse. It shows no gain. We had guessed that a loop which sends holds up the next round while workers sleep.

Both bad runs, and every saturated one, had two or three times as many steps of sending, of 17 µs in place of 150. A system call ends where the socket changes, and under stress packets leave from both service addresses. So a round of a send queue is now grouped by our address.
That cause is inferred from the code, and the gain was not timed by itself. Afterwards one run of `ten=600,cut` on the Xeon took 5.7 µs a message before the cut, where the first runs had taken 7.0. Its p99 was 52 ms, and its longest wait 412.

With a busy loop on one of the primary's six cores, `ten=600` on the EPYC had no takeover, and a p99 of 109 ms. With 5% of the primary's cores stolen and 11% of the standby's, one run on the Xeon had a p99 of 912 ms.
The last runs on the Xeon shared their cores with compilers of ordinary priority. At 600,000/s their p99 was 1.3 and 5.9 s, and the second carried only half. None had a takeover or a wrong message, and no association ended.
Later counts showed that with stolen cores [the sending falls behind, and the fork waits no longer than usual](cards.md#a-stolen-core).

## What stands in the way

1. **A visit to an association fetches about 26 lines,** and a message makes 2.3 visits. The prefetches take a sixth of the shards' time. A steady association could do with eight, if its hot fields were one structure and `PeerGroup` were shared.
2. **Six cores are 88% busy at saturation, and three are 98%,** so the ratio of their capacities is 1.6 and not 1.8. The workers run dry while the loop works alone and a large batch waits for its commit.
   Half of the forks' time there is in `MakeRoomToDeal`, which seals and releases nothing. To end the turn at that limit instead would save a fork in each turn. It was not tried.
3. **The p99** was 14 to 25 ms in the Xeon's steady seconds. The rest came in spells, with a slow sync or after the step of the load. The EPYC is 82% busy at that rate, and its median alone is 18 ms.
4. **GCC 12's `std::ranges::copy` copies bytes one by one** between a span and a pointer. It made the first exchange in place slower than what it replaced.

[A later attempt](lines-and-instructions.md) counted the lines again, and found the first of these smaller than it seemed.
