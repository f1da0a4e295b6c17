# A pool said that it accepted peers though it could not listen

Found by the review of the design: A2.

**How it showed.** Another application still had the port, and `status` exited with 0.

**Cause.** The pool did not hear the answer to its order.

**Fix.** `Listeners` heeds each answer, asks again every 250 ms, and reports what holds.

**Test.** `Bridges.PoolThatCannotListenSaysSoAndAsksAgain`.

**Cost.** None.
