# Random workloads, the soak, separate machines and the fleet

**Decision.** Beyond the acceptance workloads we run random workloads, a soak, a rolling upgrade, separate machines and a fleet of 300
pairs. When one fails we mend the gateway, and not the run. This entry records what each found, with the runs that failed.

What the drill found beyond the acceptance workloads. Runs that failed are here too.

## Random workloads

About 200 small workloads were drawn with every key at random, a third of them with overlapping faults. Most passed.
The failures were of these kinds:

| seen | cause | mend |
| --- | --- | --- |
| gap-SACKed messages lost when their association failed | the engine discarded what waited behind the hole | they are delivered before the failure |
| the gateway dials, and the standby's address is never confirmed | the first primary dialed before its standby had joined, so the peer's only heartbeat to it went unanswered, in 30 of 30 associations | a primary that inherits nothing waits 1.5 s before it dials |
| after a cold start, usrsctp accepts sends and never transmits them | it was restarted by our INIT with data outstanding | the same wait was too short for slow timers; see [twins-after-a-loss](twins-after-a-loss.md) |
| a peer aborts its own graceful close | usrsctp's shutdown guard is five times RTO.Max, 0.6 s for `carrier`, and the close met a stall | none |
| a `stock` peer stalls for 3.08 s on an association that opened as the primary died | probably RTO.Initial, as it has no round-trip sample yet. Run again, the same seed missed that moment and passed | none |
| with local twins and every copy destroyed, a deposed twin wakes and takes over from its stale position | by design; see [twins-after-a-loss](twins-after-a-loss.md) | the judge follows it |
| the same workload, when the other twin wins: a commit confirmed to the deposed twin is not inherited | it had been told that the state was lost. After that, the library's "accepted" means only that the notices cover it, and the drill's application records it as confirmed | the library says `kStateLost` |

## The soak

`--soak 19.5` at rated load, everything on one 8-core virtual machine: 522 faults, 70.2 million messages on the same
2,000 associations, none lost, no restart. Over the last 132 faults the gateways went from 54.0 to 54.1 MB and from
53.7 to 54.3 MB. The median takeover took 42 ms and the worst 203; redundancy was back within 0.19 s.

| fault | times | worst stall after it: median | worst (ms) |
| --- | --- | --- | --- |
| primary killed | 32 | 709 | 753 |
| primary powered off or wiped | 64 | 714 | 1,624 |
| primary paused | 50 | 716 | 1,576 |
| primary isolated | 24 | 713 | 1,620 |
| primary cut from the peers | 34 | 715 | 1,219 |
| the same faults on the standby | 153 | 23 to 407, by kind | 785 |
| link cut | 80 | 73 | 816 |
| switchover | 31 | 17 | 76 |
| arbiter lost | 54 | 13 to 24, by kind | 39 |

The 0.7 s are the `tuned` peers' own timers. The stalls near 1.6 s are outbound. We could not explain them at the time, and
[later](peers-timers.md#cases-with-no-cure) traced them to the peers' heartbeat period.

Two later soaks passed too, with nothing lost and no restart:

| commit | faults | takeover: median, worst | stall after a fault: median, p90, p99, worst (ms) | memory over the last 130 faults, MB |
| --- | --- | --- | --- | --- |
| 87ee4f6 | 508 | 34, 120 | 328, 761, 911, 1,625 | 58.2 to 61.5, and 61.1 to 59.6 |
| d40fdb6 | 517 | 30, 101 | 315, 733, 941, 1,609 | 59.0 to 59.8, and 58.9 to 61.6 |

## The rolling upgrade

`--upgrade-from` at rated load, on a machine that was busy with other work. Each run went to 775da7c and back, with 1.8
million messages, none lost and no restart. Only the daemon changes; the application keeps the new client library.

| from | the two switchovers | worst stall |
| --- | --- | --- |
| 7bad889, just before the latest change to the daemon | 38 and 47 ms | 302 ms |
| ca3c342, whose heartbeat is a field shorter | 72 and 72 ms | 446 ms |

## Separate machines

Five virtual machines, MTU 1500, a round trip of about 1 ms through user-space tunnels. That network now and then seems
to hold up one path for longer than 250 ms, and often for longer than 32. Clocks were set to within a few milliseconds.

| run | verdict | |
| --- | --- | --- |
| default timers, a third of rated load; power loss, pause, partition | **failed** | four needless changes of primary, which cost little. But the standby was also dropped needlessly, 0.25 s before the primary was partitioned, so nobody could take over and all 660 associations restarted. Nothing was lost |
| default timers, a third of rated load; both machines lose power in turn | **failed** on a stall of 31 s | the standby won a takeover in the instant between losing its link and losing power, and so held the only state until it came back 30 s later. Nothing was lost |
| `suspect_after_ms = 250`, `slow_standby_ms = 800`, rated load; power loss, pause, partition | passed | 4.5 million messages, worst stall 819 ms, redundant again in 0.2 s. One needless takeover during set-up meant that the power loss hit the standby; the other two hit the primary |
| the same timers and load; the standby loses power, then the lone primary for 5 s | passed | it resumed from its WAL. The peers had given up; every failure was reported and nothing confirmed was lost |
| the same timers and load; the primary loses power, is paused, is partitioned, loses power | **failed** on 22 ICMP unreachables | a virtual machine's "power loss" left its kernel answering, and here there is no fence. Otherwise as the next, with a worst stall of 808 ms |
| the same, but each power loss begins 0.2 to 0.3 s after the machine is cut off, so that it is silent | passed | all four faults hit the primary. 5.1 million messages, takeovers in 352 to 439 ms, worst stall 733 ms, redundant again within 0.35 s |

So a wrong suspicion costs more than time: it opens a window without protection. The timers must fit the network,
and [now fit themselves](detection.md#separate-machines).

## The fleet

Each pair had 5 associations and 10 messages/s each way, heartbeats every 75 ms and suspicion after 400 ms.

### Over three sites

300 pairs: machines `a` in one site, `b` in another, and an etcd member in each of the three. The first site is cut off
and loses power. Takeovers are timed from the order to cut, which takes up to 0.3 s to carry out (in the sixth run 1.2 s).
Either node may win a pair's first election, so the number of takeovers varies.

| etcd's cores | the client | the leader is lost too | verdict | takeovers: median, worst (ms) | |
| --- | --- | --- | --- | --- | --- |
| 2 each | as at first | | **never started** | | etcd stayed at 95% and went through 35 terms in a minute |
| 8 each | as at first | no | **failed** | 173: 468, 599 | nothing lost. 15 pairs changed primary needlessly during set-up, and the check wrongly expected a takeover of 112 whose primary was `b` |
| 2 each | reads back off (4c27d55) | no | **failed** the 1 s limit in 73 pairs | 194: 948, 1,170 | every pair had its record within 3 s; nothing lost |
| 2 each | no read beside a swap (3452a4f) | no | passed | 143: 648, 745 | 120,151 messages, none lost, no restart, worst stall 1,513 ms |
| 2 each | the same | yes | **failed** outright | none | etcd took 7 s to elect a leader and lost it again. All 1,500 associations timed out, and 37,450 messages were undelivered and unreported when the run ended |
| 2 each | a read before a repeated swap (3115707) | yes | **failed** the 1 s limit | 142: 2,492, 2,753 | one election, at the first try. Nothing lost, but 38 associations timed out |
| 2 each | the same | no | passed | 178: 737, 823 | nothing lost, no restart, worst stall 1,010 ms |

Both collapses had one cause. A node asks again after 250 ms without waiting, each request in flight needs a
connection of its own, and a connection costs etcd a TLS handshake. So the slower etcd was, the more it was given to do.
Now a node has at most one read waiting at each member, reads slow down as an outage lasts, and a member that has left
a swap unanswered gets the next only after it has answered a read. A swap's first attempt goes out as it did before.

What remained was the loss of etcd's leader together with the primaries: see [losing-a-site](losing-a-site.md).

### On one machine

`--fleet 300` on 32 virtual cores, twice. 150 primaries lost power within 0.14 s of each other, and 8 s later etcd's leader
was killed, which caused no takeover. Each run carried 119,876 messages, lost none and restarted nothing. Both passed.

| | takeover: median, worst | worst stall | of a spared pair | etcd at rest | etcd at the peak |
| --- | --- | --- | --- | --- | --- |
| before 3115707 | 529, 665 ms | 678 ms | 125 ms | 2.6 cores, 430 MB | 3.2 cores, 263 writes/s, 489 MB |
| with it | 533, 632 ms | 644 ms | 193 ms | 2.8 cores, 420 MB | 3.9 cores, 231 writes/s, 480 MB |
| later, at 87ee4f6 | 414, 463 ms | | | | 2.1 cores, 168 writes/s, 428 MB |

The spared pairs' limit is 200 ms, so that margin is thin: the machine was some 80% busy. A nearly idle pair makes about
1,400 wake-ups a second, many of them for the application's pings. On 8 idle cores of another machine 130 pairs passed
with a worst wait of 18 ms among the spared, and etcd used 0.6 cores.

Three attempts failed before any load:

- A new namespace inherits `arp_ignore` from the machine. Where that was 1, only the first pair could reach etcd.
- libnftables waits with `select()`, and aborted the drill once 300 sites had used up the first 1,024 descriptors.
- With every process free to run on any core, the machine was saturated and a pair was not redundant within 30 s. Each
  pair is now kept on one core and etcd has a fifth of the cores to itself; we did not measure the two apart.

## When a switchover may be refused

The drill excuses a refusal while another fault is on the pair or its arbiter. A review found that right, but too wide: it
also excused a crash of the command, a killed local application, and the 1.5 s after a fault, which overlapped the soak's
1.4 s of calm. The first two no longer count, and the time is 1.3 s. The soak above ran under the wider rule.

## A later soak, and a caveat about the fleet

The soak again, on 3115707 with seed 2: 518 faults, 70.2 million messages, none lost, no restart. The worst stall after a
fault had a median of 296 ms, a p90 of 710, a p99 of 948 and a maximum of 1,616. That one was outbound, so resending at the
peer's heartbeat has made such stalls rarer (the p99 was 1,607) but no shorter. Over the last 132 faults the gateways went
from 55.8 to 58.3 MB and from 55.4 to 56.1.

Pinning each pair of the fleet to a core makes that test somewhat easier than it looks: mates stall together, which can hide
a false takeover, and struck and spared pairs never share a core.

## All of them again, at a32efc6

All but the fleet ran at rated load, each on an 8-core virtual machine of its own.

- **The soak** passed: 563 faults, 75.6 million messages, none lost, no restart. The worst stall after a fault had a median of
  302 ms, a p90 of 723, a p99 of 884 and a maximum of 1,125. Takeovers took 27 ms at the median and 101 at worst, and redundancy
  was back within 0.21 s. Over the last 142 faults the gateways went from 59.8 to 60.6 MB and from 58.6 to 58.7.
- **Half an hour with every core busy** passed on both of two machines: no takeover, no drop of the standby, 108 million messages
  each and none lost. The p99 was 10 to 12 ms, and the worst waits 374 and 495.
- **The upgrade** from 8ef3c33 and back passed on three seeds of three, with switchovers of 28 to 45 ms and a worst stall of 305.
- **Random double faults**: 200 new workloads of 200 passed.

**The fleet of 300 on one machine failed.** These are all the runs, in order, on 32 virtual cores and one seed. All but the first
were made to explain it, three of them with `vmstat` and `top` sampling beside them.

| daemon | pairs | time stolen by the host | verdict | |
| --- | --- | --- | --- | --- |
| a32efc6 | 300 | not read | **failed** before any load | a pair was not redundant within 30 s; the load average passed 700 |
| 8ef3c33 | 300 | about 45% | **failed** in the same way | the machine had no idle time left at 470 gateways |
| a32efc6 | 300 | none | **failed** in 2 pairs | two spared pairs waited 236 and 253 ms, where the limit is 200. That was 4 s before the fault, with the machine 87% busy. Nothing lost, no restart; takeovers 503 ms at the median and 607 at worst |
| a32efc6 | 150 | none | passed | takeovers 408 and 441 ms; the spared waited 25 ms at worst |
| 8ef3c33 | 300 | none | **failed** in 2 pairs | spared pairs waited 202 and 225 ms, before the fault; worst takeover 629 ms |
| a32efc6 | 300 | none | passed | the spared waited 149 ms at worst; worst takeover 661 ms |

So we blame the host for the first, without proof. The third is the thin margin [seen before](#on-one-machine). The last two
left the machine 53 and 55% idle over the whole run, so a pair has not become more costly. But one pass in three is no pass, and the margin is not mended.

## A quiet pair, made cheaper

With 80 pairs on 8 cores, as crowded as 300 on 32, the gateways took 3.7 cores and the applications' libraries 1.1, almost all of it in waking up. Each library pinged both machines
every 10 ms, whatever the pair's own timers. The gateway now asks for a ping every quarter of `suspect_after_ms`, between 10 and 100 ms, and counts an owner's silence in pings. That left 2.5 and 0.5 cores.
The worst wait among the spared pairs went from 147 to 33 ms, in one run of each. A pair with the default timers is not changed.
