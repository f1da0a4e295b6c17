# A standby that is cut off as it is admitted takes over with too little

Found by a sweep of fresh seeds: `hitless-sim --class rejoin --shards --seed 2707092214`. Status: open. No fix was tried, and it has not been shown on the real programs.

**How it showed.** The link to a catching-up machine is cut 10 ms before its admission, and the primary is paused 5 ms after it. The new standby takes over, and the checker finds its copy behind what was revealed.

**Cause.** Not traced. It looks like `stops` 2703032640 among [the leads](testing-passes.md#leads), in which every message still came.

**Test.** `sim.known_bug_admitted_standby_lacks_facts` is expected to fail.
