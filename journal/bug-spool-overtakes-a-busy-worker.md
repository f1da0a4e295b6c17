# A spool's reader overtook a worker that was still at its last messages

**Found by** the outside test of the clients.

**How it showed.** One worker had 2,000 messages in its library as the lineage ended, and took 5 ms for each. Another read the spool, and 1,900 were acted on twice.

**Cause.** The reader waited only 1 s for the [other instances' reports](bug-spool-repeats-other-workers.md).

**Fix.** It waits for as long as a living instance says that its application is still at work. That instance's own library gives up after 10 s without an event taken or a commit. It then flags the messages that it still holds, so both copies have `maybe_seen`.
To wait without end would let one hung process keep every spooled message from the others.

**Cost.** A spool comes as much later as the slowest instance takes over its buffer, or 10 s later if one hangs.

**Tests.** `WorkersSpool.WaitsForAWorker*` and `*AWorkerThatHangs*`. `HasTheCheckpointOfWhatItLeavesOut*` had pinned the 1 s, and now waits 13.

The outside test of this fix paused the busy worker for 1 s, so that the reader went on, and 2,112 second copies had no flag. One of several workers now gets all its messages ahead of `Lost` flagged. After such a pause they still come twice, so that test's script still fails.
