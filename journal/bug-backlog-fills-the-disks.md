# A backlog filled both disks, and could then not be read

Found by the outside test of the disks. Status: mended, but for a disk that other files fill.

**How it showed.** While the application was away, the pair SACKed 68,300 messages onto two disks of 88 MB. Both WALs failed. The application returned, and got no event, even after a restart of both gateways.

**Cause.** Only memory limited what was taken. A WAL that has failed needs room for a whole snapshot, and an attachment is a fact like any other.

**Fix.** `node::DiskBudget` lowers the limits of memory to shares of the WAL's room, so that a snapshot always fits beside its segment. The smaller file system counts, but one disk that other files fill closes no window.
The host measures the room each second, and after every 4 MiB of log. A WAL whose room is running out compacts early, even while a backlog drains.

Sends have a share of their own, because a library is told that limit as it attaches, and it cannot be taken back.

The outside test of this fix refuted two first attempts. Each table had a 32nd of the room, divided among all applications, so an upgrade stopped one whose table of 20 MB lay on an empty disk of 1 GB. Tables now share the messages' quarter.
And the larger disk counted, so a backlog outgrew the survivor's (`*HoldsTheBacklogThatItInherits*`).

The estimate of a snapshot also left out checkpoints and releases, so a WAL whose state was mostly those compacted without rest. It is now corrected by the size of the last snapshot.

**Tests.** `SmallDisks.*` and `TwoDisks.CompactionRestsThoughTheStateIsMostlyACheckpoint`. `tests/disks/backlog_fills_both_disks.py` is the original case. Its peers now stop at a closed window, and all 8,142 SACKed messages arrive.

**Cost.** On a disk of less than 32 GiB the windows close sooner, and one peer has half of what all may hold. A usrsctp peer aborts once the reserve behind them is spent. Under 80 GiB, `send_memory` is lowered too.

**A reserve for the backlog.** Other files can fill a lone primary's disk when its backlog is already large. The windows then close, but the answers to that backlog used up the WAL's own files.
So the WAL now allocates three times what is held, in files that it does not write beforehand (`host::BacklogReserve`). It keeps them through a restart, and gives them up as the backlog drains.
In `tests/disks/full_disk_behind_a_backlog.py`, 2.0.0 answers 11,489 of 44,800 messages and then stands still. Now all are answered. `WalOnAFullDisk.HasTakenTheRoom*` is the quick test.
One large file that shrinks on demand would have been simpler, but whatever fills the disk would take each piece first.
The outside test of this fix found that the reserve left tables out, and that a spool wanted the same room free once more, so that a half-empty disk refused it. Both are mended.

**What is left.** Allocated room means nothing to a file system that copies on write. The reserve does not cover unconfirmed answers that outgrow their backlog.

**Checkpoints** lay outside the budget, and 20,000 associations can have 160 MB of them. They now count like tables, for the limits and for the reserve (`SmallDisk.TakesFewerMessagesBesideManyCheckpoints`). No commit is refused for them.

**The two original scripts** end with "waited in vain for SACKs", before they test anything. Their peers take no notice of a closed window.

- That of this bug wants 87 MB SACKed onto a file system of 88 MB, or else the WAL to fail. The first cannot be synced, and the second is the bug. So no right product gets past it.
- That of [the erased WAL](bug-full-standby-erases-its-wal.md) wants 31 MB SACKed from one peer, on 200 MB. A quarter of the room is for messages, and one peer has half of that, which is about 22 MB.
  Another design could take it, by letting one peer have three quarters of what all may hold. We did not give up that wall for a script. The project's copy has a disk of 400 MB.
