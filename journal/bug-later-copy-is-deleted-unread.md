# The only copy of a SACKed message was deleted as no longer needed

Found by the outside test of disks (disks-3). Status: mended.

**How it showed.** The last message was on the standby's disk alone at a power cut. That machine booted without its data disk, and the spool was sealed and read. When the disk was back, its later copy was removed with no alarm.

**Cause.** A copy that is ahead of the seal was removed if it said that nothing beyond the seal had been revealed. But a copy learns that a batch late. The rule was meant for a mate whose disk never counted, and nothing checked that.

**Fix.** The seal notes whether it waited for only one machine, and only then does the rule apply. Any other later copy is kept as `late`, for the export.

| option | why not |
| --- | --- |
| Drop the rule | A mate that was catching up when a lone primary died would raise a false alarm. |
| Let the seal cover its whole epoch | It would stop looking at what the copy says was revealed, which matters if the arbiter was put back. |
| A new field | Seals are stored in lists, in three kinds of record, where none can be appended. An empty share of a reserved name travels with each, and 3.0.0 passes over it. |

**Cost.** A seal of 3.0.0 has no such note, so such a copy is kept then too.

**Tests.** `SealsEvidence.LaterCopyOfAMachineWhoseDiskCountedIsKept`.
