# Where the time goes at ten pairs' load

The main job is `ten-pairs`: 20,000 associations and 600,000 messages/s in all, on six cores a machine, through a power cut and the rejoin.
Before the redesign the loop was full while a quarter of the cores idled, and at the full load the pair collapsed. Now the load is carried over UDP and IP, and the cores are busy, half with our code and half with the kernel's packets.
In 3.0.0 the reserve over IP was a tenth. [In 3.1.0](#with-a-reserve) it is about a quarter, which bears the cards and 750,000 messages/s in some runs, but not a hiccup.

    tools/speed.py --table --seed N ten=300,cut ten=600,cut ten=600,cut,cards,ip

The machine is an otherwise idle virtual EPYC of 32 cores. The job has two machines, so the phases count associations, and not machines. The cores' shares come from `perf` on the primary's six cores, over 2.5 s at the full rate.

## The limit

| for one message, in either direction | µs | how it was counted |
| --- | --- | --- |
| sending 0.6 packets | 1.5 | 2.5 µs a packet through the firewall, in [a loop that does nothing else](rings-behind-the-firewall.md#sending) |
| receiving 0.55 packets | 1.0 | 1.9 µs a packet, from the interface into the ring |
| the link, the application's stream and the WAL | 0.6 | 650 bytes encrypted at 3 GB/s, and a kilobyte through the kernel in large writes |
| SCTP, the mailbox and the log | 1.2 | 6,900 instructions by callgrind, at two a cycle and 3 GHz, with no cache miss |
| **in all** | **4.3** | so six cores carry at most 1,400,000 messages/s |

Those packets are what remains if only the busiest associations bundle, and a third of the SACKs go alone. A power cut costs at least 30 ms, for the lease and the swap.
A message that a peer sent to the dead machine can wait for that peer's timer, which is 100 to 120 ms here.

## Before the redesign

This is 29a03784, whose data path is that of 8d79fdb8. Each column has three runs. Times are in ms.

| | 300,000/s over UDP | 600,000/s over IP, with cards |
| --- | --- | --- |
| carried, thousands a second | all | 161, 198, 167 of 516 |
| **longest wait** | **373, 247, 403** | **16,702, 13,031, 16,088** |
| the same for 8d79fdb8 | 340, 404, 236 | 14,515, 15,724, 15,269 |
| opening: half, nine in ten, last | 277, 420, 461 | 460, 660, 862 |
| steady load, inbound: median, p99 | 7.2, 42 | 2,841, 15,640 |
| steady load, outbound | 11.4, 62 | 10,573, 14,472 |
| what fell due in the cut's first 10 ms is served: half, nine in ten, last | 105, 159, 247 | 8,228, 13,002, 14,685 |
| no message is 50 ms late any more: half, nine in ten, last | 166, 224, 398 | 10,074, 13,321, 14,922 |
| during the rejoin, inbound: median, p99 | 6.8, 103 | 5,101, 12,452 |
| computing, with TLS | 29% | 26% |
| sending and receiving | 18% | 28% |
| the switch's and the peers' work, which a veth charges to the sender | 19% | 4% |
| disk | 3% | 3% |
| waking, and the rest of the kernel | 4% | 5% |
| idle, waiting for the loop, which was 86 to 95% busy | 26% | 36% |

The rows without three figures are medians of the three runs. The rig's own cores were 36 to 53% busy.

**Who was last.** At 300,000/s it was quiet associations, and their outbound messages: of the last hundredth, nine in ten were so in each run. No machine was slower. We take it that they waited for the successor to work through the backlog.
At 600,000/s nobody kept up, and the pair carried less than it does when it is offered 300,000. Two of 8d79fdb8's three runs there also counted 6 and 1 faults. The tool did not yet tell a wrong message from an association that had ended, and now does.

So the machines mostly waited, for one thread, and the coordination had to change: [one-pool](one-pool.md), [shard-by-tag](shard-by-tag.md), [runs](runs.md), [standby-fork](standby-fork.md).

## After the redesign

This is 85f19ba0, at 600,000/s over UDP, in three runs. Times are in ms.

| | medians, unless all three are given |
| --- | --- |
| carried, thousands a second | 508, 514, 503 of 516 |
| **longest wait** | **4,828, 638, 1,294**, against a limit of about 150 |
| opening: half, nine in ten, last | 254, 455, 506 |
| steady load, inbound: median, p99 | 59, 144 |
| steady load, outbound | 96, 218 |
| what fell due in the cut's first 10 ms is served: half, nine in ten, last | 162, 237, 616 |
| no message is 50 ms late any more: half, nine in ten, last | 1,356, 1,411, 1,546 |
| during the rejoin, inbound: median, p99 | 14, 820 |
| computing, with TLS | 42% |
| sending and receiving | 17% |
| the switch's and the peers' work | 19% |
| disk | 2% |
| waking, memory, and the rest of the kernel | 5% |
| idle | 16% |

So a message takes 8.4 µs of the primary's cores, or twice the limit. Of that, 1.9 µs are the rig's, and our own receiving is not in it. `speed.py` prints 6.1, which is too low: each machine is the primary for only half of a run with a cut.

**Who was last.** In the two better runs it was quiet associations' outbound messages. In the worst it was the busiest, whose inbound messages were already 4.7 s late before the cut, and never caught up.

| other single runs, worst wait | 97531a1b | 088a4d65 | 95b93829 |
| --- | --- | --- | --- |
| `ten=500,cut` | 2,470 | 777 | 5,108, 2,806, 660 |
| `ten=600,cut` | 838 | 5,163 | 6,497, 8,392, 3,027 |
| `ten=400,cut,ip` | 699 | 1,510 | |
| `ten=500,cut,ip` | | 879 | 6,656, 6,715 |
| `ten=600,cut,ip` | | 7,249 | 10,596, 8,859, 8,970 |
| `ten=400,cut,cards` | 4,138 | 17,073 | |
| `ten=500,cut,cards` | | | 8,272 |

Most runs of 95b93829 had a host that kept the cores waiting for 60 to 86 s in a run of 45, so they do not show whether that commit is slower.
In the run of 17,073 ms that was 248 s in 36, and **3,009 associations ended**. Under the former controllers, at about a fifth of the cores stolen, two runs had ended 27 and 2,429.

The lean peers' windows grew too slowly in all of the above, which [held the busiest associations back](repeats-in-an-overload.md). So those runs look worse than they would today, and do not compare with the next.

## After the tail and the work were cut

This is f10e1aaf, with one run of `ten=600,cut` for each column. The host took nothing. Times are in ms.

| | UDP | IP |
| --- | --- | --- |
| carried | all | all |
| **longest wait,** against a limit of about 150 | **557** | **679** |
| opening: half, nine in ten, last | 249, 420, 461 | 288, 433, 464 |
| steady load, inbound: median, p99 | 15, 56 | 17, 54 |
| steady load, outbound | 21, 67 | 26, 75 |
| what fell due in the cut's first 10 ms is served: half, nine in ten, last | 126, 170, 564 | 129, 166, 571 |
| no message is 50 ms late any more: half, nine in ten, last | 298, 320, 564 | 363, 422, 1,105 |
| during the rejoin, inbound: median, p99 | 10, 28 | 10, 65 |
| computing, with TLS | 36% | 35% |
| sending and receiving | 18% | 27% |
| the switch's and the peers' work | 20% | 21% |
| disk | 2% | 2% |
| waking, memory, and the rest of the kernel | 3% | 3% |
| idle | 19% | 12% |
| **µs of the primary's cores for a message,** against a limit of 4.3 | **8.1** | **8.8** |

The rig had 11 of its 20 cores at work, its fullest thread was half busy, and it lost no packet.

`ten-pairs` itself waited 476, 537 and 471 ms over UDP on that commit, and 528 and 508 over IP. With [the later runs](../docs/performance.md), it has passed four of nine over UDP, and two of five over IP.
8d79fdb8 had 230 and 310 ms in its better runs at 300,000/s. So while it keeps up, its tail is shorter than ours.

**Who was last.** Nine in ten associations are served after 170 ms, and the last after 570. The longest wait of each run is an inbound message of a quiet association that fell due within 20 ms of the cut.
[Its peer had sent it to the dead machine](takeover-at-the-peak.md#what-stands-in-the-way), and waits for its own timer, of up to 400 ms, which our SACK of a later chunk starts again. The load hardly matters: 400,000/s over IP waited 506 ms.

## At the release

This is d014094f, with the seeds 7101 to 7110 of `ten-pairs`, over UDP and IP in turn. No run is left out. The host kept the cores waiting for 1 to 17 s in a run of 36. Times are in ms.

| | UDP | IP |
| --- | --- | --- |
| **longest wait** | 379, 336, 385, 301, 307, 399, 443, 498, 370, 316 | 387, 410, **508**, 429, **509**, 432, 420, 394, **507**, 322 |
| steady load, inbound: median; p99 | 10 to 14; 48 to 80 | 12 to 22; 54 to 212 |
| steady load, outbound | 16 to 22; 61 to 97 | 19 to 40; 90 to 261 |
| what fell due in the cut's first 10 ms is served: half; last | 118 to 165; 255 to 400 | 112 to 154; 273 to 439 |
| µs of the primary's cores for a message, before the cut | 8.1 to 8.4 | 8.7 to 9.2 |
| computing, with TLS (one run of `ten=600,cut` each) | 37% | 36% |
| sending and receiving | 19% | 27% |
| the switch's and the peers' work | 23% | 22% |
| idle | 15% | 10% |

The profiled run over IP lost 28 s to the host, and waited 4,540 ms. `tests/promises/peak.toml` passed two seeds of three. The host took 150 s from the third, of 72, and one association waited 27.8 s. Nothing was lost.
The first version could not be compared at `ten=300,cut`, because `speed.py` failed on it.

## What stands in the way

1. **No reserve over IP.** All three misses are a busiest association's inbound messages, in the second after the rejoin. Its peer's window is too small for the longer round trip. When the host takes a few percent of the cores, such peers stay seconds behind.
2. **The peer's timer** [keeps 250 ms out of reach](takeover-at-the-peak.md#what-stands-in-the-way).
3. **The cost of a message** has hardly moved on this machine, though [computing has](work-for-each-message.md). A fifth of the cores do the rig's work, and [sending over IP](fewer-packets.md) takes twice its limit.
4. **With cards, 600,000/s stall for seconds.** [The rig's timers](cards.md) take a fifth of four cores.
5. **The steady p99** is three to five times the 20 ms that are asked, over UDP. Most of it is the second in which [the WAL is cold](cold-wal.md). Once that is warm, it is about 22 in and 31 out.

### The routine SACK's delay is too long

A peer's timeout follows our slowest SACKs. These are all the runs of a trial on 83833412, in which `Policy::Batch` took 15 or 1 ms in place of `longest_ms` for `affordable`. The three took turns, four runs at a time.

| a routine SACK waits, ms | `ten=600,cut`: worst wait, ms | over IP | within 500 ms | µs a message over UDP |
| --- | --- | --- | --- | --- |
| 55, as it is | 501, 486, 463, 450 | 500.4, 689, 500.4, 3,380 | 3 of 8 | 8.2 to 8.6 |
| **25** | 382, 414, 245, 294 | 321, 495, 406, 822 | **7 of 8** | 8.3 to 8.8 |
| 11 | 309, 737, 313, 254 | 901, 1,174, 565, 311 | 4 of 8 | 8.7 to 9.0 |

The host kept the cores waiting for 11 s in the last four runs at 55 ms, and for 16 s in the first four at 11. The waits over 700 ms all began before the cut, so IP has too little reserve.
**25 ms is the best of the three, and the product now takes it.**

## The rig

| change | by itself |
| --- | --- |
| The lean peers look once a millisecond, and keep their timers apart. They still bundle only what falls due within 250 µs. | On a Xeon their cores fell from 4.4 to 3.5 at 300,000/s. The first figure is of a disturbed run. It adds about 0.4 ms to each median wait. |
| The capture has 16 rings, merged by time, in place of one. | Its lock had taken 6% of the *gateway's* cores at 400,000/s on that Xeon, and the rig's share of them fell from 19 to 11%. |

Without `cards` the gateway pays for the switch and the peers' stacks, and receives for nothing. With them it pays for its own receiving, and for polling four queues 8,000 times a second. Neither is a real card, so both are reported.

## With a reserve

These are `--table ten=600,cut,ip` on an idle Xeon, with the seeds 7501 to 7503, in turn. Times are in ms. Rows without three figures are medians. [The EPYC's figures](../docs/performance.md) are worse, and are those that count.

| | a88c4fc7 | 489069a6 |
| --- | --- | --- |
| **longest wait,** against a limit of about 150 | 344, 327, 333 | 296, 312, 347 |
| opening: half, nine in ten, last | 276, 426, 462 | 193, 308, 342 |
| steady load, inbound: median, p99 | 6.6, 31 | 7.4, 13 |
| steady load, outbound | 12, 38 | 13, 20 |
| what fell due in the cut's first 10 ms is served: half, nine in ten, last | 116, 148, 311 | 75, 141, 308 |
| no message is 50 ms late any more: half, nine in ten, last | 140, 201, 345 | 115, 149, 323 |
| associations that were ever so late | 13,583 | 6,958 |
| during the rejoin, inbound: median, p99 | 7.3, 34 | 9.9, 18 |
| computing, with TLS | 33% | 35% |
| sending and receiving | 18% | 14% |
| the switch's and the peers' work | 16% | 12% |
| disk | 3% | 2% |
| idle | 28% | 34% |
| the standby's cores idle | 72 and 74% in the first two | 62 and 66% |
| **µs of the primary's cores for a message,** against a limit of 4.3 | 8.4, 7.1, 7.3 | 7.2, 6.5, 6.8 |

**Who was last.** Of the last hundredth, all waited for inbound messages, and at most one was among the hundred busiest. They wait for their peers' timers.

| change | by itself |
| --- | --- |
| [The standby sends the routine SACKs](standby-sends-sacks.md) | 27% fewer packets from the primary. On the EPYC, 750,000/s through a cut went from 7,201 to 1,603 ms. |
| [The WAL's files are made early](early-stock.md), and [it is written in real time](writer-in-real-time.md) | The p99 went from 84 to about 57, and then to 35 and 41. |
| [Sends wait for SACKs](sends-wait-for-sacks.md) | The goodput in a hiccup at 750,000/s on the Xeon went from 490,000 to 720,000. |
| [Old deliveries by the page](old-deliveries.md) | A third of each loop in an overload. |
| [Fewer lines and instructions](lines-and-instructions.md) | A tenth of the computing, and nothing of the total. |
| [Fewer turns and longer rounds](rated-rounds.md) | 17.4 to 14.7 µs at the rated load, for 1.7 ms of its p99. |
| [The successor inherits the pace](takeover-and-rejoin-with-a-reserve.md) | 577 to 250 associations wait over 200 ms, at 900,000/s. |
| [The proxy inside the gate](proxy-inside-the-gate.md) | Its p99 went from 16 to 9.5 ms on the Xeon. |
| [No move into huge pages](huge-pages.md), which mends a stall | It costs about 2%. |

Most of those are single runs beside compilers.

### What stands in the way of 3.1.0

1. **The hiccup.** It leaves the EPYC 4.2 cores, and the load takes 4.6. A SACK's delay, the commit and the sending then add up to over the peers' 100 ms. [Their repeats each draw a SACK](sends-wait-for-sacks.md), and a busy peer that times out twice needs seconds. On the Xeon, which keeps enough, `hiccup.py` waited 83 ms against 324.
2. **The kernel's price for a packet.** It was about 5 of the EPYC's 9 µs. [A send](cheaper-packets.md) takes 1.25 µs in a bare loop and 2.8 in the pair, and a survivor must send all of its 0.57 packets a message.
3. **Computing** takes 2.7 µs against a limit of 1.2, and [its profile is flat](lines-and-instructions.md).
4. **The peers' timers** keep a cut at 230 ms or more, and usrsctp's at 300 to 480.
5. **A round** costs the same whatever it carries, so at the rated load 15 µs and a p99 of 5 ms still exclude each other.
6. **A host that steals.** Every run that lost over 40 s to it failed, in either version.
