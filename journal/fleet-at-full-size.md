# Does a fleet survive the loss of a site?

**The question.** 300 pairs hold 2,000 associations each, with the default settings, and share one etcd of three members and a pool of spares. Most have light traffic, and five the rated load.
The machines of half the primaries and of etcd's leader lose power together. Later they return, and the fleet is rolled to another build. Does any association restart, is any message wrong,
is any stall of a `tuned` peer over 1.5 s, and is every pair protected within 30 s of its machine's return?

**Why one machine cannot answer it.** `tuned` peers send a heartbeat on both paths of each association every 1.1 s. That is 3,600 packets a second for a pair without any traffic, and 1.1 million for the fleet.
On our machine one pair with 100 messages a second each way took 0.36 cores for its primary, 0.25 for its standby, 0.08 for its application, and 0.45 for usrsctp peers. So 300 need over 300 cores, and we have 32.
[Earlier runs](losing-a-site.md) had five associations a pair, and timers twenty times as long as the defaults.

**Sizing the cluster.** Its packets pass through tunnels in user space, whose cost we do not know. So we first look at its network with two machines, and then find on about ten how many pairs one machine carries.
The full run gets that density, and no more machines.

That trial had 19 pairs on 16 machines and 72 cores. Three or five light pairs on machines of four cores passed, and so did a rated pair. Ten on eight cores failed, with stalls of up to 9.7 s while no fault was in force.
A machine's tunnel is one thread, which five pairs' peers keep 53% busy, and the hosts take up to 40% of a machine's time away. So the full run has four light pairs on a machine:
74 times three machines of four cores, five times 16 cores for the rated pairs, three machines of four cores for etcd, and six spares. That is 246 machines and 992 cores, for about six minutes.

The first full run failed, partly on etcd. Whether our mends hold there needs 600 gateways with the default timers, but few associations. So we ask that first, on 54 machines with 324 cores.

The second full run has the same plan, loads, limits and seeds. Its gateways' machines have a fifth core, so that four loops in real time cannot shut the tunnel out. It asks for eight machines more than it uses,
and leaves out those whose hosts take the most time away in a trial of six seconds. That is 254 machines and 1,188 cores.

## What differs from a real site

- Four light pairs share two machines. All of a pair's peers have one address, and its application runs on their machine.
- The network passes only each machine's own addresses. So the gateways had no `interface` and no kernel fence, and the spares only watched: **no spare took a side.** The link and the management network share one tunnel.
- We set `peer_failover_ms = 700`, without which `drain` refuses. Every timer had its default, and the suspicion grew by itself to between 80 and 250 ms.
- The lost site held 151 of the first primaries, the other pairs' standbys, and etcd's leader. Its machines fell silent by their own clocks, and were partitioned and lost their unsynced writes some seconds later.
- Each machine rolled its own gateways with `drain`, to 1.0.0 and back. `hitless fleet roll` needs a remote shell, which we did not have.

## The first full run failed

No pair passed. Its build was dfdab1af, with the spares' rarer reads and without heartbeats for ages.

| what happened | cause | since |
| --- | --- | --- |
| etcd answered nobody until we stopped the spares, so the run had none. | 1,800 handshakes at once | [mended](pair-at-rest.md#on-separate-machines) |
| etcd used 5.6 cores before any fault, and 7.7 at the peak. Over a hundred `drain`s were refused for a lost arbiter. | Each 10 ms of silence cost a read. | likewise |
| 167 pairs stayed unprotected on the way back from 1.0.0. | A new field in the link's greeting | mended in 8c2fd5dc |
| 51 pairs stalled for over 1.5 s, mostly far from any fault. One rated pair ended with 336,116 messages never transmitted, which the judge counts as lost. | Their hosts took 40 to 79% of a machine's time away, with one exception at 24% that we cannot explain. | |
| One pair's 2,000 associations restarted. | On such a host, its primary had dropped the standby 6 s before the outage. | |

141 takeovers took 356 to 650 ms. Of 51 million messages, none that was SACKed was lost, and none was repeated or reordered.

We suspected the gateway's throttle of the long stalls. But on our machine a light pair whose primary was frozen for nine tenths of the time stalled for only 51 ms.

## The smaller run failed too

Twenty gateways on a machine were too many: their heartbeats alone are 80 Mbit/s. The tunnels dropped up to 95,000 packets on a machine, 440 associations restarted, and only 40 of 300 pairs passed. Twenty never started, on a host that took 70% away.
It did show that etcd now starts under six spares, that 145 takeovers took 279 to 402 ms, and that our first guess about etcd's load was wrong.

## The second full run missed too

Its build had all the mends for etcd, which ended with 10faa684, on a product about half an hour older. The six spares ran throughout.

**We lost part of the evidence.** The notes of etcd's two surviving members were too large to fetch, and we saw that only after giving the machines back. Without the arbiter's history the judge failed every pair,
and could neither time the takeovers nor check who spoke on the wire. The checks of the messages do not need it.

| must hold | result |
| --- | --- |
| No message is wrong. | Met: of 52 million, none was lost, repeated, reordered or corrupted. |
| No association restarts. | **Missed** in one pair, whose 2,000 restarted. |
| No stall is over 1.5 s. | **Missed** in 44 pairs, two of them rated: 15.7 s in that pair, and up to 5.6 s in the others. The median pair's worst was 770 ms. In 41 of the 44, a host took at least 46% of a machine's time away for five seconds. |
| Each pair is protected within 30 s of its machine's return. | Met after the outage, by the pairs' own word: the last took 6.7 s. **Missed** twice in the roll, where the primary's disk "could not take a WAL". |

1,063 of the roll's 1,200 restarts ended protected. `drain` refused 92 times, mostly for a lost arbiter, and such a machine was left as it was. etcd grew busier as the fleet went over to 1.0.0.

Before the outage the one member whose notes we have, which was made the leader, used 0.96 cores and 364 MB. In the first run each used 1.9, without spares. The fleet wrote 311 records a second.
Another member answered 33 requests a second, where it had answered 1,870, so the load is uneven and we have no sum. etcd's file grew by 170 KB a second.

## Where 3,000 pairs would break

This is on paper. A pair with traffic makes two requests and one write a second, and [a swap costs](etcd-on-two-cores.md#what-a-request-costs) two members 2.2 ms.

| what | at 3,000 pairs | breaks |
| --- | --- | --- |
| Spares that each watch every pair | Sixty make 45,000 reads a second, which is some 50 cores. Each has 3,000 threads. | first, at about 700 pairs with one spare for fifty, on three members of four cores |
| The loss of a site | 3,000 swaps, each sent to two members, are 13 s of processor time, or 1.6 s on the eight cores that are left. They are repeated after 250 ms. | the 1.5 s, at 2,000 pairs at most; repeats begin at about 450 |
| etcd's history | Ten minutes are 1 GB, and up to twice that before a compaction. | its quota of 2 GiB, at about 3,000 pairs. It then refuses every swap |
| The load at rest | about 22 cores, and 36,000 connections | twelve cores, at about 1,600 pairs |

So a fleet of that size needs an etcd, and a pool of spares, for each few hundred pairs.

## On one machine

`--fleet 300` was not run again, for want of 32 quiet cores. At about its density it failed twice on our busy machine: 91 of 100 pairs passed on ten cores, and later 33 of 46 on five. The cores were full, spared pairs waited up to 376 ms where 200 are allowed,
and some primaries changed with no fault. Nothing was lost or restarted. The 100 pairs cost etcd 0.84 cores and 97 writes a second.
