# One peer passed for many, and forced switchovers

Review: B22, X4. Status: partly mended.

**How it showed.** A peer put a made-up address first on each of 15 associations, by ASCONF, and ignored the primary's large probes. That made 28 switchovers in 20 s.

**Cause.** The self-test knew a peer by its first address, which is only the peer's word. A named switch with many real addresses also had a vote for each.

**Fix.** It goes by the address of the handshake. The addresses of one named peer are all probed, but share one vote, and one turn in a trial of loss.

**Test.** `Renumbering.PeerDoesNotBecomeAnotherToTheSelfTest`, `RogueSwitch.*`.

**Cost.** While the two machines run different versions, they may name a peer that has renumbered differently, and then do not compare it.

**Still open.** A peer that answers only one machine keeps the pair unprotected (X4), because a real cut looks the same: `RogueSwitch.KnownBugDoesNotKeepThePairUnprotected`.
A key that left a named peer out of the self-test was taken out again. It mended nothing by default, and let the pair say "protected" of a peer that one machine could not reach.

Attacked: an application could [do the same](bug-one-application-moves-the-role.md).
