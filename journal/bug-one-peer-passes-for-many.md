# One peer passed for many, and forced switchovers

Review: B22, X4. Status: mended.

**How it showed.** A peer put a made-up address first on each of 15 associations, by ASCONF, and ignored the primary's large probes. That made 28 switchovers in 20 s.

**Cause.** The self-test knew a peer by its first address, which is only the peer's word. A named switch with many real addresses also had a vote for each.

**Fix.** It goes by the address of the handshake. The addresses of one named peer are all probed, but share one vote, and one turn in a trial of loss.

A peer that answers only one machine cannot be told from a real cut, which must leave the pair unprotected. So only the operator can settle that: `self_test = false` leaves a named peer out.

**Test.** `Renumbering.PeerDoesNotBecomeAnotherToTheSelfTest`, `RogueSwitch.*`.

**Cost.** One new key. While the two machines run different versions, they may name a peer that has renumbered differently, and then do not compare it.
