# A late refusal of an INIT ended the association that its repeat had opened

Review: new. Found by the check of the promises. Status: mended.

**How it showed.** As memory came free, one INIT was refused, and its repeat was accepted 12 ms later. The refusal's ABORT left 30 ms after the COOKIE ACK, and ended the new association, which had carried nothing.
It was seen once, on a host that was held up at times: `little-memory-one-takeover` of this check, `git show d15bcc54:docs/results/promises/bf8a1cc.md`.

**Cause.** Both INITs have the same tag, so the peer believes that ABORT. A refusal waits at the barrier for a round trip to the standby, and an INIT ACK does not, so the refusal could leave second.
It was dropped only if the association was already up by then. This was found by reading and shown by a test; that run's records were not traced.

**Fix.** An INIT ACK withdraws the waiting refusals with its ports and tag (`Barrier::OnSent`). A refusal that has passed the barrier leaves before it.

**Test.** `Stalls.RefusalOfAnInitDoesNotFollowTheAnswerToItsRepeat`. The run that showed it passes, though it failed only by chance.

**Cost.** Each INIT ACK looks through the packets at the barrier, which are at most 4,096 and usually none.

**Limit.** A refusal that has left can still be overtaken in the network. No endpoint can call that back. So a refusal [now binds the primary that made it](proxy.md#a-paused-standbys-late-refusal).

Attacked: a real pair got 96 refused INITs, each followed by a sound one with its tag. The ABORT came last 3 times, against 77 with c223497, and only when the two went to different machines.
