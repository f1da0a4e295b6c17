# A spool repeats what other living workers have done

Review: new. Found by the outside test of the record, and by the simulator: class `relays`, seeds 770020294 and 770090102 at c1eee994. Status: open.

**How it showed.** The standby was paused, and then the primary lost power. All workers lived on, and about 800 messages whose commits were accepted came again from the spool, flagged.
In the simulator, a spool's table ended with a request that had been closed.

**Cause.** The reader leaves out only what its own process has committed.
And it is given its own unaccepted changes behind the spool's table. The gateway may have taken them, and another worker may have changed those keys since. A spool does not say how far each seat's requests had got. We first took that for a fault of the checker.

**Fix.** None is built. Each worker could hand the next lineage the names of its accepted commits, as a release. That alone would do harm: the spool's checkpoints are older than those commits, so a reader that rebuilds its state from a checkpoint and the later messages would miss their effects. The workers must hand over their checkpoints too.
The table needs the seats' request numbers in the spool's summary.

**Tests.** `WorkersSpool.KnownBug*` are expected to fail.

**Cost.** None yet.
