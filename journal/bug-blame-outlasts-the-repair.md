# A mended port stayed blamed for one more hold-down

**Found by** the simulator (K24): `--class verdicts --seed 5300007343` at a88c4fc7. The pair still blamed a lossy port 5 s after its repair.

**Cause.** In the standby's first trial after the repair, one peer had forgotten its association and rejected the probes. Those passed for lost, and ended the trial after 100 ms. The hold-down excuses such losses when a path fails, but it learnt of that from the counter of failed paths, and the rejection did not raise that counter.

**Fix.** An ABORT that the standby relays counts as well.

**Test.** `sim.ends_the_blame_soon_after_the_repair` has that seed. Other changes have redrawn it, so it no longer has this history. The fix was made from the old trace, and no test fails without it.
