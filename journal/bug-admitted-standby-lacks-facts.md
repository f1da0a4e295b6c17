# A standby that is cut off as it is admitted takes over with too little

Found by a sweep of fresh seeds: `hitless-sim --class rejoin --shards --seed 2707092214`. Status: mended in 3.0.0. It has not been shown on the real programs.

**How it showed.** The link to a catching-up machine is cut 10 ms before its admission, and the primary is paused 5 ms after it. The new standby takes over, and the checker finds its copy behind what was revealed.

**Cause.** A standby was admitted by what output had been released, while the note of what was revealed followed the log's commit. Both now use the latter.

**Test.** With that one line, 8d79fdb8 plays the seed alike until the admission, does not make it, and passes. Later changes have redrawn the seed, so `sim.admits_a_standby_by_the_frontier_of_the_note` passed without the fix too. `AdmitNoStandbyThatLacksWhatWasCommittedWithoutOutput` scripts the history, and fails without it.
