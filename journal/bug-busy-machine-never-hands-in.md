# A spool waited for a healthy machine that served another pair

Found by the outside test of spares (fleet-7). Status: mended.

**How it showed.** After a give-up, the spool waited for every former holder. One of them had no spool, and served another pair, so it never called.

**Cause.** A machine learns from the record that it is waited for, and only an idle one read other pairs' records.

**Fix.** A machine that serves reads the record of each other pair that it has a folder for, every 5 s (`host/spare/record_watch.h`). One whose disk was emptied has no folder, and nothing to hand in, so the operator gives it up.

**Cost.** One read in 5 s for each machine and pair that it has served before. To read all of its pairs would have cost a large fleet's etcd tens of thousands a second.

**Tests.** `test_a_spool_does_not_wait_for_a_former_holder_that_serves_another_pair`.
