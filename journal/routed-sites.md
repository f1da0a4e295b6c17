# Routed sites: both machines announce both addresses, and the routes die with the gateway

**Decision.** Each machine announces its own service address and, as a backup, its mate's, all the time. A primary that adopts an address announces it with a better MED than its owner's, so a
takeover waits for nothing. The gateway hands these routes to bird over a BGP session of its own, so they last only as long as the gateway does.

## The problem

Without a shared segment, nothing moved an address but a hook that the operator had to write. Peers with factory timers were left to their own failover, and a crash one second after the other
machine's return stalled `quick` peers for 41 s. BGP with BFD is what carriers have, but BFD shows only that a machine lives. It goes on answering for a gateway that has been killed.

## How the gateway tells bird

| option | verdict |
| --- | --- |
| The hook runs `birdc enable` and `disable` | It worked in a trial. But a killed process runs no hook, so its routes stay. |
| Routes in a kernel table, which bird learns | They outlive the process too. Pointing them at a TUN device that the process owns mends that, but needs `/dev/net/tun`, and does nothing for a frozen process. Not built. |
| The fence drops the machine's BFD when the lease runs out | A standby's lease runs out in every takeover, and a BGP session takes a second to come back. Not built. |
| The epoch in the MED, so that a stale route always loses | It withdraws nothing, and an arbiter that is wiped sets the epoch back. Not built. |
| The gateway is a BGP neighbour of its own bird, as ExaBGP would be | Chosen. A kill closes the session, and a freeze lets its hold timer run out. It takes about 200 lines, since it only ever announces. |

A process with gigabytes held takes a quarter of a second to close its sockets, and a frozen one takes 3 s to time out. Neither is on the takeover's path, because an adopted address has
MED 50 against its owner's 100.

## All the time, or on takeover

Both were built, in c05ef67, behind `bgp.all_the_time`. They differ only in the backup route. BFD ran at 3 × 50 ms, and the peers had factory timers, so one lost packet can cost 1 s.

| worst stall, in ms | all the time | on takeover |
| --- | --- | --- |
| `routed-sites` at full load, seed 902: two power cuts and a switchover | 1,065; 1,040; 266 | 1,053; 1,913; 1,746 |
| the same, seed 903 | 1,046; 1,046; 1,055 | 2,117; 2,180; 1,060 |
| a tenth of the load, the primary's uplink cut for 5 s, two seeds | 1,034 and 1,037 | 7,060 and 7,084 |
| then the standby's uplink, to which the peers now send | 1,039 and 1,041 | 6,967 and 7,147 |
| then the primary's process killed | 1,043 and 1,044 | 1,055 and 1,050 |

The first two rows were taken on a shared machine, so some of their difference may be noise. The next two decide it. When an uplink fails, the machine behind it is alive, and nobody takes its address over. On a segment
the pair notices by ARP. Behind a router only BFD knows, and only the backup route lets the router act on that. The traffic then reaches the other machine, which relays it.

We had expected the backup route to matter most at a crash. It hardly does: the takeover ends after 30 ms, long before BFD does.

## Against the baseline

`--baseline` is one usrsctp endpoint with both uplinks and the same announcements. On eight cores it cannot carry the rated load at all: messages wait for tens of seconds before any fault. So we compared at 0.3 of it.

| `routed-sites`, worst stall in ms | seed 7101 | 7102 | 7103 |
| --- | --- | --- | --- |
| the pair, at 0.3 | 1,018 | 1,025 | 1,026 |
| the baseline, at 0.3, either way | 1,461 | 1,456 | 1,649 |
| the baseline, at 0.3, inbound only | 1,024 | 1,029 | 1,024 |
| the pair, at full load | 1,078 | 1,116 | 1,061 |

Both pay one retransmission timeout of the peers'. In two of those three runs at full load, the planned switchover cost one too; at 0.3 it cost about 20 ms. Three later runs, seeds 8301 to 8303, had worst stalls of 1,034 to 1,042 ms and switchovers of 70 to 129 ms. The cause is below.

## What went wrong

A planned switchover sometimes cost a whole timeout. A gateway withdrew its routes once its fence's deadline was half a second old, but a change of role sets that deadline far back, on both machines. If both
looked at that moment, the router had no route at all. The gateway now counts from when it last saw the fence open. At a fifth of the load, 3 of 72 switchovers lost packets before, and none of 296 after.

A baseline whose uplink was cut again half a second after it had healed fell silent for good. We take it that BGP had come up and BFD, which starts at one packet a second, had not, so BFD had no fall to report. The
default hold time is four minutes. `hitless bird` now asks for 3 s.
