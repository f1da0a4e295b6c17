# A live primary was taken for restarted, on its dead predecessor's word

Review: none, found by the simulator's `timers` class. Status: mended.

**How it showed.** With `suspect_after_ms` at 9 s, the primary crashed and the arbiter was wiped twice. Each machine then founded a cluster, and one's dial restarted the other's association.

**Cause.** The mate's dead process still counted as alive, so its successor was not heard. Since the record named another incarnation than the one that was "alive", its primary was taken for dead.

**Fix.** Another incarnation shows that the record's primary is gone only if it has been heard since the reset was found.

**Test.** `Pair.PrimaryIsNotTakenForRestartedOnTheWordOfItsPredecessor`.

**Cost.** One heartbeat's wait.
