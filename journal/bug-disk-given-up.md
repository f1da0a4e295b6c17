# While the primary's disk was given up, the death of both machines lost all that was unread

Review: B9. Status: partly mended.

**How it showed.** In the rig's `bad-disk-both`, the primary's disk filled, and 4 s later both machines lost power. With the arbiter present, 3,675 SACKed messages were lost, and now none. One slow sync opened the same window.

**Cause.** A primary erased the WAL that it gave up, with the backlog in it, and until the next was whole no disk had anything.

**Fix.** The WAL is *revoked*: each segment moves to `N.revoked` and leaves an empty file, which takes no block. Recovery spools it and never resumes it. And the primary asks the standby, by `link::Saved`, to write a
WAL under an id that no record names (`node::StandIn`). That is first given what the primary's lacks, and the standby acknowledges a batch only once it is there. Both go when the primary's next WAL is whole.
If the revoked segments take the room that this needs, they go as soon as the stand-in is whole.

**Tests.** `WalThatIsGivenUp.*`, with and without the arbiter, four mutants, and `bad-disk-both`. The simulator now demands that a disk has had each confirmed message unless both disks have been hampered.

**Cost.** The standby takes a snapshot at each give-up, and messages wait for its disk, for at most about 40 ms. One that joins a stalled primary first writes all that it holds, and may be dropped once meanwhile. Two link messages have one more field; a mate of c223497 writes no stand-in.
A revoked WAL is spooled with what has been consumed since, flagged. If both disks are bad, it keeps its room, and a primary that then loses its standby may stall where the erasure would have made room.

**Still open.** A standby whose disk is full, or over 37 ms late, acknowledges without it: `WalThatIsGivenUp.KnownBugLosesNothingWhileBothDisksAreFull`.
To wait would close that, but then a hiccup of storage that both machines share would stop all calls, and `WalBesideItsStandby.ThatHangsIsGivenUpAndThatIsReported` demands that it does not.

Attacked: the simulator, unit cases and the rig with slow disks found [a stall](bug-stand-in-taken-for-a-full-link.md) and [a loss](bug-second-standby-is-not-told.md), both mended. No resumption or false `exact` was found in a pair.
