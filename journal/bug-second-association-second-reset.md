# A node's second association brought a second Reset, out of order with the first

Found by the outside test of radio networks (radio-5). Status: mended.

**How it showed.** Alice attached between the two Resets. The second ended her connection, but her message was delivered, and Bob got the answer.

**Cause.** Each association had a Reset of its own, though a Reset ends the whole interface.

**Fix.** A node's associations go through the rounds of [the barrier](reset-as-a-barrier.md) together. Behind the proxy, all of them move if one does, and a joined one is replayed behind the Setup. An association that joins meanwhile waits until the Reset is over.

**Tests.** `test_a_node_with_two_associations_is_reset_as_one`, `test_an_association_joins_its_node_only_behind_the_reset`, `RandomSuccessions.*`.

**Cost.** Three more round trips for such a node. A UE that attaches on a further association in the last of them must try again.
