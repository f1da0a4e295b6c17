# Losing a site when etcd has two cores

**Decision.** We halved the requests that a fleet makes of etcd when a site fails. A pair with a long `suspect_after_ms` sends its swap to one member, and the
answer to a swap counts as a read. That bought room to spare and little speed, because etcd's processor time was not the limit.

**Problem.** After [the four mends](losing-a-site.md), losing the site of etcd's leader passed on members with eight cores, but
only once in three runs on members with two. We blamed etcd's load, and set out to cut it. That was only part of the truth.

## Timing the cut

The earlier runs were timed from just before the order to cut, which was carried out 170 to 1,020 ms later. Now every machine of the
doomed site sends the time every 4 ms, to the other two sites. The cut is the stamp of the last to arrive, on whichever of eight paths
fell silent first, so it is never later than the true one. Each run is judged twice, from the order and from the cut.

All 300 primaries are in the lost site, with etcd's leader. The sites are 10 ms apart. All else is [as before](losing-a-site.md#the-runs),
but the machines are not: every series has new virtual machines, whose speed varies.

## What a request costs

Processor time of the member that is asked, with TLS, 30 clients and a busy machine. Two tries differed by up to a quarter.

| | ms |
| --- | --- |
| a swap | 1.7 |
| one that loses; or has no history entry and no read | 1.5 to 1.8 |
| a read as a transaction, as a range, or not linearizable | 1.0 to 1.4 |
| a request that does nothing | 0.3 |
| a new connection | 3.5 |

A swap costs each other member 0.5 ms more. So it hardly matters what a request says: the way through the JSON gateway is what costs, and
only fewer requests help. gRPC would avoid that way; we neither built nor measured it.

## Fewer requests

- **With a long `suspect_after_ms`, a swap goes to one member.** It went to a second after 10 ms, so between sites every swap was made twice. It now waits
  a quarter of `suspect_after_ms`, and at least those 10 ms.
- **Each pair asks the members in an order of its own.** A lost member's share used to fall on its one successor.
- **The answer to a swap is a read.** A lone primary renewed its record every second, and read it too.
- **Removed again: a standby that reads a fifth as often** while its primary reaches the arbiter (1e413ef). It took the load at rest from
  690 to 440 requests a second. But a standby that alone had lost the arbiter did not know it for 5 s, and a switchover onto it was
  accepted. When the other machine was then shut down, 176 of 200 associations restarted. A test now holds that time to one poll.

## Processor time was not the limit

For these trials the machines cut themselves off by the clock, within 4 ms of each other. The load is that of the two members that
are left, in the second before the cut and the three after it.

| build | etcd's machines | worst takeover of each run, ms | requests | Raft entries |
| --- | --- | --- | --- | --- |
| before (8ef3c33) | 2 cores | 698, 705 | 2,800 to 3,100 | 1,230 to 1,330 |
| after (1e413ef) | 2 cores | 673, 671, 663 | 1,400 to 1,500 | 1,010 |
| before | 1 core | 666, 716, 741 | 3,400 to 3,800 | 1,410 to 1,760 |
| after | 1 core | 686, 742, 710 | 1,500 to 2,000 | 1,020 to 1,190 |
| after | 2 cores, TCP with cubic | 554; and 641, after an election of 383 ms | 1,500 | 950 to 1,050 |

**The old build passed too, even on one core, and half the requests made the takeovers little or no faster.** So these machines were kinder than the earlier
ones, or the earlier failures were mostly the order's delay; we cannot say which. What the change buys is room to spare.

The swaps are asked for between 330 and 410 ms after the cut, yet in one run that we traced half landed only after 580 ms, with a core of etcd's idle.
These machines' TCP uses BBR, which paces a connection by the rate that it has seen, and Raft's connections are nearly silent at rest. With cubic,
Debian's default, the queue was gone 100 ms sooner. That is two runs, and we did not watch the connections. Writing the history entry later would
nearly halve a swap's bytes, but a crash could then lose it, and we kept the history whole. The runs below have BBR.

## The runs

Every run that was made, but for the two in the last paragraph. Each had 300 takeovers and 120,151 messages, lost none, restarted nothing, and passed by both timings.
The load is the busiest member's, in cores: at rest, and in its busiest second.

| commit | from the order: median, worst (ms) | from the cut | new leader after (ms) | worst stall (ms) | etcd at rest | at the peak |
| --- | --- | --- | --- | --- | --- | --- |
| ba24261, with the standby's rarer reads | 787, 850 | 655, 718 | 234 | 725 | 0.26 | 0.46 |
| | 776, 879 | 611, 714 | 294 | 696 | 0.29 | 0.50 |
| | 663, 782 | 511, 630 | 258 | 584 | 0.26 | 0.36 |
| | 681, 740 | 536, 595 | 364 | 624 | 0.19 | 0.32 |
| | 671, 758 | 522, 608 | 209 | 628 | 0.25 | 0.39 |
| | 674, 758 | 505, 589 | 184 | 632 | 0.24 | 0.37 |
| 4d04d2b, without them | 873, 977 | 728, 832 | 512 | 829 | 0.42 | 0.43 |
| | 799, 864 | 636, 702 | 211 | 736 | 0.42 | 0.56 |
| | 782, 831 | 630, 679 | 242 | 698 | 0.31 | 0.41 |
| | 725, 792 | 582, 648 | 258 | 662 | 0.31 | 0.42 |
| | 766, 854 | 617, 705 | 259 | 706 | 0.24 | 0.43 |
| a32efc6 | 810, 906 | 631, 727 | 245 | 719 | 0.36 | 0.55 |
| | 811, 856 | 669, 714 | 291 | 719 | 0.41 | 0.68 |
| | 787, 995 | 649, 856 | 417 | 985 | 0.33 | 0.50 |
| | 783, 840 | 654, 712 | 223 | 720 | 0.28 | 0.47 |
| | 669, 761 | 534, 626 | 263 | 641 | 0.31 | 0.40 |

At rest the three members together answer 690 requests a second, on 0.7 to 0.9 cores and 150 to 170 MB each. For some 300 ms after the
swaps begin, the two machines that are left are half to fully busy. The orders took 130 to 180 ms here; one that took 400 would
have failed most of these runs by the first timing. The two thinnest margins came with slow elections, which no gateway can shorten, and
with a gateways' machine that lost half its time to its host.

Two runs of a32efc6 before these **failed** with 1,500 restarts each, by our mistake: the plan gave the wrong addresses for the link, so no pair
ever had a standby. On separate machines the drill does not stop for that; it shows only in the verdict.
