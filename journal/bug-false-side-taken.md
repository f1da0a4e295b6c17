# A restarted standby that cannot hear a slower primary takes itself for a second machine

Review: found by attacking [the knock's change](bug-second-machine-keeps-running.md). Status: mended.

**How it showed.** The primary has `suspect_after_ms = 5000` and the standby the default. The standby loses power, and comes back at once with the arbiter in reach but not its mate. It stops with `side_taken` after 4 s.
The record and the traffic are untouched, and its unit starts it again. Only the alarm is wrong, and the runbook's answer to it is `hitless clean`.

**Cause.** The primary answers the knock and still names the dead process, since by its own timers it is too early to drop that. The new process waits for the drop by the timers that [the mate's heartbeats state](bug-restarted-node-with-shorter-timers.md), and has heard none.

**Fix.** A primary that finds a knock drops a standby that has been silent for three heartbeats and at least 1 s, whatever its timeout, and that is its answer. No setting makes that longer than 3 s.
So a node stops only for the answer to a knock that still stood when it had been running for 3 s.

**Tests.** `Pair.*IsNotTakenForASecondMachine`.

**Cost.** A paused standby is dropped before the primary's own timeout, if a second machine knocks meanwhile. A real second machine may take a second longer to stop.

**What failed.** At first the primary admitted the silent standby again at once, by its own timers. Then it went by the predecessor's timers, which a restart may have shortened.
Ignoring every answer of the first 3 s kept a real second machine running for too long.

**Limit.** A primary of c223497 still goes by its own timeout.

Attacked: by reading, and with a real second machine on either side under load (`impostor`). It stopped each time, and nothing was lost.
