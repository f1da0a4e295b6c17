# With `wal.always`, a successor acknowledged messages that no disk had

Review: B5. Status: mended. Found by an outside review.

**How it showed.** The two machines lost power about 25 ms apart. Both disks survived, and 11 to 20 SACKed messages were in neither spool.

**Cause.** The primary's last messages had reached the standby, and not its own disk. The successor's output waited for its WAL to have only
its new facts. What it had inherited came later, with the snapshot. There was a second way to the same loss. A former primary erased its WAL as soon as
its successor fed it, or as soon as it had caught up, although the successor's WAL was still filling.

**Fix.** The primary tells its standby how far its WAL is synced, and whether it is whole (`link::Saved`). A successor's WAL is first given what came after that point,
and lets no output through until it has it. A follower erases its old WAL only once the primary's is whole. A primary that hands over writes its last turn to its own WAL too.
c223497 does not say how far it has synced. It stops reading input when 8 MiB wait for its disk, so its successor is first given the last 12 to 24 MiB of the log (`node::Unsaved`).

**Tests.** `OnSomeDisk.*`, `BesideAnEarlierVersion.*` and `Unsaved.*` in `tests/node/second_copy_test.cc`, and three mutants. The simulator now demands, with `wal.always`, that some disk has had each confirmed letter.

**Cost.** One small message on the link for each sync, and the standby reads the head of each fact once more. The first output after a takeover waits for the
last few milliseconds of messages to be written. After c223497, or a mate with memory alone, it waits for whatever is still unread of those 24 MiB.
While the primary's disk is given up, its standby keeps whatever old WAL it has.

**Beside c223497,** which as a successor reveals what it has inherited, and as a former primary erases its WAL once it is fed, this version makes up for what it can. It knows such a mate by its heartbeats.

- It sends such a standby a batch only once its own WAL has it, and the first only once that is whole. It waits 37 to 90 ms at most, as [a stand-in](bug-disk-given-up.md) does.
- It lets such a mate rejoin only once its WAL is whole, unless its disk is bad.
- It keeps its old WAL, and a provisional spool, for a minute after such a mate has become its primary.

`KnownToBeEarlier.*` shows the waits, and has a mutant. The rig's `upgrade` passed. While the versions differ, a commit waits for the disk and then for the link, not for both at once, and the pair is unprotected for as long as a WAL takes to fill.

**Still open,** beside c223497, are a switchover from it with more state than the disk writes in 90 ms, the last sync before a switchover to it, and a disk that is late (`BesideAnEarlierVersion.KnownBug*`).
All output waits for the mate, so to wait without a limit would stall each switchover for as long as the backlog takes to write.

**Not tried.** Waiting for the successor's whole WAL would be simpler, but a takeover would then take as long as writing the backlog.

Attacked: the simulator ran with `wal.always` in every seed, with spares, races and stops, and found nothing. Nor did the rig, with up to three changes of role just before both machines died.
Beside c223497, in either role, such deaths lost, before the measures above, 17 to 1,336 messages, and the application was told.
With 600 MB unread and disks of 100 MB/s, a takeover from c223497 stalled sends for 272 ms, and one from this version for 246 ms.
`Unreplicated` counts deliveries for all mailboxes together, and that many are restated of each. No fact makes more than one that counts, so this can only be too many (`OnSomeDisk.IsWhatASuccessorInheritsForEachOfTwoApplications`).

Attacked again beside the real c223497, in either role and with syncs of 8 to 10 ms: twelve deaths of both machines, at once or just after a takeover, lost no message.

**How it ended.** [Both machines now write the log](two-disks.md), so a successor's WAL has what it inherits. What was left needed a mate of c223497, which is now refused (`*MateThatIsTooOld.*`).
