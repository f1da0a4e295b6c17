# A worker stored a request that the successor was given too

Found by the outside test of `hitless exec` (exec-7).

**How it showed.** A master was killed while its worker held a request on a timer. The worker stored it moments later, and so did the successor. Nothing was in doubt.

**Cause.** After a death, only a step that was undone voided the survivors' effects. If there was none, the last commit opened the fence, though it handed open requests on.

**Fix.** The fence is shut at every death, before the last commit: no effect that waits goes on, and none passes without asking.

**Rejected.** To void all marks after the last commit. That would also have labelled committed lines of the log as undone, and kept finished reads listed.

**Cost.** What is left of a dead program can no longer tidy up in the moment before it is killed.

**Test.** `test_a_worker_that_outlives_its_master_stores_no_request_that_the_successor_gets`.
