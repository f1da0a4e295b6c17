# A follower ended the lineage of a live primary

Review: B54. Found by an outside review. Status: mended.

**How it showed.** After a long outage of the arbiter, a mate that was cut off from a serving primary ended all its associations. So did a standby that woke after it had been replaced.

**Cause.** A follower took a record that had not changed for 15 s for a dead primary. But a protected pair does not write the record, and nobody can during an outage. Only joining nodes knocked.

**Fix.** Every node knocks before it ends a lineage. The wait for the answer begins again after any outage, and the record is read ten times a second meanwhile, so that a short one is seen.
A follower whose knock is answered with another standby in the record steps aside, and stops as `side_taken`.

**Test.** `LongOutage.*` and `ReplacedStandby.ThatWakesChangesNothingAndStops`.

**Cost.** A cold start comes up to 1.5 s later after an outage of the arbiter. In the SPIN model only joining nodes knock, as before.
