# Two machines that asked different arbiters said "protected", and could both become primary

Review: found by attacking B52. Status: partly mended.

**How it showed.** `arbiter.endpoints` was changed one machine at a time. By restarts, both nodes said "protected", and the second restart ended every association.
By `reload` or by a restart, a cut of 30 s meanwhile made two primaries, and the death of the machine that still asked the old arbiter stopped the traffic.

**Cause.** Each record that the mate told of made a node forget that its own store was empty. And a node took an empty store and a silent mate for a wiped arbiter and a dead mate, and began a lineage of its own.

**Fix** (`pair::ArbiterMove`).

- After a `reload` a node goes on asking the former arbiter, until its mate has been given the same new store or the former is lost. The pair then restores its record as for any reset.
- A node whose store lacks the record does not give its mate up if it has itself changed stores, or the mate has gone on saying that its own is sound.
- `state_dir` has a note of the arbiter. A node that starts with other endpoints, and finds another store there, does nothing until it hears its mate.

**Tests.** `AnotherArbiter.*`, `Arbiter.StaysResetWhileTheMateTellsOfWritesToAnotherStore`, and the last three of `tests/operations/test_restart_keys.py`.

**Cost.** The pair calls itself unprotected between the two reloads. A node that has been given another arbiter, and whose mate is really gone, waits for the operator to remove the note and restart it.
The heartbeat has a new field. A change of `arbiter.kind` has no test in the suite, and neither the simulator nor the model has two arbiters.

**What failed.** At first a dead mate's last heartbeat could pass for its word that its store was sound, so a pair with slow heartbeats never made its cold start after a wipe. The simulator found that.

**Still open.** A machine with an *empty disk* that is given another arbiter, and cannot hear its mate, begins a lineage: `*KnownBugOnAnEmptyDiskDuringACut*`. All that it sees is what a pair's first machine sees at its first start.
