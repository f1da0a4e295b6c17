# The WAL filled both disks, and the pair stood still for good

Found by the outside test of the limits (limits-1). It also bears on the known issue of a lone primary's full disk (K31).

**How it showed.** One application was away, with a backlog of 85% of the gateway's own limit for the disk. Another carried the rated load, on disks of 35 MB/s. After 16 s both WALs failed for want of room. Nothing moved again, even after a restart of both gateways.

**Cause.** A compaction began with a quarter of the room to spare for the facts that would come meanwhile, but nothing bounded those. The snapshot yielded to them, and got at most 128 KiB a turn. Equal disks filled at the same moment, and a WAL could be erased only beside one that worked.
The estimate of a snapshot also left out the application's name, which each restated message bears, and the streams of large images.

**Fix.** There are four parts.

- Each live byte brings its part of the snapshot with it (`log::SnapshotRoom`): what is unwritten, divided by the room that is spare, and at most 16 bytes. The rule counts bytes as they are queued, so the disk's speed plays no part, and a standby follows it by itself. Spare is the lesser of two: what this snapshot leaves, and half of what two snapshots leave, since the new segment will need a successor too.
- If the room is spent all the same, packets wait and requests are rationed until the old segments have gone.
- If both disks are full, each node tells the other the stamp of its whole WAL. The one with the lower stamp erases its own and writes it anew, and at equal stamps the standby does. The other then follows by the old rule. The stamps outlast a restart, so a pair that 3.0.0 has left stuck gets out once it runs this version.
- If other files have taken the room, and the sends outgrow their tenth of it while the state is over two fifths, requests are rationed until the peers have acknowledged some.

**What we considered.** The report proposed only to hold input back until the snapshot has ended. That stops all traffic for as long as the snapshot takes: 3 s in the script, and minutes on a full disk of 90 GiB. A share slows traffic only as far as the disk requires.

**What failed.** We first left a sixteenth of the room for the facts that come between the snapshot's last byte and the removal of the old segments. On a disk of 32 MiB, at 1 MB a turn, those three turns filled it. The margin is now up to an eighth.

**Measured.** The script passes, also at twice its size and with the standby off. A pair that 3.0.0 had filled had two complete WALs again 15 s after a restart of both, and 11 s after a roll, on disks of 35 MB/s. All 345,000 waiting messages were there.

**Cost.** While a compaction runs on a small disk, commits wait for the snapshot's share too. In the script that overloads the disk: syncs take up to 0.2 s, and the pair says so. While one of two full disks is rewritten, the log is on one disk and in both memories.

**What is left.** A lone primary whose disk takes no write at all confirms nothing, not even an attachment, until room is made or its mate returns. That happens on a full file system that copies on write. To confirm without a disk would let two instances own a mailbox, as [an earlier attempt](bug-failed-wal-eats-the-room.md) showed.
A ration still lets 100 kB a second through, since the application's pings share its connection. So sends to peers that never read can fill a shrunken room in the end.

**Tests.** `WalRoom.*`, `SnapshotRoom.*` and `SnapshotSize.*`.
