# A peer times out after a power cut in a storm

Found by a sweep of fresh seeds: `hitless-sim --class storms --seed 2707097556`. Status: open. No fix was tried, and it has not been shown on the real programs.

**How it showed.** The pair says that its link or standby is too slow for the load. The primary loses power, its successor is overloaded, and one of 18 peers gives up 2.4 s after the cut.

**Cause.** Not traced.

**Test.** `sim.known_bug_power_cut_in_a_storm` is expected to fail.
