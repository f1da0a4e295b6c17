# One peer passed for many, and forced switchovers

Review: B22, X4. Found by an outside review. Status: mended.

**How it showed.** A peer put a made-up address first on each of 15 associations, by ASCONF, and ignored the primary's large probes. That made 28 switchovers in 20 s. One of only two peers could also force one, by losing most of the primary's probes.

**Cause.** The self-test knew a peer by its first address, which is only the peer's word. A named switch with many real addresses had a vote for each. A trial of loss did not ask who had lost the probes.

**Fix.** It goes by the address of the handshake. The addresses of one named peer are all probed, but share one vote, and one turn in a trial of loss. Loss moves the role only if other peers than the worst have lost probes too, or there are no others.

**Test.** `Renumbering.PeerDoesNotBecomeAnotherToTheSelfTest`, `RogueSwitch.*`.

**Cost.** One of two honest peers, whose way to the primary alone loses packets, no longer moves the role, just as one of many never did. While the two machines run different versions, they may name a peer that has renumbered differently, and then do not compare it.

**A peer that answers only one machine keeps the pair unprotected (X4), and that verdict is true.** If that machine were lost, the peer would be too. A real cut gives the same packets, and must be reported.
The peer cannot hold up maintenance for good: `--force` overrides the verdict, and 10 s after `hitless block` the pair is protected (`RogueSwitch.KeepsThePairUnprotectedOnlyUntilItIsBlocked`).
A key that left a named peer out of the self-test was taken out again, because it let the pair say "protected" when it was not.

**Still open.** With adoption, one peer can force a hitless switchover, once in ten minutes for each machine: `RogueSwitch.KnownBugForcesNoSwitchoverWithAdoption`.
No rule for the role can mend that. A peer that ignores the primary, and an honest one to which the primary has lost its way, give both machines the same packets at the same times.
The rule must therefore move the role for both or for neither, and for neither was [built and run](hold-down.md#the-other-order): the honest peer waited 15 s, where it now waits 2. So we keep it.
Left to try is a standby that adopts the primary's address. The same peer could then move that address in place of the role, which would cost the others no less.

Attacked: an application could [do the same](bug-one-application-moves-the-role.md). The outside check's `block` passed. The rule for two peers was only read, and kept: a verdict of loss also makes a standby ignore the honest one.

**How it ended.** The pause now doubles without a cap and is never forgiven ([one verdict](one-verdict.md)). The first switchover is a limit, since an honest peer gives the same packets.
