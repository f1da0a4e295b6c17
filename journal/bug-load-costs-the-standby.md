# Load alone cost the standby, and starved gateways lose associations

Review: B69 and B74. Found by an outside review; the slowed link, by a tester. Status: partly mended.

## Load on the link (mostly mended)

**How it showed.** A surge beyond what the link carries, or one message that took the link over 250 ms, made the primary drop its standby. A crash then restarted every association.

**Cause.** The log's progress was counted in whole batches. And 2 s of back-pressure cost the standby, whether the link had slowed down or the load had grown.

**Fix.**
- Time in which the link is the limit, and carries 32 KiB after 32 KiB, is not lateness. One commit may then take 550 ms in all.
- `replication::Shortfall` works out how long messages would wait if the load were only the highest that the link has carried with ease, or what the link owes by its measured capacity. While that is under 200 ms, back-pressure does not count against the standby, unless the peers' packets lie unread for 250 ms. That holds only while the link is the limit: no load excuses a standby that a free link outruns.
- `replication::LinkCapacity` keeps the best measure of either role, so a link has a record when a term begins. The link owes a quarter of that, or three quarters once the measure itself has fallen below those.
- While messages have waited for 250 ms, the link is measured each second. The log first pauses for the queue to drain, at most 20 ms. The padding goes in GSO batches of its own: mixed with the log, it made 70 Mbit/s look like 5.
- `Shortfall` counts what the link has carried, and not only the batches that are acknowledged whole. The standby's packets and one large batch had made a full link look dead for 250 ms (`surges` 121, and `Pressure.LinkThatIsBusy...`). A burst of those packets is now also limited in each period.
- Packets that the standby sends for the primary queue with the log. While messages wait for the link, they may take no more of that queue than the applications' requests may. One peer's window of 1 MB had held up a commit for 570 ms (`surges` 2208).

**Tests.** The class `surges`, which is timed; `Pair.LoadKeepsTheStandby...`, `Pair.LargeBatchThatMoves...`, `Pressure.LoadThatGrows...`, `Pressure.StandbyThatFellSick...`, `Pressure.LinkThatSlowedDown...`, `Pressure.LinkThatHalved...`, `Pressure.LoadThatIsThereFromTheStart...`, `TwoEnds.FullLinkIsSeenToHalve...`, `sim.lets_no_packets_crowd_out_the_log`; `test_drill_passes[large-messages-1]`.
In drills with a burst for 7 s and then a power cut, mostly inbound in one and both ways in the other, the standby was kept and no `tuned` or `carrier` peer lost an association.
In the rig's `slowed-link` a link of 200 Mbit/s falls to 70 in a quiet term. Messages then waited for 10.2 s, and now for 2.1 s. With the link left whole and a load beyond it from the start of the term, the standby was kept.

**Cost.** Messages wait for as long as the load lasts: 5.3 and 5.8 s in those drills. A link that slows down, but still carries all that it ever had to and three quarters of its best, counts as sound. One that is replaced by a slower one counts as slowed until the gateway restarts. So may one whose shaper flatters it by a third when it is idle: a load beyond it then costs the standby.

**An attempt that failed.** The standby reported each 32 KiB of a batch that it had. But behind a long queue one lost datagram holds up all that follows for 250 ms, so 15 of 600 seeds still dropped it. The transport counts what arrives beyond a hole too.

**What no rule can keep.** The peers hear nothing during one commit, and `carrier` peers abort after 730 ms. So a commit that takes longer costs either the standby or those associations.

**Still open.** A link that slowed down is taken for a load if it keeps three quarters of its rate (`Pressure.KnownBug...`), or if it had yet to be measured. A full link with a very short queue may give no new measure, and then owes only the quarter. A load that comes before any measure or calm is blamed on the link. The simulator measures no capacity, which is why a flood in `surges` starts late and meets one fault. To end every excuse before 3 s would bring back the old bug, which ends associations where this one delays messages.
The drill with a burst both ways, in which the peers alone nearly fill the link, dropped the standby in 5 of 19 later runs (`test_drill_passes[flood-1]`). That is not traced. The likely cause is that packets lay unread for 250 ms once, before the windows had closed. A rule that let them wait 400 ms now and then kept the standby in 5 of 5 floods, against 2 of 5. It was undone: it needed a test's limit raised, and `carrier` peers lost twice as many associations.
Under either rule, such peers abort 10 to 34 associations that open or close during a flood of 9 s for which the standby is kept, and sends wait for 8.5 s. They give up a handshake after about 365 ms. c223497 dropped the standby after 2 s and aborted none, so that is a cost of this fix.
Most bursts of the rig's `holding` still cost the standby for a while.
Two of 8,000 seeds of `surges` stall for just over 3 s towards a small window (`test_surges_*`). So does 3699. In it and 52246 the peer is closing, so each chunk waits for a commit again. In 52611 a peer that had stopped reading waited 0.9 s for a successor's next probe, and then 1 s for a lost chunk; perhaps because the 64 cleared chunks count as retransmissions there, and give no round trip to undo the back-off. The flood of 3979 costs the standby just after an association has failed. Neither that nor the stall of 1711 is traced. Each change shifts the dice, so those five now pass. Of the first 3,000, 1707 and 1859 fail, before the last fixes and after: each has a backlog for a window of 8 KB. Since then the dice have shifted again, and of the first 6,000 only 3978 fails, with a stall of 3.3 s that is not traced.

**Left to try.** No back-pressure acts for a mate that is catching up, so one that has failed cannot return while the load exceeds the link. It would have to be brief, because nothing shows yet that this mate is sound.

## Starved gateways (open)

**How it shows.** In `overload` both gateways and the arbiter share one core at the rated load, and the primary loses power. About 1,500 of 2,040 associations end at each fault.

**Cause.** It is mostly ours. The peers abort 0.6 s after the power cut, because nobody takes over:
1. Both loops go to real time, and fill the core. Their `streams`, `acceptor` and `arbiter` threads starve, and so does the arbiter, so the standby enters failsafe mode.
2. The primary blames the back-pressure on its standby, and drops it after 2 s.

With `realtime_priority = 0` and the second rule switched off there was a takeover, and 4 associations ended. With either alone, 1,455 and 1,507 did. That is one run each, on five cores. More cores would not help during the fault: the two gateways want about two at this load, and the scenario leaves them one.

**Attempts that failed.** In each, the loop gave up real time for 30 s, and a primary that had done so did not blame its standby.
- It did so when it was busy and a helper stood still. But helpers often crawl without standing still. The four faults cost 4,840 associations, against 5,717.
- It did so when `schedstat` showed that another real-time thread filled its core. They cost 236, 4, 1,617 and 1,354. The one fault in which both loops gave way at once cost 4. A loop that alone is in real time never waits, and starves the other.
- It did so when it was awake for three quarters of 0.2 s. They cost 6,686, against 5,947. A standby's loop takes only 30 to 40% of the core, so it keeps real time, and that is enough to starve the rest.

**Left to try.** A loop gives up real time when its helpers wait for the core most of the time, as `schedstat` shows that they do (5% running, 90% waiting). That needs measuring against busy neighbours, which real time is there for.

**The peer's part.** While one of our addresses is dead, usrsctp walks its whole send queue for each packet. And in the association that waited longest in `rated-holding`, 6.6 s, the starved peer took 0.2 s and more over most SACKs, while we answered within about 25 ms.

**Test.** `test_promises_are_kept[overload-1]`. It needs a starved machine, so it is not run.

Attacked: a standby that fell sick while the pair was quiet was excused for ever, and packets crowded out the log; both are mended. So was a link that fell to a tenth: in a drill messages waited 6.0 s, and now 2.2 s ([less](bug-slowed-link-chokes-peers.md) if the peers alone are too much for it). With no packet let through the standby under back-pressure, 1,000 seeds lost nothing. `surges` fails 14 of 130 seeds without the first fixes, and passed all but two of 8,000, then of 4,000 with a stricter check, and 1,200 with floods from the start and several faults.

**How it ended.** The guessing above was [replaced](taking-no-more.md), and [starvation](starved-or-overloaded.md) has its own rule. `flood`, and gateways that share one full core with their arbiter, have not been run since.

**On one core (K77).** After the work on the peak, `overload` with seed 1 passes. Through its four power cuts no association of 2,040 ended, and the worst wait was 745 ms. That is one run, and its test is no longer expected to fail.
`sim.known_bug_full_core` still fails, since it offers more than its processor carries. No design makes such a load wait less than it lasts.
