# A pair whose timers differed stopped all traffic

Review: B51. Found by an outside review. Status: mended.

**How it showed.** A primary with `suspect_after_ms = 400` beside a standby with 20 let nothing out, and said "protected". Every change of that key passes through this state.

**Cause.** The primary wanted an eighth of its own timer left on a lease, and the standby granted only its own. Nothing counted a useless lease as a trouble.

**Fix.** Heartbeats carry `pair::Settings`, and both nodes go by the longer of each timer: for leases, suspicion, the witnesses' handicaps and knocks. A mate of an earlier version is granted the lease that it grants.
Whatever the reason, a standby whose leases have been of no use for 420 ms is dropped.

**Test.** `ChangeOfTimers.KeepsTrafficAndTheStandbyAtEachStep` and `Pair.StandbyWhoseLeasesAreNeverOfUseIsDropped`. The simulator's `timers` class draws each machine's timers separately in many runs.

**Cost.** 25 bytes at the end of a heartbeat. A shorter timer takes effect only once both machines have it. An earlier version with a much shorter timer is not kept as this one's standby.

**What failed.** Granting the longer of the two *leases* in both directions would never let a lease shrink again, so the configured value travels instead.

Attacked: the simulator found [two more faults](bug-restarted-node-with-shorter-timers.md), now mended. With real processes, `tests/operations/test_restart_keys.py` changes every timer and most other keys there and back, under load.
