# Renaming the nodes stopped the pair for good

**Found by** the outside test of the operator's tools (tools-9).

**How it showed.** After the second restart both stayed `joining`, until the arbiter was emptied.

**Cause.** A record with other names was another pair's, whatever its key and addresses.

**Fix.** It is ours if the key and both addresses are.

**Open.** A machine's side follows from the order of the names. The outside test of the verdict found that names which sort the other way still stop the pair, and that exchanging them ends the associations (verdicts-5). The side should come from the record's addresses, or the first restart should be refused while the mate serves.

**Cost.** None.

**Test.** `ArbiterTest.APairWhoseNodesAreRenamedKeepsItsRecord`.
