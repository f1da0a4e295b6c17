# Random workloads, the soak, separate machines and the fleet

What the drill found beyond the acceptance workloads. Runs that failed are here too.

## Random workloads

About 200 small workloads were drawn with every key at random, a third of them with overlapping faults. Most passed.
The failures were of these kinds:

| seen | cause | mend |
| --- | --- | --- |
| gap-SACKed messages lost when their association failed | the engine discarded what waited behind the hole | they are delivered before the failure |
| the gateway dials, and the standby's address is never confirmed | the first primary dialed before its standby had joined, so the peer's only heartbeat to it went unanswered, in 30 of 30 associations | a primary that inherits nothing waits 1.5 s before it dials |
| after a fresh start, usrsctp accepts sends and never transmits them | it was restarted by our INIT with data outstanding | the same wait, in which it learns of the loss by an ABORT |
| a peer aborts its own graceful close | usrsctp's shutdown guard is five times RTO.Max, 0.6 s for `carrier`, and the close met a stall | none |
| a `stock` peer stalls for 3.08 s on an association that opened as the primary died | probably RTO.Initial, as it has no round-trip sample yet | none |
| with local twins and every copy destroyed, a deposed twin wakes and takes over from its stale position | | open |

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

The 0.7 s are the `tuned` peers' own timers. The stalls near 1.6 s are outbound, and we have not explained them.

`--upgrade-from` passed at rated load with a worst stall of 305 ms, but between two copies of one build.

## Separate machines

Five virtual machines, MTU 1500, a round trip of about 1 ms through user-space tunnels. That network now and then seems
to hold up one path for longer than 250 ms, and often for longer than 32. Clocks were set to within a few milliseconds.

| run | verdict | |
| --- | --- | --- |
| default timers, a third of rated load; power loss, pause, partition | **failed** | four needless changes of primary, which cost little. But the standby was also dropped needlessly, 0.25 s before the primary was partitioned, so nobody could take over and all 660 associations restarted. Nothing was lost |
| default timers, a third of rated load; both machines lose power in turn | **failed** on a stall of 31 s | the standby won a takeover in the instant between losing its link and losing power, and so held the only state until it came back 30 s later. Nothing was lost |
| `suspect_after_ms = 250`, `slow_standby_ms = 800`, rated load; power loss, pause, partition | passed | 4.5 million messages, worst stall 819 ms, redundant again in 0.2 s. One needless takeover during set-up meant that the power loss hit the standby; the other two hit the primary |
| the same timers and load; the standby loses power, then the lone primary for 5 s | passed | it resumed from its journal. The peers had given up; every failure was reported and nothing confirmed was lost |

So a wrong suspicion costs more than time: it opens a window without protection. The timers must fit the network.

## The fleet

Each pair had 5 associations and 10 messages/s each way, heartbeats every 75 ms and suspicion after 400 ms.

**Over three sites**, 300 pairs: machines `a` in one, `b` in another, and an etcd member in each of the three.

- With two cores for each member the fleet never started. 600 gateways opened TLS connections at once, timed out and
  tried again; etcd stayed at 95% and went through 35 terms in a minute.
- With eight cores all pairs had a record within 8 s. Then the first site was cut off and lost power. The 173 pairs whose
  primary was there took over, in 468 ms at the median and 599 ms at worst, and the other 127 dropped their standby. Of
  120,151 messages none was lost, no association restarted, and the worst stall was 533 ms. etcd's leader was not in
  that site. The verdict was still a failure for 112 pairs, because the workload expected one takeover of each and
  `b` had won their first election. Another 15 had changed primary needlessly during set-up.

**On one machine** we have not run 300. A nearly idle gateway takes 3% of a core, with some 300 wake-ups a second, of which
the application's pings cause a good share, so 300 pairs with their peers need about 30 cores to themselves. On 14 busy
cores, 120 pairs did not finish setting up. 100 pairs at 50 messages/s lost nothing when 50 primaries died within 0.4 s of
each other (worst takeover 500 ms) and then etcd's leader (no takeover; worst wait of a spared pair 151 ms). etcd used
0.64 cores at rest and 1.08 at the peak, in 300 MB. That run was marked failed because the drill's own watch on etcd
ended at the election, which is mended. Small fleets pass.
