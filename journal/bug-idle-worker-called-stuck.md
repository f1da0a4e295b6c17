# An idle worker was deposed as stuck, again and again

Review: new. Found by the outside test of the core. Status: mended.

**How it showed.** One worker had a backlog of 160,000 messages, and the other had none. With `stuck_after_ms = 200` there were 36 alarms and 70 depositions in 10 s.

**Cause.** The search for a share's oldest message stops after 16,384 looks, and returned that place as if it had found one.

**Fix.** "Not known yet" is a result of its own, for all three users of the search.
A second false alarm came to light in the reading: the library of a worker that is asked to yield withholds its messages for up to a second. That second no longer counts.

**Tests.** `Stuck.IdleWorkerIsNotBlamed*` and `Stuck.WorkerIsNotBlamedWhile*`.

**Cost.** A worker that hangs while the workers change is replaced a second later.
