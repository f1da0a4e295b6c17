# Losing a site, and etcd's leader with it

**Decision.** We advise etcd timers that make an election take about 0.2 s. A node repeats a read that an election has failed, accepts an
answer that comes late, and no longer sends every swap to every member. With that, 300 pairs take over within a second when etcd's leader is
lost with them.

[etcd-on-two-cores](etcd-on-two-cores.md) corrects how these runs were timed.

**Problem.** 300 pairs, each split over two sites, and etcd over three. When the lost site also held etcd's leader,
[takeovers took 2.5 s](soak-and-fleet.md#over-three-sites) and 38 of 1,500 associations restarted. The limit is 1 s.
We took it for etcd's election timeout alone. There were four causes.

## 1. The election

Nobody takes over without a leader. `Measure.TakeoverAsTheLeaderFreezes` asks as one standby does, from 32 ms after the
leader froze, 25 times over, on loopback.

| etcd's heartbeat and election timeout | median (worst), ms | with the mend of section 2 |
| --- | --- | --- |
| 100 and 1,000 ms, its defaults | 1,407 (4,828) | 1,266 (2,934) |
| 25 and 250 ms, with pre-vote | 321 (705) | 331 (461) |
| **10 and 150 ms, with pre-vote** | 315 (342) | 315 (403) |

The last leaves room for a split vote, which one run below had. The floor of 315 ms is ours: the first swap is forwarded
to the dead leader and lost, and the node repeats it after 250 ms. The price is that an etcd short of processor time
elects more often, as ours did on two cores while 600 gateways started at once. [Deployment](../docs/start/deployment.md#with-etcd)
gives these settings, the drill uses them, and a test keeps the two alike. `hitless doctor` cannot check them, because
etcd does not tell a client its timers.

## 2. An election failed the request that waited for it

A repeated swap waits for a read to show that its member has a leader. But etcd fails every waiting read with "leader
changed" at the very moment when it has one, and the call then waited for the dead member. Such a read is now repeated at
once, and a swap waits for a read that is already under way instead of failing beside it.

## 3. Late answers were thrown away

A node ignored any answer that came after `arbiter.timeout_ms`, and asked again. So an etcd that took 300 ms over 300 swaps
was given them again and again, and nobody learnt that theirs had landed. In the first run below etcd had a leader after 1.2 s,
and a standby that we looked at took over after 10.8 s. A late answer now counts if it shows a later record in the store that we
trust, which is no more than we take from the mate's heartbeat. The arbiter still counts as lost until it answers in time.

## 4. Every swap went to every member

A swap goes to the next member after 10 ms of silence, and in a crowd every swap takes longer than that. But any majority
has a live member, if etcd works at all, so the rest are now asked only after 500 ms or upon a failure. We first tried 100 ms.
In `Measure.CrowdTakesOverAsAFollowerFreezes`, with all of etcd on two cores, the slowest of 300 swaps took:

| the third member is asked after | six runs, ms |
| --- | --- |
| 100 ms | 608, 633, 688, 695, 754, 860 |
| **500 ms** | 330, 380, 464, 475, 495, 1,198 |

Not repeating a swap while the first is under way in the same Raft term showed no gain in three noisy runs, and was dropped.
A first version of that measurement asked again after every stale failure, several times as often as a node does, and
once kept some clients waiting for 165 s. We take that for the same overload, but did not prove it.

## What we did not build

- **Keeping the leader in the third site.** It would spare the election only while somebody keeps moving the leader back,
  and the worst case must hold anyway. The runs with the leader there were no faster.
- **A standby that keeps the peers waiting.** Only an acknowledgement of new data or of a heartbeat clears a peer's error
  count. The first would promise data that a primary which is alive after all never saw. The second is no use to a peer
  that is retransmitting, as it sends heartbeats a second apart, if at all. And either means speaking without a lease.

## The runs

Each pair has 5 associations of `tuned` peers, heartbeats every 75 ms and suspicion after 400 ms. Each of the first two sites has
three 8-core virtual machines for gateways; the peers and applications are in the third. The first site is cut off, and then
loses power. Takeovers are timed from just before the order to cut. A beacon showed that the cut itself came 170 to 410 ms
later in all runs but one, so every figure includes that much in which nothing had failed yet. Speeds vary between these machines and between runs.

On 28eef34, with all four mends, eight runs in a row. Each carried 120,151 messages, lost none and restarted nothing.

| etcd's cores | leader | takeovers: number, median, worst (ms) | worst stall (ms) | verdict |
| --- | --- | --- | --- | --- |
| 8 | lost | 300: 652, 716 | 510 | passed |
| 8 | lost | 300: 676, 798 | 584 | passed |
| 8 | lost | 300: 664, 713 | 511 | passed |
| 8 | second site | 300: 651, 755 | 502 | passed |
| 8 | third site | 300: 658, 740 | 524 | passed |
| 2 | lost | 152: 785, 856 | 604 | passed |
| 2 | lost | 141: 1,564, 1,741 | 737 | **failed** the 1 s limit; but this cut came 970 to 1,020 ms after its order |
| 2 | lost | 159: 916, 1,191 | 1,015 | **failed** the 1 s limit in 11 pairs |

Where fewer than 300 took over, the other pairs had their primary in the second site, and had to drop a standby instead.
The earlier round's etcd had two cores; we moved to eight after the failures below. [Later](etcd-on-two-cores.md), two were enough.

### On the way there

In order. Nothing was lost or restarted unless it says so.

| etcd's cores | what changed | leader | takeovers: median, worst (ms) | verdict |
| --- | --- | --- | --- | --- |
| 2 | nothing | lost | most after 10 s or more | **failed**: 1,508 restarts |
| 2 | the election timeout alone | lost | 1,727, 2,941 | **failed**: 514 restarts |
| 2 | and section 2 | lost | 1,666, 5,827 | **failed**: 629 restarts, 81 messages undelivered at the end |
| 2 | and section 3 | lost | 910, 1,090 | **failed** in 8 pairs |
| 8 | the same | lost | 669, 747 | passed |
| 8 | the same, with an election timeout of 250 ms | lost | 658, 824 | passed |
| 2 | and section 4 at 100 ms | lost | 770, 867 | passed |
| 8 | the same | lost | 716, 767 | **failed**: 46 changes of primary before the fault |
| 2 | the same | lost | 716, 860 | **failed**: 28 such changes |
| 2 | the same, suspicion after 200 ms | lost | 574, 715 | passed |
| 8 | the same, suspicion after 100 ms | lost | 639, 722 | passed |
| 2 | back to 400 ms, three runs | lost | worst about 1,040, 1,110 and 860, by the gateways' logs | **failed**, all three, on the drill's watch; two were also too slow |
| 2 | the same | second site | 966, 1,605 | **failed** |
| 2 | the same | third site | 1,104, 1,215 | **failed** |
| 2 | the same, with etcd's default timers | lost | 2,083, 2,281 | **failed** |
| 2 | short timers again; from here on, 10 ms between sites | lost | 1,169, 1,275 | **failed** |
| 8 | the same, three runs | lost | 855, 904; 766, 817; 882, 968 | passed, all three; the first had a split vote |
| 8 | the same | second site | 655, 721 | passed |
| 8 | the same | third site | 853, 959 | passed |
| 4 | the same, suspicion after 100 ms | lost | 725, 783 | **failed**: 115 restarts |

- The first three runs say little. All 300 applications were on one machine, which had no idle time, and all peers on another;
  the pairs were in trouble before the fault. From then on each had three machines. In the association with most of the 81
  messages, usrsctp was still sending the one that they waited behind to the dead address when the run ended.
- The changes of primary before the fault were right: the network had lost the path between one gateways' machine and one
  peers' machine, and the capture has nothing from the one to the other.
- The drill watched etcd through any member. If that was the lost one, it learnt of the takeovers seconds late and blamed the
  new primaries for speaking. Each machine now watches its own member.
- **Two cores seemed too few for etcd.** 600 gateways keep them a third to half busy at rest, and the swaps saturate them.
- **A fleet over sites should keep a long suspicion.** A site does not fail in one instant. In the last run, 23 doomed
  primaries lost their standbys more than 100 ms before they lost etcd. They dropped them, rightly, and then died with the only
  copy. No detector can help that: `suspect_after_ms` must exceed the time over which a site goes dark. The default
  timers were not tried, as 100 gateways on one machine cannot beat every 4 ms.
