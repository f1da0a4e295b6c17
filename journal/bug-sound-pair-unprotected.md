# A sound pair is unprotected while its only peer keeps reconnecting

Found by a sweep of fresh seeds: `hitless-sim --class unasked --shards --seed 2707081292`. Status: open. No fix was tried, and it has not been shown on the real programs.

**How it showed.** With no fault, the only peer's association ends about once a second. From 2.7 s until the run fails at 8.3 s, the primary "has not lately shown that it reaches every peer".

**Cause.** Not traced.

**Test.** `sim.known_bug_sound_pair_unprotected` is expected to fail.
