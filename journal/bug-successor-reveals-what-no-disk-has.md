# With `wal.always`, a successor acknowledged messages that no disk had

Review: B5. Status: partly mended.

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

**Still open** is what c223497 itself does: as a successor it reveals what it has inherited, and as a former primary it erases its WAL once it is fed (`BesideAnEarlierVersion.KnownBug*`).
No later version can change that. It could only refuse to feed such a mate until its own WAL is whole, and all output waits for the mate, so each switchover would stall for as long as the backlog takes to write.

**Not tried.** Waiting for the successor's whole WAL would be simpler, but a takeover would then take as long as writing the backlog.

Attacked: the simulator ran with `wal.always` in every seed, with spares, races and stops, and found nothing. Nor did the rig, with up to three changes of role just before both machines died.
Beside c223497, in either role, such deaths still lost 17 to 1,336 messages, and the application was told.
With 600 MB unread and disks of 100 MB/s, a takeover from c223497 stalled sends for 272 ms, and one from this version for 246 ms. A second application's backlog was not tried: `Unreplicated` counts deliveries for all mailboxes together, so more of it would come first.
