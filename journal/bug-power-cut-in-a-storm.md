# A peer times out after a power cut in a storm

Found by a sweep of fresh seeds: `hitless-sim --class storms --seed 2707097556`. Status: open. No fix was tried, and it has not been shown on the real programs.

**How it showed.** The pair says that its link or standby is too slow for the load. The primary loses power, its successor is overloaded, and one of 18 peers gives up 2.4 s after the cut.

**Cause.** Not traced.

**Test.** The changes of 3.0.0 have redrawn that seed, and have mended nothing here. A search of some hundred seeds found no other timeout. It found seed 1611, in which a crash in a storm stalls a message for 3,040 ms, and a test pinned that. Since [the takeover was shortened](takeover-at-the-peak.md), the worst stall of 480 seeds is 1.3 s, and the test has gone. That does not show that the bug has. Whether the two have one cause is not known.

**A later search** (K65) ran 500 fresh seeds of `storms` on d26a6f83, from 8800000, and 50 more in a sweep of all classes. No peer timed out, and the worst stall was 1.3 s. So there is still nothing to trace.
