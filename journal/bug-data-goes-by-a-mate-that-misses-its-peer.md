# DATA went by a mate that missed its peer, and the association ended

Found by a sweep of fresh seeds: `hitless-sim --class verdicts --shards --seed 9902737`, with shadowing. It has not been shown on the real programs.

**How it showed.** One machine lost its way to one peer, and gave way to its mate. That peer's association timed out 2 s later, though the new primary reached it and all its heartbeats were answered.

**Cause.** DATA keeps the source address of the handshake, which was now the standby's. A single packet from that address leaves by the standby, unless that fails `peers` or `loss`. It only failed `some-peers`, so the DATA was lost.
The shards hand over their packets in lists, and a list leaves from the primary if that reaches all peers. The heartbeats went that way, and kept vouching for the path, so DATA never left it.

**Fix.** `Egress::IsMateCutOff` also holds if the mate fails `some-peers` and the primary reaches them all. With adoption, the DATA then leaves from the primary.

**Cost.** While the standby has that flaw, the primary sends more packets itself.

**Left.** A path's heartbeats and its DATA can still leave by different machines, so a fault of the standby that its self-test has not yet found can be hidden in this way. The self-test takes up to 1.6 s.

**Test.** `sim.sends_no_data_by_a_mate_that_misses_its_peer`.
