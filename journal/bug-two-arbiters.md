# Two machines that asked different arbiters said "protected", and could both become primary

Review: found by attacking B52. Status: mended.

**How it showed.** `arbiter.endpoints` was changed one machine at a time. By restarts, both nodes said "protected", and the second restart ended every association.
By `reload` or by a restart, a cut of 30 s meanwhile made two primaries, and the death of the machine that still asked the old arbiter stopped the traffic.

**Cause.** Each record that the mate told of made a node forget that its own store was empty. And a node took an empty store and a silent mate for a wiped arbiter and a dead mate, and began a lineage of its own.

**Fix** (`pair::ArbiterMove`).

- After a `reload` a node goes on asking the former arbiter, until its mate has been given the same new store or the former is lost. The pair then restores its record as for any reset.
- A node whose store lacks the record does not give its mate up if it has itself changed stores, or the mate has gone on saying that its own is sound.
- `state_dir` has a note of the arbiter. A node that is given other endpoints before it has seen the record, and finds another store there, does nothing until its mate has told it of the record, or has read that same store.
- A machine with no note and no record waits likewise. All that it sees is what a pair's first machine sees at its first start, so that waits too.

**Tests.** `AnotherArbiter.*`, `Arbiter.StaysResetWhileTheMateTellsOfWritesToAnotherStore`, and the last three of `tests/operations/test_restart_keys.py`.

**Cost.** The pair calls itself unprotected between the two reloads. A node with another arbiter or an empty disk, whose mate is really gone or has never been there, waits for the operator to create `state_dir/begin-alone` and restart it.
Two that restart with different arbiters may serve nothing until their files agree.
The heartbeat has a new field. A change of `arbiter.kind` has no test in the suite, and neither the simulator nor the model has two arbiters.

**What failed.** At first a dead mate's last heartbeat could pass for its word that its store was sound, so a pair with slow heartbeats never made its cold start after a wipe. The simulator found that.

Attacked: broken three ways, each a second primary, and mended: a reload before the node had seen the record, a restart beside a mate that had yet to read its store, and the empty disk. A wipe after a move, and a move that is taken back, held. With real processes, a lone machine still began by itself after an upgrade from c223497, on an empty disk, or with a wiped arbiter. It waits only if its note and the record are both gone, and its status now says so. Spares during a move were only read.
