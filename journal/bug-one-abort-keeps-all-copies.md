# One peer's abort kept the whole pool's copies for 72 hours

Found by the review of the design: A3.

**How it showed.** With a backend that closes checks, a peer that aborted every 3 s kept 2,861 of a sound peer's 3,000 messages. Now it keeps none.

**Cause.** All copies were one run, which could only be released or kept as a whole.

**Fix.** The gateway [spares a lost leg's copies](proxy-copies-by-leg.md) as it releases the ring.

**Test.** `Copying.AbortKeepsOnlyTheCopiesOfItsOwnLeg`, `Retaining.OnlyTheHeldCopiesOutlastTheirRing`.

**Cost.** While any hold exists, the gateway's loop reads each block once more as it releases it. An export gathers the whole ring in its temporary file.
