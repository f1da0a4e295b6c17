# The loss of a site stalled pairs on overloaded hosts

**Found by** two runs of 300 pairs, with 2,000 associations each, on about 250 virtual machines.

**How it showed.** In the second, 44 pairs stalled for over 1.5 s, up to 5.6 s. One pair's associations restarted. No message of 52 million was lost or repeated. `drain` refused 92 times, mostly for a lost arbiter.

**Cause.** In 41 of the 44, the host had taken at least 46% of a machine's time away for five seconds. In the first run, the pair that restarted had dropped its standby on such a host 6 s before the outage.

**What was tried.** The second run had all of these, and the stalls remained.

| change | now |
| --- | --- |
| A read that finds every member of etcd busy waits for one. It had failed at once, so the arbiter counted as lost. | Kept, with its test in `tests/arbiter/etcd_test.cc`. |
| A node leaves the arbiter alone in a stall that its network is known for. | Left out. It halved one member's load, but delays the question on which a takeover rests. |
| Routine writes go to a second member after 100 ms, not 10. | Left out. The load stayed. |
| Each pair polls at a slightly different rate. | Left out. It was never measured alone. |

**On one machine,** 24 pairs ran on three cores, and 12 lost their primary at once (`hitless-drill --fleet 24`). No run lost a message or restarted an association.

| run | worst takeover | worst stall |
| --- | --- | --- |
| as it is | 456 ms | 516 ms |
| beside eight busy programs on each core | 470 ms | 529 ms |
| the same, bearing a late standby for 1.5 s | 490 ms | 487 ms |

So busy neighbours do not starve a gateway as a hypervisor does, and more patience with the standby gained nothing that this could show. It would stall a carrier's peers for longer than they bear.
The first run failed the drill, since two spared pairs changed their primary. So did four in a repeat, each by a hitless switchover for being `starved`, on a machine that was compiling.

**Still open.** A machine that gets half of its time is a second fault, and nothing here makes up for it. `Pair.KnownBugThatHasJustDroppedAStarvedStandby*` shows the restart. The stalls have no test.

**Why the restart stays (K53).** Once the primary has dropped its standby, it acknowledges messages that only its own machine has. If that machine is lost, the standby could go on only by losing them, so it must not.
More patience only moves the window: whatever the primary bears, a longer pause is followed by the same gap, and the peers' timers bound what it may bear. Only a third copy would close it. We built nothing more.
The window ends when the standby has caught up, 10 to 50 ms after [a short pause](rejoining.md#what-the-digest-costs). One cause of needless drops [is gone](bug-burst-costs-a-starved-standby.md).
