# The drill counted each association's sends under another's number

Found by the outside reading of the drill.

**How it showed.** With workers, skew and closes, the judge reported unplayed sends that had been played, and could have missed real ones.

**Cause.** `outbound_by_association` was written in the order of the associations' ranks by traffic, and read by their numbers.

**Fix.** It is written by number. **Test.** `test_the_manifest_counts_each_associations_sends_under_its_own_number`. **Cost.** None.
