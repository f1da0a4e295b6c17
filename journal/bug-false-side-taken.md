# A restarted standby that cannot hear a slower primary takes itself for a second machine

Review: found by attacking [the knock's change](bug-second-machine-keeps-running.md). Status: partly mended.

**How it showed.** The primary has `suspect_after_ms = 5000` and the standby the default. The standby loses power, and comes back at once with the arbiter in reach but not its mate. It stops with `side_taken` after 4 s.
The record and the traffic are untouched, and its unit starts it again. Only the alarm is wrong, and the runbook's answer to it is `hitless clean`.

**Cause.** The primary answers the knock and still names the dead process, since by its own timers it is too early to drop that. The new process waits for the drop by the timers that [the mate's heartbeats state](bug-restarted-node-with-shorter-timers.md), and has heard none.

**Fix.** A primary that finds a knock drops a standby that has been silent for as long as that standby's own timers say, and that is its answer.

**Test.** `Pair.RestartedStandbyThatCannotHearASlowerPrimaryIsNotTakenForASecondMachine`.

**Cost.** A paused standby is dropped before the primary's own timeout, if a second machine knocks meanwhile.

**What failed.** At first the primary admitted the silent standby again at once, by its own timers.

**Still open.** `Pair.KnownBugStandbyThatRestartsWithShorterTimers*`. A restart that also shortens the standby's timers, or one from c223497, can still raise the false alarm: the primary knows only the predecessor's timers.
