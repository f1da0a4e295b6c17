# One status request held up the exit for 2 s

**Found by** the outside test of the record (record-3).

**How it showed.** A lone primary's restart took 2.15 s in place of 0.15, and 9 of 10 associations ended.

**Cause.** The request waited for a loop that had ended, and the exit for the request's thread.

**Fix.** When the loop ends it drops its tasks, and whoever waits for one hears so at once. A change that waits to be safe gives up then too.

**Cost.** None.

**Test.** `EventLoopThatHasEnded.KeepsNobodyWaiting`. The outside script: 0.14 s.
