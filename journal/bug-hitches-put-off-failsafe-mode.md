# Hitches in the heartbeats put failsafe mode off

Found by the drill `arbiter-then-standby`, which failed once on crowded cores. Status: mended.

**How it showed.** The standby lost power 2.3 s after the arbiter, and traffic stopped for good. That run's logs were not examined. Two causes that fit it were found in the code, and each shows in a test.

**Cause.** After each hitch of 10 ms a node asks the arbiter anew, and leaves its last read behind. With a hitch every 250 ms no read ever timed out, so the arbiter never counted as lost.
And if the first unanswered request was a trial write, a read followed it, so the mode began after 2.25 s and not 2.

**Wrong guess.** A needless swap that stayed unsettled. No swap against the mate is sent before the arbiter has answered.

**Fix.** The arbiter is lost one timeout after the first such question, if nothing has been answered since. Failsafe mode counts from the first unanswered request.

**Tests.** `LateArbiter.ThatIsDeadLeadsToFailsafeModeInTwoSeconds*`, at ten phases. Before the fix, all ten failed with hitches and one without.

**Cost.** None is known.
