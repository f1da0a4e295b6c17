# The rig's longer drain let late messages and notices pass

Review: new, found by checking a replaced check. Status: mended.

**How it showed.** In the kept records of a `put-back` run, a message or a `Down` for the application was moved to 20 s after the drain. The run still passed.

**Cause.** `put-back` and `put-back-twins` waited for 35 s of quiet instead of 4, for the next heartbeat of idle `quick` peers. A double failure excuses stalls, so everything else had that long too.

**Fix.** They drain in 4 s again, and then linger for 35. Meanwhile a `quick` peer may learn of a lost association, and peers may dial again. Anything else is `came_after_the_drain` or `down_seen_late_by_peer`, and never excused.

**Test.** The same moved records now fail, as does a late `Down` at a `tuned` peer. One at a `quick` peer passes. This was done by hand, with `--again`.

**Cost.** None.
