# A standby with a full disk erased its WAL in vain

Found by the outside test of the disks. Status: mended.

**How it showed.** Both disks had 1,000 messages. The standby's disk filled, both machines lost power, and one sector of the primary's WAL was bad. All 1,000 were lost.

**Cause.** A failed WAL erased its segments to make room for a snapshot, whether or not that would then fit.

**Fix.** The host tells how much room the WAL has with its own files. The segments go only if the snapshot takes at most three quarters of that.

**Test.** `TwoDisks.StandbyKeepsItsWalIfNoSnapshotWouldFitInItsPlace`. The original case, `tests/disks/full_disk_erases_wal.py`, loses nothing. Its disks are now of 400 MB, since [smaller ones](bug-backlog-fills-the-disks.md) no longer take its backlog.

**Two reports of the simulator that looked alike** were its checker's.

| seed | what happened |
| --- | --- |
| `disks` 80003628, at 90b246e2 | A lone primary's WAL was damaged, and the checker found the lost message on the mate's disk. That was an earlier transmission, never acknowledged, in a segment that a whole copy had replaced. The checker is unchanged. It can still say so, but only if the damage hits that message's own batch. |
| `disks` 770010443, at c1eee994 | A send was accepted that no disk had. The run has `wal.optional`, and both disks were slow, so the primary had logged `wal_given_up`. [The plan itself had made them slow](bug-checker-overlooks-narrow-disks.md). |
