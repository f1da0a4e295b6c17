# A radio node that sent without reading was taken to ignore the Reset

Found by reading, when [the barrier](reset-as-a-barrier.md) was built. Status: mended.

**How it showed.** A node left the Reset and the probe behind it unread, and went on opening connections for 3 s. We served those. It then read the Reset, gave their identifiers to other subscribers, and read our answers.

**Cause.** A timer stood in for the probe's answer, because UERANSIM answers neither a Reset nor an empty Configuration Update, and never dials again. We had concluded that no design can tell such a node from a slow one.

**Fix.** We looked for a question that UERANSIM does answer. It rejects an update that lists TNL associations, and an entry of the list of those to *update* needs nothing but an address. With 0.0.0.0, and with neither a usage nor a weight, that changes nothing at any node.
So only an answer now makes a node count as deaf, and all that precedes the answer is void. A node that sends for 3 s without one is shut down, and begins again.

UERANSIM 3.4.0 was built and run for this. To the Reset it logged "Unhandled", to the empty update "APER encoding failed", and to the new one it sent an AMF Configuration Update Failure. Wireshark 4.0 decodes the probe.

| rejected | why |
| --- | --- |
| The peer's receive window | It shows at most that some thread has taken the bytes from the socket, and stacks round it. |
| A message that cannot be decoded | Every node must answer it, but with an Error Indication that does not say what it is about. |
| A release of a UE that does not exist | It goes on another stream, so it does not follow the Reset. |
| The new probe for a node's further associations too | Those nodes have shown no fault, so they keep the plainest message. |

**A second way to the same harm,** from the leads of 3.1.0. An association that was ending no longer counted in its node's barrier, though the node might yet read its Reset, or old downlink, from that socket. The node's other associations now end with it. That does not hold if the node has ended it, and owes no acknowledgement on it.

**Cost.** An eNB that answers neither a Reset nor an update, or a node that reads nothing for 6 s while it sends, loses its association at a succession. UERANSIM's first UE no longer waits 3 s.

**Tests.** `ResetTest.NodeThatSendsForLong*`, `*AnAssociationThatFailsWith*`, `RandomSuccessions.*`, whose node now also stops reading for up to 12 s, `test_a_node_that_sends_on_without_reading_the_reset_is_not_served` and `test_an_association_that_ends_with_the_reset_open_ends_its_nodes_other`.

**Behind the proxy** an association also left the barrier when it ended for another reason than its Reset, as at the limit of its moves. It now takes the node's others with it there too: `RadioSuccessions.*`.
