# While the primary's disk was given up, the death of both machines lost all that was unread

Review: B9. Status: mended. Found by an outside review.

**How it showed.** In the rig's `bad-disk-both`, the primary's disk filled, and 4 s later both machines lost power. With the arbiter present, 3,675 SACKed messages were lost, and now none. One slow sync opened the same window.

**Cause.** A primary erased the WAL that it gave up, with the backlog in it, and until the next was whole no disk had anything.

**Fix.** The WAL is *revoked*: each segment moves to `N.revoked` and leaves an empty file, which takes no block. Recovery spools it and never resumes it. And the primary asks the standby, by `link::Saved`, to write a
WAL under an id that no record names (`node::StandIn`). That is first given what the primary's lacks, and the standby acknowledges a batch only once it is there. Both go when the primary's next WAL is whole.
If the revoked segments take the room that this needs, they go as soon as the stand-in is whole.

**Tests.** `WalThatIsGivenUp.*`, with and without the arbiter, four mutants, and `bad-disk-both`. The simulator now demands that a disk has had each confirmed message unless both disks have been hampered.

**Cost.** The standby takes a snapshot at each give-up, and messages wait for its disk, for about 40 ms at most if it has been quick. One that joins a stalled primary first writes all that it holds, and may be dropped once meanwhile. Two link messages have one more field; a mate of c223497 writes no stand-in.
A revoked WAL is spooled with what has been consumed since, flagged. If both disks are bad, it keeps its room, and a primary that then loses its standby may stall where the erasure would have made room.

**A standby whose disk is slow too** used to acknowledge without it after 37 ms. It now waits three times as long as its syncs have lately taken, up to 90 ms (`node::DiskWait`), which covers syncs of about 40 ms.
It tells the primary first, which leaves that time out when it judges the link. `BothDisksSlow.*` shows it, and has a mutant.
The cost is one more field in an acknowledgement, and up to 90 ms for each commit while both disks are slow. On a full link a commit may then take 240 ms.
In one run of the rig's `slow-disks-both`, with syncs of 40 ms for 8 s, peers with stock timers had messages up to 2.0 s late, against 0.36 s before. Longer runs were not made. That scenario lost nothing before the change either.

**What failed.** We first let it wait for up to 250 ms. With syncs of 100 ms on both machines, every commit then outlasted the peers' RTO of 100 or 120 ms. In the rig, at 8,000 messages/s, messages were 7.9 s late and peers aborted associations.
With 90 ms and syncs of 44, 60 or 100 ms, none was aborted and no message was more than 0.62 s late; with 37 ms and syncs of 100 ms, 0.48 s.

**Still open.** A standby whose disk is full, or slower than that, acknowledges without it: `WalThatIsGivenUp.KnownBugLosesNothingWhileBothDisksAreFull`.
To wait for it drops calls, as above, though the pair has both its machines.

Attacked: the simulator, unit cases and the rig with slow disks found [a stall](bug-stand-in-taken-for-a-full-link.md) and [a loss](bug-second-standby-is-not-told.md), both mended. No resumption or false `exact` was found in a pair.

Attacked: both disks at 38 and 42 ms a sync for a minute, and at 33 ms for 40 s, at 8,000 messages/s, lost no message or association, and none was more than 0.64 s late.

**How it ended.** [Both machines now write the log](two-disks.md), and no disk is given up. Two bad disks stall the traffic (`TwoDisks.ThatAreBothFullConfirmNothingAndLoseNothing`), and the simulator has lost its excuse.
