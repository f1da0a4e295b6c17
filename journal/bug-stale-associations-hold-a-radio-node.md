# A radio node that had failed over was held up by its former associations

Found by the outside test of [the barrier](reset-as-a-barrier.md) (pools-4), which had brought it. Status: mended.

**How it showed.** A node with two associations died, and set up anew from another address. Its core closed the former two. The proxy moved those, and the new one with them, and the core saw 1 of 60 UEs in a minute.

**Cause.** All associations with one global identifier counted as one node, and the barrier waited for the dead ones.

**Fix.** A Setup on a later association begins a node of its own. An association that joins belongs to the last Setup before it.

**Tests.** `RadioNodesTest.ALaterSetupLeavesTheFormerAssociationsBehind`.

**Cost.** None. A node that cannot be reached on one of its present associations still waits until that one ends, since old downlink could yet arrive by it.
