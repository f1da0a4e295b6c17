# A broken port was forgotten, and the pair said "protected"

Review: B61. Status: partly mended.

**How it showed.** When a peer reopened its only association, or the standby restarted, a port that was known to be broken passed for sound until it was convicted again. So did a primary that had given way for having no interface at all, if its successor was too busy to probe.

**Cause.** A peer's verdict went with its last association, and a new standby counted as sound as soon as any one small probe was answered.

**Fix.** A verdict, or the beginning of one, outlasts the association by 10 s. A new standby has the flaw `standby-some-peers` until every peer has answered a full-size probe or has failed both nodes, for at most 1 s. A primary that was cut off stays so as standby, until it is answered. The log's line at an admission no longer promises more.

**Test.** `StandbyWithBrokenPort.DoesNotPassForSoundByRestarting`, `PrimaryThatWasCutOffDoesNotPassForSoundByGivingWay` and `DoesNotPassForSoundWhenThePeerReopensItsAssociation`.

**Cost.** "Protected" comes a round of probes later, and stays away for up to 10 s after a missed peer has left for good.

**Still open, and not attempted.** A port that loses under a quarter of its packets is never reported: `Covering.KnownBugPortThatLosesAFifthIsReported`. The other limits of detection in
[the known issues](../docs/known-issues.md#half-dead-machines-and-protection) have no test: random loss that misses the probes, peers beyond the first 1,024, collisions in the set of failing peers, and a standby that is held down.
