# A restarted node did not wait for a mate with longer timers

Review: found by attacking B51. Status: mended.

**How it showed.** The simulator's `timers` seed 587: the primary crashed, came back at once and made a cold start beside a sound standby. In 21 of 3,000 seeds a restarted node stopped with a false `side_taken`.

**Cause.** A node hears a new process of its mate only once it has given up the last, by its own timers. The new process went by its own file, and took that time for silence, or for proof of another machine.

**Fix.** It allows twice the timeout that the mate's heartbeats state, even those that do not answer it yet. A recording can thus delay a cold start, to two minutes at most, and do nothing else. A node that has just started also listens for 1.5 s at least.

**Test.** `Pair.RestartedPrimaryWaitsFor*` and `Pair.RestartedStandbyDoesNotTakeItsPredecessorForAnotherMachine`. The simulator now fails a `side_taken` under single faults.

**Cost.** A second machine with the same `node` stops 0.5 s later. With several faults at once a false `side_taken` is still possible: the node saves what it holds, and its unit starts it again.

**What failed.** Waiting for the mate's timeout only once left 2 of 4,000 seeds.
