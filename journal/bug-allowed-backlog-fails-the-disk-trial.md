# A backlog within the disk's own limits made the pair unprotected

**Found by** the outside test of the peak, as its third lead. On disks of 256 and 512 MB, with a stopped application and both WALs complete, `status` said that neither disk could take a WAL.

**Cause.** Two rules disagreed. `DiskBudget` lets the backlog take up to 45% of the room, since a WAL is rewritten early when its room is short. The disk's trial, and `doctor`, still asked for three times the backlog and `wal.slack` on top. `doctor` did not even count the room that the WAL had already taken.

**Fix.** Both ask `DiskBudget::RoomToHold`: a segment and its successor, with a margin, and no less than `wal.slack`. With a full backlog on disks of 256 MB the pair now says "protected", and a power cut then loses nothing.

**Test.** `SmallDisks.PassTheirTrialWithAllThatTheyTake`.

**A bug of the fix.** The gateway worked its reserve for a backlog out from the trial's room, so the smaller room left it none. `disks.full_disk_behind_a_backlog` failed in 7 runs of 7. The reserve now goes by what is held.
