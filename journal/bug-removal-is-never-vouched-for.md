# One failed removal kept every later one from being confirmed

Found by reading the WAL's host. Status: mended.

**How it showed.** Only in a unit test. After one failure to rename a file of 1.0.0, the segments that were to go stayed, and `SyncRemovals` never reported its ticket again.
A primary that voids a failed WAL waits for that ticket before it admits a standby.

**Cause.** The failure set a flag that nothing cleared, and the removal was dropped. A ticket was dropped likewise if any removal was still being retried.

**Fix.** The writer keeps the removals that it has put off, and tries them again each second. The latest ticket waits until they are all durable.

**Test.** `RolledBack.RemovalThatAFailedAdoptionHasPutOffIsMadeAndVouchedForLater`.

**Cost.** None.
