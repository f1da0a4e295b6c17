# The rated load: how long a round should be

**Decision.** A round lasts 1.4 ms at the rated load, the loop does all of its sending, and between rounds it makes a turn only to release output.
That takes a sixth to a fifth off a message's time, and adds 0.5 ms to its median wait and 1.6 to 2 ms to the p99. No length meets both 15 µs and a p99 of 5 ms.
[The last section but one](#fewer-turns-and-longer-rounds) has those runs. Until 3.0.0 a round lasted 1 ms, for the reasons before it.

## Measured

`rated,cards` for 11 s on an idle virtual EPYC, at 5bc9503c with the round set by hand. Each row is one run. The last two columns are the medians of each second's p99, outbound.

| a round every | µs a message | p50, ms | p99 | in the first 4 s | afterwards |
| --- | --- | --- | --- | --- | --- |
| 700 µs | 22.0 | 2.96 | 5.26 | 5.5 | 4.4 |
| **1,000 µs** | 18.5 | 2.94 | 5.65 | 5.9 | 4.5 |
| 1,400 µs | 16.9 | 3.38 | 5.67 | 6.1 | 5.2 |
| 1,800 µs | 15.7 | 3.73 | 6.18 | 6.6 | 5.6 |
| 1,000, and the pool does the sending | 21.2 | 3.29 | 6.24 | 6.8 | 5.4 |
| 1,400, likewise | 17.5 | 3.58 | 5.88 | 6.4 | 5.3 |
| 1,000, and the standby acknowledges only with its disk's report | 19.8 | 3.28 | 5.55 | 5.8 | 5.2 |
| 1,400, likewise | 16.6, 18.2 | 3.33, 3.76 | 5.65, 165 | 5.8, 6.6 | 5.1, 6.0 |

The run with 165 ms had one stall of 0.2 s, which we did not trace. Three more runs, at 1,000, 1,400 and 1,800 µs, had a p99 of 27, 13 and 211 ms while the host kept the cores waiting for 233 s in 44.

**The first 4 s are the WAL's first life.** Until its first segment is replaced, each file is written once to make it and once to use it, and the rig's two WALs share a disk. A machine keeps its files through restarts, so it meets that once.
`tools/speed.py rated` lasts 5 s, and so measures little else. To make 96 MiB of files at every first start would mend that figure and hardly anything more, so we did not.

## Where the time goes

One profile at rounds of 1 ms, from before the packets and the loop were made cheaper, in percent of a core. So 6 is 1 µs a message.

| | |
| --- | --- |
| the kernel's sending, with the cards' polls that fall into it | 32 |
| our own code, on cold associations | 52 |
| the WAL: three sleeps for each sync, and waking its thread | 12 |
| the link's and the application's sockets, half of it waking the other end | 12 |
| waking the pool and the loop, and heartbeats | 10 |
| the rest of the kernel | 10 |

By the first table a round costs about 0.4 ms whatever it carries, and a message 12 µs. So 15 µs need rounds of 2 ms, unless the round gets cheaper.

## A second look at the round

These are runs of 8 s on another EPYC, at a300b03f. The rated load kept the loop 88% busy there, the pool 13% and the WAL's writer 13%. The same build takes 11 to 12 µs a message on our Xeon, with the loop 60% busy.

| | µs a message | p50, ms | p99 |
| --- | --- | --- | --- |
| **as it is** | 19.7, 20.3 | 2.93, 3.10 | 5.50, 5.64 |
| the same for 25 s | 19.6 | 2.95 | 5.34 |
| the code in huge pages | 21.0 | 3.32 | 6.01 |
| the heap too | 19.4, 19.7 | 3.01, 3.03 | 5.57, 5.62 |
| no pool | 18.4 | 4.12 | 8.39 |
| nothing wakes the loop, which looks twice in a round | 20.6 | 3.79 | 6.93 |
| the same, with rounds of 1,300 µs | 19.1 | 4.34 | 7.26 |
| it looks only at rounds, of 800 µs | 21.5 | 3.84 | 6.67 |

We had guessed that misses of the TLB made a round dear, and then that the loop's wake-ups did. Neither does: that loop sleeps only 800 times a second. And the run of 25 s shows that the WAL's first life is not all that keeps the p99 over 5 ms.
The kernel has 58% of the time. Sending the packets takes 24%, at 6.6 µs each, and to wake a thread on another core costs the waker about 20 µs. Both are several times what the Xeon needs, since each is an exit from the virtual machine.
About a fifth of every figure with `cards` is the rig's own timer, which takes 21% of a core there without any packet, and is charged to whichever thread runs. Without it a message would take about 16 µs (computed).

**One change is promising, and is not in the product.** A round first gives a turn to what the standby has acknowledged, and then reads the load. Instead it could read the load, look once more for the standby and the disk, and make one turn for all.
That is `Wait(kLongAgo, kControl)` and `Dispatch` at the end of `Gateway::TakeInput`, with no `release`. Cells are µs a message, and the p50 in ms.

| | Xeon, 90,000/s on two busy cores | EPYC, with 12 s stolen in 28 |
| --- | --- | --- |
| as it is | 10.9, 3.19; 10.7, 3.20 | 21.8, 3.79 |
| with the second look | 10.2, 3.00; 10.1, 2.69 | 21.3, 3.64 |
| and without the first turn | 10.6, 2.97; 9.7, 2.30 | 19.9, 3.53 |

No p99 of these runs can be trusted: the EPYC's were 6.9, 7.9 and 25 ms, and its host spoilt twelve more runs by stealing 250 to 430 s in each 30.
The change also lets a command or the link be handled while packets have been dealt to the shards and not yet settled. Nothing does so today, so it needs a proof of its own.

## Fewer turns and longer rounds

A trace of the loop on the Xeon showed 3.5 turns in each round, which took 830 µs: 160 to read, 240 for the round's turn, 240 for the turn that releases and sends, and 50 for two that release nothing.
Those two follow the standby's acknowledgement and the first disk's report. And 300 times a second the loop woke a worker for the last few packets, since the next round was due.

Runs differ by more than these changes gain. So a temporary switch changed the rules every 0.2 or 0.3 s within one run of `rated,cards`, and each row sums 12 to 18 such spells.
Time is the primary's, in percent of a core, with a standard error of about 2. So 90 is 15 µs a message. Waits are in ms, and outbound. Each row has the changes above it.

| | Xeon: time | p50 | EPYC: time | p50, p90, p99 | EPYC, next run | p50, p90, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| rounds of 1 ms, a turn for each report | 110 | 2.7 | 104.5 | 2.9, 3.7, 4.7 | 118 | 3.1, 4.1, 5.9 |
| a turn only to release (895980a8) | 104 | 2.7 | 103.5 | 2.9, 3.7, 5.5 | | |
| the loop sends for 400 µs, though a round is due (24c0cefc) | | | 97.4 | 3.0, 4.2, 5.4 | | |
| rounds of 1.2 ms | | | 91.6 | 3.2, 4.3, 5.8 | | |
| **rounds of 1.4 ms** (in 196eb6ca) | | | **88.1** | 3.4, 4.7, 6.4 | **94.5** | 3.7, 5.4, 7.9 |
| rounds of 1.7 ms | | | 82.6 | 3.7, 5.0, 6.1 | | |

So the EPYC took 14.7 and 15.8 µs, where it had taken 17.4 and 19.7. Both sides have [the WAL's early stock](early-stock.md). Before that, rounds of 1 ms had a p99 of 5.5 to 6. In a third run the host kept the cores waiting for 405 s in 38, and the pair had a takeover.
The skipped turns gain next to nothing on the EPYC, whose loop is so busy that the reports already came together. At 600,000/s on the Xeon they took the node's turns from 1,900 a second to 1,180, and its time from 390% to 373.

These lost, on the Xeon. Its disk was shared, so its p99 says nothing, and ranged from 7 to 20 ms without any order.

| | time | p50, p90 |
| --- | --- | --- |
| rounds of 1.5 ms, a turn for each report | 88.9 | 3.3, 4.5 |
| and a turn only to release | 82.9 | 3.4, 4.5 |
| and the second look, with one turn for all | 83.6 | 3.5, 4.5 |
| rounds of 2 ms, a turn only to release | 77.2 | 3.8, 5.0 |
| in another run: rounds of 1.5 ms, a turn only to release | 85.9 | 3.4, 4.8 |
| and the loop finishes its sending | 81.5 | 3.3, 4.6 |
| a round begins when the last is committed, after 1 to 2 ms | 75.3 | 3.5, 4.8 |
| and the loop finishes its sending | 73.2 | 3.7, 5.3 |
| the same, after 1 to 3 ms | 69.9 | 3.8, 5.7 |

- **The second look gains nothing** once the idle turns are gone, so it needs no proof.
- **Rounds that follow the commit** (c7ca7508) were to keep a release from waiting behind a round. They only found a length of 2 ms, and cost and waited as fixed rounds of 2 ms do.

**What stands in the way** of 10 µs and of 5 ms is the same. The EPYC's loop is still 77% busy, and does a round's reading, computing and sending one after another, so a commit that ends amid a round waits for it.
To share that work costs more in wake-ups than it saves. In the Xeon's profile, of 79% of a core, the cards' polls had 15, the two TCP and link writes 10, the packets' sending 8, and our own code 40, with no function above 0.7.

## What is left

- The WAL's sync could be one sleep and not three, if the stream's blocks and the parity were submitted together. By the profile that would save 0.7 µs.
- Packets are not sent in batches at this rate, since a round has less than one for each peer.

At 1,000 messages a second each way a disk still takes 132 TB a year. With 2 million entries in the table, a worker's join or death held the answers up for 15 to 20 ms.
