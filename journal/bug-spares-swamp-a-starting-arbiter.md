# Spares kept etcd from starting

Found by a run of 300 pairs and six spares on separate machines. Status: mended.

**How it showed.** etcd answered nobody until the spares were stopped.

**Cause.** Each spare read all its pairs' records at once. The 1,800 handshakes all timed out, and began again.

**Fix.** A spare has at most eight reads under way, and eight more for pairs that it has lost sight of. It keeps no connections warm.

**Test.** `SpareSearch.AsksASilentArbiterLittleAndInTurnAndGoesOnReadingOneThatAnswers`. The run at full size was repeated with a build whose spares also read less often, and not with this one.

**Cost.** After an outage a spare of many pairs takes longer to see them all.
