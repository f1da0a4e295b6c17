# A radio node that was 3 s late had its void messages delivered

Found by the outside test of radio networks (radio-3). Status: mended.

**How it showed.** The node's link was down for 3.5 s, or it read nothing for that long. It counted as ignoring the Reset, so Alice's first message was delivered. It then acknowledged, and Bob got her answer.

**Cause.** The 3 s ran while the Reset had not reached the node, and the openings that had waited then passed.

**Fix.** The 3 s count from the Reset's SACK, and what has come by their end is void. The node is then probed, and counts as deaf only on its answer, or 3 s after it has spoken again. An acknowledgement that comes even later ends the association. See [the barrier](reset-as-a-barrier.md), also for what no design can tell.

**Tests.** `ResetTest.TimeCountsOnly*`, `*ANodeThatIsPaused*`, `*ANodeThatAnswersNothing*`, `*AnAcknowledgementThatEnds*`, `test_a_node_that_ignores_the_reset_*`.

**Cost.** At a node that ignores the Reset, a UE that begins within 3 s must try again, and the first one after that waits up to 3 s.
