# A lone primary withholds its messages without end

Found by a sweep of fresh seeds: `hitless-sim --class bare --seed 2704242039`. Status: open. No fix was tried, and it has not been shown on the real programs.

**How it showed.** The mate is lost, and the arbiter is restored while the primary is held up and cut off. The primary logs `arbiter_was_reset` and `messages_withheld`, and still refuses INITs as full 400 s later.

**Cause.** By reading, only the mate or the arbiter can lift the withholding, and a restored record does not confirm this primary.

**Test.** `sim.known_bug_lone_primary_withholds` is expected to fail.
