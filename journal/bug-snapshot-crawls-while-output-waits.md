# A snapshot crawled while all output waited for it

Found by the check of the promises, in the design of [two disks](two-disks.md). Status: mended.

**How it showed.** In `slow-disks-rejoin`, seed 710101, a standby's WAL fell behind and began anew, and the primary was killed 0.13 s later. Neither gateway sent anything for 38 s, and 381 of 400 associations ended. No SACKed message was lost.
These faults show it every time: `--set 'faults=["backlog 150; disk standby frozen; logs standby wal_behind; off primary; wait 0.1; disk standby thawed; wait 5; on primary; read"]'`.

**Cause.** Output waited for the whole snapshot of 150 MB. The pacer, which keeps a snapshot behind live writes, gave it 32 KiB for each sync of 25 ms.

**The first fix.** `Wal::PaceSnapshot` hurries a snapshot for as long as output waits for it. With those faults the stall fell from 39 s to 5.8 s, and 47 associations ended in place of 382, in one run each.

Traffic still waited for the backlog, and the pair said "protected" during 17 s of the stall.

**How it ended.** [A successor now writes first what no disk has](late-wal.md). The same faults stall for 1.2 s, and end no association. Put `wait 15` in place of `logs standby wal_behind`, since that WAL now keeps its queue. The tests are `LateWal.*` and `SnapshotOnASlowDisk.*`.
