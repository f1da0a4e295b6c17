# The rated load: how long a round should be

**Decision.** A round stays at about 1 ms at the rated load. Longer ones make a message cheaper and later, and no length meets both 15 µs and a p99 of 5 ms.
We kept the one that has the lowest p99 once the WAL's files exist.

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

## What is left

- The WAL's sync could be one sleep and not three, if the stream's blocks and the parity were submitted together. By the profile that would save 0.7 µs.
- Packets are not sent in batches at this rate, since a round has less than one for each peer.

At 1,000 messages a second each way a disk still takes 132 TB a year. With 2 million entries in the table, a worker's join or death held the answers up for 15 to 20 ms.
