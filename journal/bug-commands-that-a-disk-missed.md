# A machine whose disk had missed a block, or was new, went on without the command

Found by the tests of the known gaps. Status: mended.

**How it showed.** A machine was away while a peer was blocked or unblocked. Its mate then died, and it made a cold start with its older blocks. A machine in maintenance left it when its disk was replaced.

**Cause.** Only the two disks had the blocks, and only the machine's own had its maintenance.

**Fix.** The arbiter keeps *backups* beside the record: named texts, each changed by compare-and-swap, so that a repeated request does no harm. `host::Backups` has the rules.
A primary writes its blocks with its epoch, and a joining node merges them in only if that is the record's epoch. Each machine writes its maintenance, and reads it back only on a disk without the file `maintenance-known`.
The commands wait up to 1 s for the arbiter. They take effect without it, since a hostile peer must be blockable in an outage; the gateway then logs `backup_not_saved`, and keeps trying.

**Rejected.** A field of the record: up to 22 KB of lifted blocks would travel in every takeover's swap, and an earlier arbiter ignores so large a swap. Merging a backup of any epoch: it would revive a block that 1.0.0 has lifted since.
Having the mate remember the maintenance: it forgets that when it restarts.

**Tests.** `tests/operations/test_backups.py`, `ArbiterTest.BackupChangesOnly*` and `Maintenance.BackupYieldsToTheOperator`.

**Cost.** One read of the arbiter at each start, four a second while a node joins, and one write in each epoch of a pair that has ever had a block. The embedded arbiter's question and answer each gain a field at their end, and its database a table.
etcd gains the keys `/hitless/pairs/PAIR/backup-*`, which a mate of 2.0.0 fetches with each poll.

**What the outside test of the fix found.** A machine that a spare had displaced ran no gateway for long enough to recall its maintenance, and asked under another name when it took the other side. It now has one name in each pair, and `IdleMaintenance` keeps and restores the backup while it is idle.

**A block that the arbiter had missed too** was confirmed by a lone primary, and a cold start of its mate lacked it. Such a `block` or `unblock` is now in force, but fails and says why, until a standby or the arbiter has it (`test_a_block_that_the_arbiter_has_missed_too_*`).
So a script fails during that double outage. It also does at a lone primary whose embedded arbiter is of 2.0.0, or cannot take the blocks in a datagram of 64 KB.

The outside test of that found a window of 30 ms after a resumption, in which the backup was of the former epoch and did not count. It now counts through each successor that has noted where its predecessor's log ended, which 1.0.0 never does (`BackupOfBlocks.*`).
A primary of 2.0.0 writes no backup. So a block that it has lifted can return at the cold start of a mate that had missed this.
