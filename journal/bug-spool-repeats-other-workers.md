# A spool repeated what other living workers had done

Review: new. Found by the outside test of the record, and by the simulator: class `relays`, seeds 770020294 and 770090102 at c1eee994. Status: mended.

**How it showed.** The standby was paused, and then the primary lost power. All workers lived on, and about 800 messages whose commits were accepted came again from the spool, flagged.
In the simulator, a spool's table ended with a request that had been closed.

**Cause.** The reader leaves out only what its own process has committed.
And it is given its own unaccepted changes behind the spool's table. The gateway may have taken them, and another worker may have changed those keys since. A spool does not say how far each seat's requests had got. We first took that for a fault of the checker.

**Fix.** Each instance reports what it has committed in the ended lineage: the messages' names, its checkpoints, and its unaccepted changes. The primary passes the reports on to the reader, and `client::LaterCommits` brings the spool forward by them.

- Every worker's commits count, since each keeps its own state after `Lost`.
- Of sole owners, the latest gives the checkpoint. Only the accepted commits of an earlier one count, and only if some later state covers them or it never had any.
- A spool's head now says how far each seat's requests had got. Changes that the copy has are not given again.

| option | why not |
| --- | --- |
| Each worker releases its names in the next lineage | The spool's checkpoints are older than those commits, so a reader that rebuilds its state would miss their effects. |
| The reports as facts in the log | A mate of 2.0.0 could not read them. The instances give them again to each primary anyway, and the reader's release makes the outcome durable. |

**Tests.** `WorkersSpool.*`, `TwinsSpool.*` and `LaterCommits.*`. The original case repeats no message.

**Cost.** Three frames, in revision 2 of the protocol. A spool is offered up to 1 s later if another instance is slow to receive its `Lost`.
Commits still come again, flagged, if their instance is dead or silent, if it or the primary runs 2.0.0, or if its report exceeds 11 MiB.
A worker reports only the checkpoints of its last generation, and none orders the checkpoint that all workers share. Those stay as the spool has them.
