# A broken port was forgotten, and the pair said "protected"

Review: B61. Status: partly mended.

**How it showed.** The pair said "protected" behind a broken port: after a restart or a rejoin, amid churn (27 of 400 `churn` seeds), for seconds while random loss missed the probes (W10),
for good if the loss was under a quarter (W11), and when the missed peer was beyond the first 1,024 (W14) or dozens of others were down (W15). A primary's loss went unseen while the standby was held down (W17).

| cause | fix |
| --- | --- |
| A new standby was sound once any small probe was answered. | It has a flaw until every peer has answered a full-size probe or failed both nodes, for at most 1 s. |
| A peer that had lost its association failed both nodes, which undid a verdict. | Only an answer ends a verdict, or 10 s of shared silence. |
| Each new association replaced the peer's addresses with those that it had tested. | Addresses are remembered for 10 s, and probed as soon as an association has tested them. |
| Without an association nothing was probed. | Such a peer gets stateless probes for 10 s. They count against a node only if its mate says that it is answered, for the mate may never have known that peer. A doubt about size that they cannot settle is reported after 1 s. |
| That doubt lapsed while the standby was held down, and an address that only the probes had tested was not compared. | The doubt lasts until a full-size answer. Any address that has answered is compared, on the mate's word. |
| One peer meant one probe a second (W10). | Each node sends ten more, spread over the peers. |
| Each trial of loss began from nothing (W11, W17). | `LossTally` keeps a score. Its verdict is reported, and has a held-down standby lent its address, but moves no role. |
| The table of peers was cut off (W14). | It is walked 1,024 at a step. |
| The Bloom filter gave false matches (W15). | Heartbeats also carry an exact list, of 64 entries at a time. |

**Test.** `sim.keeps_its_*`, `sim.compares_a_way*`, `RouteHealth.*`, `StandbyWithBrokenPort.*`, `Covering.*`, `Comparison.*`, `ManyPeers.*`.

| in the simulator, 300 seeds each | before | after |
| --- | --- | --- |
| a port loses 50%: reported within 2 s | 276 | 299 |
| 20%: within 10 s | 53 | 300 |
| 10%: within 30 s | 3 | 300 |
| both lose 0, 2 or 8% each way, for 5 hours: alarms | 0 | 0 |
| both lose 20% each way: alarms in the two logs, and needless switchovers | 56 and 4 | 8 and 1 |

**Cost.** Ten more full-size probes a second from each node. A peer that has left gets a SHUTDOWN ACK from port 9 each second, for 10 s. "Protected" stays away for up to 10 s after a missed peer has left or died.
A heartbeat is up to 334 bytes longer. With *n* times 1,024 peers every verdict takes *n* times as long. A mate of an older version gives neither the list nor its word for a peer that has left, and does not report light loss.

**Failed attempt.** The extra probes first raised the needless switchovers under shared loss from 4 to 10: an answer between two rounds did not reset their count. It does now, and a mate that has lately lost probes too must show 56 answers before loss is blamed on one machine.

**Still open.** About one `churn` seed in 10,000 fails, such as 9554, for the first of these reasons.
- Only an established association echoes a full-size probe. A port that begins to drop large packets is not found while there is none: `StandbyWithBrokenPort.KnownBugThatBreaksWhileNoAssociationIsEstablishedIsReported`.
- With adoption, the verdict on such a port was seen to lapse just after a trial, in which the only association lived for 70 ms: `test_churn_keeps_the_verdict_after_a_trial` (seed 2541). No fix was tried.
- An address that has never answered a machine is not known to be one that should work.
- While 500 of 1,000 peers were down, another that only one machine missed was reported after 12 s. With 100 of 150 it took 0.8 s.
- Loss takes time to measure, and under about 5% is not reported.

Attacked: twelve `churn` seeds of about 17,000 failed. Seven were traced, which gave the fifth row above, and one still fails. 10,000 new seeds of `ports` passed, and 1,000 of `single` and `noisy` raised no more alarms than before.
Without that row's fixes seeds 4513 and 4554 fail, and 597 no longer does. Seed 2541 fails with them too.
