# Where the time goes at ten pairs' load

The main job is `ten-pairs`: 20,000 associations and 600,000 messages/s in all, on six cores a machine, through a power cut and the rejoin.
Before the redesign the loop was full while a quarter of the cores idled, and at the full load the pair collapsed. Now the cores are busy, half with our code and half with the kernel's packets.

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

## The rig

| change | by itself |
| --- | --- |
| The lean peers look once a millisecond, and keep their timers apart. They still bundle only what falls due within 250 µs. | On a Xeon their cores fell from 4.4 to 3.5 at 300,000/s. The first figure is of a disturbed run. It adds about 0.4 ms to each median wait. |
| The capture has 16 rings, merged by time, in place of one. | Its lock had taken 6% of the *gateway's* cores at 400,000/s on that Xeon, and the rig's share of them fell from 19 to 11%. |

Without `cards` the gateway pays for the switch and the peers' stacks, and receives for nothing. With them it pays for its own receiving, and for polling four queues 8,000 times a second. Neither is a real card, so both are reported.
