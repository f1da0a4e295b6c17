# Renaming the nodes stopped the pair for good

**Found by** the outside test of the operator's tools (tools-9).

**How it showed.** After the second restart both stayed `joining`, until the arbiter was emptied.

**Cause.** A record with other names was another pair's, whatever its key and addresses.

**Fix.** It is ours if the key and both addresses are.

**Open.** Names that [sort the other way](bug-renamed-nodes-change-sides.md).

**Cost.** None.

**Test.** `ArbiterTest.APairWhoseNodesAreRenamedKeepsItsRecord`.
