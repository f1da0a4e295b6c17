# Packaging, and fitting the tests on two cores

**Decision.** Each folder is compiled as one unit, so that the build and the tests fit a quarter of an hour on two cores. The service runs
as its own user, with only the capabilities that it needs. The deployment guide and the alert rules are run by tests, so that they stay
true.

## The build's time

**Problem.** `make test` must pass on a two-core machine in a quarter of an hour, build included. The small drills run in
real time, and on two cores one after another: 245 s that no tuning shortens. The build already took 614 s of processor
time before the simulator, the engine's tests and the operator's commands had arrived. Files are small by design, so nearly
all of that went on reading and instantiating the same headers again: 2.6 s for a file of the engine.

| processor seconds, no ccache | each file alone | each folder as one |
| --- | --- | --- |
| `src/sctp`, 40 files | 104 | 14 |
| `src/node`, 13 files | 43 | 9 |
| `tests/mailbox`, 8 files | 40 | 10 |
| everything | 614 | about 260, for a tree that had grown by the simulator and the engine's tests |

**Chosen: each folder is one translation unit, always.** Two files of a folder may then not define the same name. That cost four
renames. The layers are still separate targets, so the rule about who may include whom still holds.

- *Only on small machines* would keep a one-file rebuild at 3 s instead of 14 s. But a clash of names would then break the build
  only where nobody develops.
- *All of `src/host` as one* did not compile as it stood, and one edit would have rebuilt all of it.
- *Precompiled headers* were not measured across the tree. The engine's tests had one, which took 9 s to make; those tests
  now take 13 s in all.

The price is that a missing `#include` can hide behind a neighbour's, and that clang-tidy's path-sensitive analyser, which reads
only a unit's main file, sees nothing. It is switched off instead of left looking as if it ran. `-DCMAKE_UNITY_BUILD=OFF` gives both back.

From a clean clone with an empty ccache, on two cores that other work was also using, `make test` took 12 min 20 s: 263 s to
build, 55 s to build the fuzzers with clang, and 421 s for 78 tests. Later, with 87 tests and the two cores more heavily shared,
it took 17 min 57 s (340, 134 and 601 s; 1,020 s of processor time). Both runs passed. It has not been timed on two idle cores.

Two more savings were tried and left:

- *Two drills at a time on two cores* takes them from 328 s to 166 s. One of the 33 then saw a takeover that no fault
  explained. A suite that fails now and then is worse than a slow one.
- *The fuzzers at `-O0`* build faster (the engine in 16 s instead of 41), but would try fewer inputs in their few seconds.

**Later: compile while the drills wait.** With 88 tests it took 16 min 53 s: 302 s to build, 149 s to build the fuzzers, 258 s for
the other tests and 298 s for the drills, during which both cores were mostly idle. No one file stood out; the dearest took 43 s.
So a small machine now builds only the programs first, and compiles the tests and the fuzzers at idle priority while the drills
play. That gave 13 min 18 s. Three more suites that mostly wait joined the drills, which gave **12 min 40 s**, with no test or
compiler option changed; with 93 tests it was 12 min 52 s. A large machine gains little from it, and builds everything first as before.

The first of those two runs failed, though not in the gaps: handing an IPv6 address back lost one packet, as it then did in 10 of
200 tries. Linux adds a new IPv6 address's local route from a worker thread, and we announced the address before that had run.
The gateway now waits for the route, and lost none in 200.

## The unit's privileges

`systemd-analyze security` says what a unit forbids, and not whether the program still works, least of all one that
warns and carries on when it lacks its fence. So `tests/fresh/` boots the real unit under a real systemd, and takes away one
capability at a time.

| without | the gateway lacks |
| --- | --- |
| `CAP_NET_ADMIN`, `CAP_NET_RAW` | any role |
| `CAP_BPF` | its fence |
| `CAP_SYS_NICE` | real-time priority |
| `CAP_IPC_LOCK` | its code locked in memory |

We expected the fence to need `CAP_PERFMON` too, for the verifier. It does not, [once it is written for that](bug-fence-refused-by-debians-kernel.md). `LimitRTPRIO` and
`LimitMEMLOCK` could replace the last two with something narrower, but a container often may not raise its limits, and ours
could not, so that would have shipped untested. The exposure scores are 2.4 for the gateway and 1.4 for the arbiter.

An upgrade of the package restarts nothing. Debian's default would let unattended upgrades restart both machines in the same minute.

## What following the documents found

The same check types the commands of the deployment guide and the runbook into five machines. A pair was protected 24 s
after the first command.

**After etcd was restored from a snapshot, the pair stayed unprotected**, for the two minutes that we waited. The unit tests
restored etcd, and tested its users, but never both at once. etcd's token names an index in its log. A restored cluster's log starts
again, and instead of refusing an old token it waits to reach that index, so the client never got the 401 on which it
logs in again. It now also logs in when no member has answered for 4 s. Doing so at every timeout would be simpler, but each login costs etcd a
bcrypt, and a whole fleet would ask for one in the middle of an election.

All of `tests/fresh` passed again on 8ef3c33, 53fcca5 and a32efc6. Trying the other documents' commands by hand found one fault: the
`status` command that `hitless-drill --hold` prints ran outside the machine's networks, and so reached neither the mate nor the arbiter.

## Alert rules that cannot rot

A rule that names a metric which no longer exists is silent, and so are its unit tests if their series are written by hand.
Ours start a real pair and take its scrape as the healthy state. Each test changes a few of those series, and promtool must then
see that alert fire and no other. Every query of the dashboard must find something in the same scrape. Debian has no Grafana, so
the dashboard's queries, the labels in its legends and its grid are tested, and its looks are not.

In a real drill under Debian's Prometheus (`tests/monitoring/watch_alerts.py`), eight of the nineteen alerts fired:

| trouble | alert | fired after | ended after the mend |
| --- | --- | --- | --- |
| the primary loses power | `HitlessTakeover` | 3 s | |
| | `HitlessNodeDown` | 41 s | 5 s |
| | `HitlessUnprotected` | 66 s | 5 s |
| the link is cut | `HitlessMateNetworkDown` | 36 s | 6 s |
| the arbiter is killed | `HitlessArbiterUnreachable` | 36 s | 6 s |
| the application is killed | `HitlessApplicationDetached` | 35 s | 6 s |
| | `HitlessApplicationBehind` | 105 s | 6 s |
| plain steering, and peers of unknown timers | `HitlessExposedAssociations` | 311 s | |

The script's first list of what should fire forgot the last. The rule was right.

At the end of that drill, the same Prometheus is asked each of the dashboard's 31 queries. It accepted all, and each had numbers to draw.

## Tests side by side

Nine suites took the whole machine and ran their cases one by one, so `make test` took 19 minutes on 32 cores. Each pytest file is now a test of its own, in a namespace of its own, and all real-time tests share one phase.
With more tests than before, a fresh clone took 11 minutes on 16 cores: 3 to build, 6 in real time, and under 2 for the simulator, the models, the fuzzers and the linters.
`NoPacketIsLostToABriefLapse*` still measures its lapse on the real clock, so a stall of 90 ms fails it.
