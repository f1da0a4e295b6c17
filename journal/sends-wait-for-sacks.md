# A node that falls behind sends fewer packets

**Decision.** When input waits, small sends wait up to 150 ms for a SACK to leave with, since a packet costs as much as three messages. Requests yield before the peers time out, and one fork takes all the packets of a long round.
With the other gains of that day, a Xeon now bears a hiccup at about a quarter more load. But an EPYC at 600,000 messages/s [still collapses](#what-stands-in-the-way), for half as long.

    tools/speed.py ten=750,hiccup,ip

That takes 30% of both machines' cores for 2 s. Waits are the worst in ms, inbound and outbound. Unless said otherwise the machine is a Xeon beside compilers, and each figure is one run. Equal runs near the limit differ by up to three times.

## The trace

At 600,000/s the Xeon waited only 69 and 145. At 750,000/s it behaved as the EPYC does at 600,000, with 2,922 and 1,395. We logged the policy's inputs and outputs every 50 ms, and followed the busiest peers in the capture.

| thousands a second | before | in the shortage | catching up |
| --- | --- | --- | --- |
| messages carried | 750 | about 490 | 1,050 |
| packets sent | 400 | 280 | 345 |
| repeats from the peers | 0 | up to 128 | about 10 |
| packets wait to be read, ms | 0 | 24 to 121 | 4 |
| the allowance, MB/s | none | 16 to 225 | 74 to 455 |

| association, by rank | timeouts | messages a second: usual, and in the second after the shortage | caught up |
| --- | --- | --- | --- |
| 0 | none | 8,400 and 12,700 | had gained half a second |
| 1 | two | 5,000 and 1,300 | after 3.7 s |
| 2 | two | 3,700 and 1,400 | after 3.6 s |

- **The second timeout does the harm.** It sets the slow-start threshold to four packets. Those peers caught up only when our round trip was under 20 ms again. That is RFC 9260, 7.2.3, so we left the lean peer alone. We did not repeat it with usrsctp.
- **Holding messages back gains little.** A fit to these rates gives 2.5 µs for a message, and 7.7 for a packet each way. And the allowance and the library hold back the busiest associations, whose messages share packets.
- **Packets waited because of our own rules.** Requests got a double share until packets had waited 400 ms.
- **Our wrong guess** was that deliveries waited for the commits. That wait was mostly under 15 ms.

## The changes, one by one

| | inbound | outbound | carried in the shortage |
| --- | --- | --- | --- |
| 750,000/s, as it was | 2,922 | 1,395 | 490 |
| requests lose their double share at 40 ms | 1,581 | 1,760 | 490 |
| and **sends wait for a SACK** (196eb6ca) | 473 | 842 | 720 |
| and the engine pauses at 25 ms of backlog, in place of 10 | 876 | 1,052 | 685 |
| 196eb6ca as it is, with a loop that runs in real time | 128 | 1,160 | 715 |
| 900,000/s, with that | 1,254 | 1,366 | 740 |
| **one fork takes 2 MiB** in place of 512 KiB (ef3f5e0f); the first run had 4 ms for input | 241, 130 | 1,127, 1,399 | 828, 837 |
| and requests yield to the link at 0.8 in place of 0.5, for which 7f1e6fb5 has a rule | 454 | 661 | 857 |
| and a request window four times as wide | 198 | 472 | 893 |
| in place of that, 3.3 ms for input, and requests that yield at 14 ms | 1,667 | 1,352 | 715 |

The later pause shows no gain here. It stays because thread traces showed the senders running dry one commit after each pause.
With 512 KiB, a round had 1.2 extra forks, and half of the rounds left a source unread. With 2 MiB that was one round in a hundred.

Before the larger fork, eight runs at 850,000/s tried various thresholds, and none stood out: 1,354, 1,541, 1,622, 1,196, 1,591, 2,064, 2,432, and over UDP 1,412.

**The delay** grows while input waits over 7 ms, and shrinks otherwise, each no faster than time passes. It replaces the linger's own controller. Sends of 3,000 bytes leave at once, and so do those that a window holds back.

**Urgent SACKs must still linger as a last resort.** We first let only routine ones wait, and `slow-cores` passed 29 seeds of 60 in place of 51. The linger slows the peers that have one chunk in flight, which no window can.
We then let it follow the delay. That swung against the allowance, and five cases of `Sharing` failed. So it again follows the peers' wait, but only once the delay is nearly spent. `slow-cores` passes 50 of 60.

**Requests keep half a share** while packets wait 50 to 400 ms. With a sixth, an overload of five times left one association's sends waiting for 1,041 ms. These are 7,000 associations on two cores, with thresholds close to the final ones:

| offered, thousands a second | before: carried; longest gap, ms | after |
| --- | --- | --- |
| 500 before, and 550 after | 498; 146 | 547; 554 |
| 500, with a sixth | the same | 497; 786 |
| 1,000 | 554; 489 | 613; 569 |

A power cut at 850,000/s waited 354 ms without the delay and 356 with it, and its p99 rose from 81 to 120. At 950,000/s it waited 782, in a busy association after the rejoin.

## On an idle EPYC

360106b8 and d7939960 took turns at 600,000/s, with fresh seeds and without whole-program optimisation. Others' gains lie between them too, such as the standby's SACKs.

| | inbound | outbound |
| --- | --- | --- |
| before, over IP | 5,033, 3,165, 3,761, 6,000; and 27,432 while the host took a fifth of the cores | 2,307, 2,923, 2,372, 3,655; and 24,346 |
| after, over IP | 3,039, 3,365, 2,242, 2,129, 1,849 | 2,012, 2,106, 2,045, 1,777, 1,987 |
| after, over UDP | 1,030, 1,741, 2,365, 1,412, 1,740 | 1,367, 1,608, 1,730, 1,445, 1,382 |

Before, messages were still over a second late at the end of each run. After, none that fell due 3 s after the shortage waited over 352 ms. In the first run over IP the wait began a quarter of a second before the shortage.

## What lost

| design | rate | with it | without it |
| --- | --- | --- | --- |
| A wider request window for one that was read at that rate before (a76c6a1c) | 950,000 | 2,208 | 692 |
| The standby sends the SACK, the sends go on waiting, and the SACK's delay shrinks as we get later (c4a43507) | 950,000 | 2,818, 2,606 | 1,940, 1,710 |
| Only that shorter delay | 950,000 | 2,947, 685 | the same two |
| The allowance overlooks the backlog of sending (81c84538) | 1,000,000 | 2,333; with a pause at 15 ms, 2,639 | 2,121 |

So few runs prove only that none is a large gain. The second should have spared the primary a third of its packets, and spared none.
We found that the standby sent no SACKs at all in a hiccup, because the log's backlog used up their room on the link. That is mended (cd9e4fe1), after the runs on the EPYC, and the second figures of those rows had the room.
Even so it sends only 10,000 to 30,000 a second there, against 115,000 before the shortage. That is partly by design, since most SACKs then leave with DATA. **We have not found why c4a43507 did not raise it.**

## What stands in the way

Above the limit there are two states, and chance picks one. These are two runs at 950,000/s, in the shortage.

| | carried | packets sent | repeats | the backlog of sending | the allowance is in force | worst wait |
| --- | --- | --- | --- | --- | --- | --- |
| good | 891,000 | 280,000 | 10,000 | 11 ms | 29% | 692 |
| bad | 673,000 | 268,000 | 22,000 | 20 ms | 72% | 2,208 |

The senders are full in both. A SACK waits 35 to 45 ms, its commit 25 to 35 on a standby whose cores are stolen too, and its sending 10 to 35. Once that passes 100 ms, 60,000 chunks a second come again.
Each draws a SACK at once, which lengthens the backlog, and the allowance then narrows the busy peers' windows. The next things to try:

- No SACK for a repeat whose first SACK is still on its way out. RFC 9260, 6.2 asks for one.
- SACKs that overtake DATA in the queues of sending.
- The standby's SACKs, above.

## Crowds on slow cores

This is K48, which is **not mended**. [An earlier entry](repeats-in-an-overload.md) names a filter of repeats in the kernel as the cure. We built its ideal in the simulator (c8e77b56): at no cost, it drops a repeat or a heartbeat whose like is still unread.

| `slow-cores`, seeds of 120 | passed |
| --- | --- |
| as it is | 104 |
| with that filter | 111 |
| the node's own probes slow down by five times its packets' wait | 109 |
| both | 113 |

In the last second of two failing seeds, repeats were 1 and 2% of the packets. Our own probes and their answers were 45 and 50%, and the peers' heartbeats and theirs 13 and 20%.
So the filter alone is no cure there, and we did not write it for the kernel. Slower probes would delay the finding of a real cut in an overload, and were removed too.
The simulator has 24 associations, so with 20,000 our probes weigh less and the repeats more.

On the real host, with 20,000 associations on half a core, the former policy ended 5 and 0 associations, and the new one 202 and 1. The longest gaps were 6.7 to 7.4 s in all four.
The run that ended 202 had another seed, and the rig's cores were 66% busy against 12 to 35%. Earlier runs of the former policy ended 3 to over 160. So these show no gain, and do not rule out a loss.

**Beyond the capacity** (K77) we tried nothing but the above. `full-core` and `crowd` offer more than the processor carries in 3 s, and still fail. Only a cheaper packet moves that limit.
