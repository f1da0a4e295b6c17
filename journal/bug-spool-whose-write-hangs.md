# A spool whose write hung was shown nowhere, and `drain` consented to its loss

Review: new. Found by a tester. Status: mended.

**How it showed.** Two failures left the last copy on a machine whose disk had just frozen. The status listed no spool and had no `unsaved-spool`.
`drain` said "may be stopped", and the stop lost 6,182 SACKed messages. `reclaim` displaced a spare in the same state.

**Cause.** The commands, the flaw and the metrics all waited for a write to *fail*. The spool's thread also reported a spool only after its first write.

**Fix.** The status has `spool_only_in_memory` from the moment that the node hands such a copy over. `drain`, `reclaim` and `fleet roll` wait for that to end, and otherwise refuse.
The thread reports a spool before it writes. After 10 s without a report, the spool is shown as `in-memory`, which raises `unsaved-spool` and `HitlessSpoolFailed` and ends the commands' wait.

**Tests.** `UnsavedSpool.IsShownThough*`, `UnsavedSpool.IsAFlawWhileItsWriteHangs*`, `Roll.WaitsForASpool*`, `Reclaim.RelievesNoSpareThatFallsSilent*`, and two mutants.

**Cost.** The three commands may wait for 30 s, even with `--force`, and refuse a spool that takes longer than that to write.

**Left alone.** For the first 10 s of a hang the pair may say "protected", so that a disk which merely stalls does not make the verdict flicker.

**Later.** [The pair now owns its spools](pair-owns-its-spools.md). A spool is a flaw until both disks have it, so those 10 s are gone. A disk that hangs counts as failed after 5 s, and the spool is then read and copied from memory.
