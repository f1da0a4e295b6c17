# A broken port was forgotten, and the pair said "protected"

Review: B61. Status: partly mended.

**How it showed.** When a peer reopened its only association, or the standby restarted, a port that was known to be broken passed for sound until it was convicted again. So did a primary that had given way for having no interface at all, if its successor was too busy to probe.

**Cause.** A peer's verdict went with its last association, and a new standby counted as sound as soon as any one small probe was answered.

**Fix.** A verdict, or the beginning of one, outlasts the association by 10 s. A new standby has the flaw `standby-some-peers` until every peer has answered a full-size probe or has failed both nodes, for at most 1 s. A primary that was cut off stays so as standby, until it is answered. The log's line at an admission no longer promises more.

**Test.** `StandbyWithBrokenPort.DoesNotPassForSoundByRestarting`, `PrimaryThatWasCutOffDoesNotPassForSoundByGivingWay` and `DoesNotPassForSoundWhenThePeerReopensItsAssociation`.

**Cost.** "Protected" comes a round of probes later, and stays away for up to 10 s after a missed peer has left for good.

Attacked: with churn, 14 of 500 `ports` seeds still said "protected", where 218 of 1,000 had. One cause is mended: a node that reached no peer at all forgot so with the last association (`ThatLosesEverythingStaysCutOffForAWhile*`).
In the harsher class `churn` that took the failures only from 55 to 49 of 800. We did not trace the rest.

**Still open.** None of the last five has had an attempt.

| the pair may say "protected" | expected to fail |
| --- | --- |
| behind a bad port, while associations last for under a second | `sim.keeps_its_verdict_on_a_port_amid_churn` |
| for seconds, while random loss misses the probes (W10) | `Covering.KnownBugPortThatLosesHalfIsReportedWithinTwoSeconds` |
| while a port loses under a quarter (W11) | `Covering.KnownBugPortThatLosesAFifthIsReported` |
| though one machine misses a peer beyond the first 1,024 (W14) | `ManyPeers.KnownBugOneBeyondTheFirst1024IsProbedToo` |
| though one machine misses a peer, while dozens of others are down (W15) | `Comparison.KnownBugPeersThatAreDownHideNoOtherThatOnlyTheMateReaches` |
| or miss the primary's loss, while the standby is held down (W17) | `Covering.KnownBugLossIsReportedWhileTheMateIsHeldDown` |
