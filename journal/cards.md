# Why 600,000 messages a second stalled with cards

**Decision.** The gateway stays as it was. The largest cause that we found is the rig: its cards' timers take a fifth of four cores in this virtual machine, with no packet at all, and `--poll-us` now sets their interval.
A longer backlog of packets kept the cores fuller with cards, but it was not shown to be safe at a power cut over IP, and was removed. So the pair has no more reserve by this work.

## The problem

With `--cards`, 600,000 messages/s stalled for 3 to 5 s. We had guessed that [receiving takes a fifth of the loop's core](fewer-packets.md#what-stands-in-the-way).
This is the primary on an idle EPYC at 0e21953c, in percent of one core. Each column is one run under `perf`, with 2,000 samples a second.

| `ten=600` | IP, no cards | IP, cards | UDP, cards | IP, cards polled every 500 µs |
| --- | --- | --- | --- | --- |
| p99, ms | 371 | 2,785 | 2,064 | 456 |
| carried, thousands a second, of 480 on average | 479 | 402 | 430 | 453 |
| computing and TLS, in the loop and the pool | 218 | 218 | 226 | 218 |
| sending to the peers | 135 | 142 | 84 | 136 |
| receiving from the cards | | 69 | 75 | 86 |
| of that, in the loop's thread | | 11 | 11 | 16 |
| the switch and the other ends' stacks | 122 | 8 | 15 | 7 |
| idle | 56 | 81 | 118 | 86 |

**The guess was wrong.** Receiving takes a ninth of the loop's time, and by this table cards should be cheaper than the plain rig. Yet the same computing carried a sixth less, and even TLS took longer for a byte.

## The rig's timers

A program that only reads the clock shows what a profile cannot: the time for which the virtual core does not run. It ran for a second on the primary's cores, at 2,000 messages/s.

| gaps of 0.7 to 100 µs | a core with a card's queue | a core without |
| --- | --- | --- |
| EPYC, on a busy host | 8,605 of 29 µs: **25%** | 1,945 of 23 µs: 4.5% |
| Xeon | 10,941 of 9.5 µs: **10%** | 1,644 of 10 µs: 1.7% |

So an empty poll costs 26 µs on the one and 11 on the other. We take that for the exits to the hypervisor that set a timer and deliver it. Four queues cost up to 0.8 of six cores, and a profile spreads that over whatever was running.
A real card has its own timer, and costs the core only an interrupt. We have no such card here, and expect a microsecond or two on a real machine.
At 500 µs the timers take about 5% of each of those cores. That is nearer to a real card's cost, but it batches four times as much and adds up to half a millisecond. So we give both.
On the EPYC, in one run each, `ten=600,cut,cards` waited 3,960 ms over UDP and 2,815 over IP. At 500 µs it waited 429 and 827.

## Idle cores in an overload

A pair that is a little short of time carries much less than it did just before: about 490,000/s on the EPYC, and on the Xeon 750,000 against 1,050,000. Meanwhile an eighth to a fifth of its cores idle. We counted the pool's and the policy's doings for each second.

- **The engine was paused in half of all turns,** and in a quarter nothing was read. A commit releases 10 to 20 ms of packets at once, and 10 ms was the limit. But that is counted at the average rate, and six threads send it in under 3.
  The next packets come a round and a commit later, so each pause left the workers dry.
- **The loop sent for a sixth of its time** because a queue had been behind for 10 ms, and slept when it was told not to read.
- **Requests yielded** at 8 ms of that same backlog, and came in a burst 100 ms later.
- **The messages that are held back are the cheap ones.** The allowance and the library slow the busiest associations, whose messages share packets. So a deficit of a few percent of the time costs a quarter of the messages.
- **Peers time out.** In overload up to 150,000 chunks a second came twice, and each draws a SACK at once.

## A longer backlog

The commit "Try a longer backlog of packets for many threads" (64e46b3a) has three changes.

1. The engine pauses, and input waits, at 5 ms of backlog for each thread, from 10 to 30.
2. Requests yield at four fifths of that.
3. The loop sends when it may not read, and otherwise only once a queue has been behind for 10 ms for each worker.

Each cell is one run: the thousands a second that were carried on average, and the p99 in ms. The slow start makes the average four fifths of the full rate. Runs that the host or a neighbour spoilt are in brackets.
The trials of the first three rows had switches that scaled the handshakes' limits too, and a lag of 100 ms. In their last column a routine SACK's delay also did not shrink with the wait.
The fourth row ran [beside a real-time spinner](huge-pages.md#beside-a-real-time-neighbour), which stopped the loops for over half a second at a time. Its last two runs ended 43 and 68 associations, from before the load began, and one with change 3 alone ended 317. We kept none of them, and blame that spinner on the evidence of a like run.

| | as it is | 1 | 1 and 2 | 1 and 3 | all three |
| --- | --- | --- | --- | --- | --- |
| EPYC, `ten=600,cards,ip`, of 480 | (188; 9,697) | 402; 2,810 | | 450; 1,950 | (237; 6,392) |
| EPYC, `ten=660,cards`, of 528 | 369; 4,161 | | | 478; 2,651 | 522; 577 |
| Xeon, `ten=1000,cards,ip`, of 800 | 654; 4,614 | | | 783; 478 | 720; 2,559, with sixteen shards |
| Xeon, `ten=950,cards,ip`, of 760 | 750; 961, and (436; 5,469) | | 735; 311 | | 757; 195 |
| Xeon, `ten=850,ip`, of 680 | 678; 83 | | | | 678; 646, and 678; 213 |
| Xeon, `ten=600,cut,cards,ip`: worst wait | 324 | | | | 354 |

So with cards it raises what is carried, and without them it only lengthens the wait. Then changes 1 and 2, with the longer lag but without the loop's sending, failed `ten=600,cut,ip` on the EPYC in seven runs of seven: 1,086, 831, 3,024, 1,201, 1,036, and on a busy host 6,139 and 6,282 ms.
Without them it was 728, 560, 434, 385 and 417.
The busiest peers stayed behind after the cut. We take it that a standing backlog lengthens their round trip, and their windows grow by only a packet in each. Both builds had a later start of the linger, which was also removed, and the first had trials of the WAL. All three changes together were never played through that cut.

**The longer lag was in the product by itself for fifteen minutes,** which was a mistake: over IP the loop's sending is a third of its time, and only the other changes give that back.

## What did not help

Each is one run of `ten=600,cards,ip` on the idle EPYC, beside runs of the unchanged gateway that carried 402 and 452. All of them stalled for seconds.

| | carried |
| --- | --- |
| The loop bound to one core, and the workers to the others. By mistake that core had a queue. | 375 |
| Each thread bound to a core of its own | 247; the rig's card dropped packets |
| Every job that is due wakes a worker | 366 |
| Both of those, and the loop spins at the join and does no jobs between rounds | 428 |
| Rounds of 3 ms in place of 1.5 | 394 |
| Six shards in place of twelve | 434 |

On the Xeon, sixteen shards left a fork as long as it was, at 1.65 times its tasks' even share. A nice value of -10 did not shorten the loop's wait for a core, which is 6% of its time. To linger for at most 10 ms was worse.

## A stolen core

We had taken it that [the fork waits for the stolen core](work-for-each-message.md#the-pool). Five runs in which the host took 8 to 22% of the primary's cores do not bear that out.
The loop waited at the join for 80 to 103 ms in each second, as it does when nothing is stolen. But a step of a job took 290 to 500 µs in place of 210, and the engine was paused for the sending in three turns of four.
Those runs carried 190,000 to 370,000/s on average, and four had the longer backlog. We did not find why sending slows by more than is stolen.

## What stands in the way

- **The profile is flat.** A packet over IP costs the EPYC's kernel 4.6 to 5.4 µs, and no function has over 1.1% of the cores. Our own largest is `memmove`, at 3.4% from ten callers.
  The mark on the socket would save 0.7%, senders that are not connected 0.5%, and rings that wake nobody under load about as much. None was built.
- **A third of our packets are lone SACKs.** They take over an eighth of the cores over IP, and [the wait at a power cut](where-the-time-goes.md) forbids a longer delay.
- **The loop's own path is nearly full.** At saturation forks take 40 to 50% of it, and its own work, with interrupts and its wait for a core, over 40%. So the last tenth of the cores cannot be filled by scheduling.
