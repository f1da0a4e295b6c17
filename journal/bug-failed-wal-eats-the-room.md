# A failed WAL ate the room that was made for it

Review: B14. Status: partly mended. Found by an outside review.

**How it showed.** A lone primary with 20 MB of state had a full disk. 180 MB were freed in steps of 15, and twelve useless segments took it all. And where spools had left less room than `wal.slack`,
the WAL filled it, and then had none for the segment that would have replaced it.

**Cause.** Each retry began a new segment, and failed ones were removed only once a later one was whole. The WAL knew nothing of the free room.

**Fix.** A retry that fails before it is whole is removed at once, if the WAL has been whole before. No output has relied on it. Otherwise it stays, and the next waits until the disk's trial
finds over twice the room that the last had, or twice the state. The slack is at most a quarter of the free room.

**Tests.** `WalOnDisk.MendsWhenRoomIsMadeALittleAtATime`, `ThatWasNeverWholeMends*` and `WalWithLittleRoom.*`.

**Cost.** A WAL that has never been whole is retried up to a second later, and may wait for twice the room that it needs. Room that is reserved for root does not count. A single gateway that writes a WAL now tries its disk once a second too, and can log `disk_unfit`.

**What failed.** We removed the retries of a WAL that was never whole too, and the simulator found a message whose only copy on a disk was in one. Then we let a retry begin with no room, as that seemed harmless.
It took each bit of room before a trial had seen it.

**Still open.** Nothing limits spools. If they leave no room for about three times the state, a lone primary confirms no owner, and only an owner can read and release a spool. Traffic stops, and nothing is lost. The way out is
`hitless spool export` and `remove`, or the mate's return. `WalOnDisk.KnownBugLonePrimaryWithAFullDiskAttachesAReader` shows it. Refusing to write a spool would risk its messages.
A reserve that is freed when the WAL fails would have to hold twice the state, for as long as the spool is read.

Attacked: a single gateway filled its disk, and is mended. The rig's `lone-disk` passed.

**An attempt that failed.** We let the gate of a lone primary with a failed WAL pass output that follows only an owner's claim. The test above then passed, but the attempt failed two other unit cases.
Once any peer had sent a message, the claim waited behind that, and nobody attached. And after a restart the WAL named the former owner again, though its successor had been confirmed: two instances had then been told that they own the mailbox.
A release may also wait for a commit, which needs the disk in any case. So it was undone.

**Later.** [The pair now owns its spools](pair-owns-its-spools.md), and one that would take the WAL's room stays in memory, where it is read and copied. The tests are `UnsavedSpool.StaysInMemory*` and `SpoolCopies.SpoolThatWouldTake*`.

**A reserve.** The WAL's stock of files used to shrink with the free room, so it gave its last room to whatever filled the disk. It now keeps what it has, up to 96 MiB, and the core counts that as room, so it compacts before the files run out.
In the rig, a lone primary served for 30 s on a full disk, and an application that was killed meanwhile attached again (`WalOnAFullDisk.*`). A node that stops gives the reserve up, because a spool may need it.
A backlog of more than about a third of the reserve still stops a lone primary, as does any full disk that copies on write.
