# A spare waits without end for a side that is in use

Found by a sweep of fresh seeds: `hitless-sim --class spares --seed 2704227911`. Status: open. No fix was tried, and it has not been shown on the real programs.

**How it showed.** A spare takes an offer from a restored arbiter, logs `side_in_use`, and stays joining though the pair is whole again. `spares --shards --seed 2704180284` has the same end.

**Cause.** By the trace, it rightly takes no address, but never becomes an idle spare again.

**Test.** `sim.known_bug_spare_waits_for_a_side` is expected to fail.
