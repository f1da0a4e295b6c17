# With `wal.always`, a successor acknowledged messages that no disk had

Review: B5. Status: partly mended.

**How it showed.** The two machines lost power about 25 ms apart. Both disks survived, and 11 to 20 SACKed messages were in neither spool.

**Cause.** The primary's last messages had reached the standby, and not its own disk. The successor's output waited for its WAL to have only
its new facts. What it had inherited came later, with the snapshot. There was a second way to the same loss. A former primary erased its WAL as soon as
its successor fed it, or as soon as it had caught up, although the successor's WAL was still filling.

**Fix.** The primary tells its standby how far its WAL is synced, and whether it is whole (`link::Saved`). A successor's WAL is first given what came after that point,
and lets no output through until it has it. A follower erases its old WAL only once the primary's is whole. A primary that hands over writes its last turn to its own WAL too.

**Tests.** `OnSomeDisk.*` in `tests/node/second_copy_test.cc`, and two mutants. The simulator now demands, with `wal.always`, that some disk has had each confirmed letter.

**Cost.** One small message on the link for each sync, and the standby reads the head of each fact once more. The first output after a takeover waits for the
last few milliseconds of messages to be written. c223497 skips the new message and sends none, so a pair has the bug until both machines are upgraded.
While the primary's disk is given up, its standby keeps whatever old WAL it has.

**Still open,** in such a pair: `OnSomeDisk.KnownBugIsWhatASuccessorInheritsFromAnEarlierVersion`. Nothing can change what c223497 reveals as a successor. As a predecessor it does not say what its disk has, or whether it writes one.

**Not tried.** Waiting for the successor's whole WAL would be simpler, but a takeover would then take as long as writing the backlog.

Attacked: the simulator ran with `wal.always` in every seed, with spares, races and stops, and found nothing. Nor did the rig, with up to three changes of role just before both machines died.
Beside c223497, in either role, such deaths still lost 17 to 1,336 messages, and the application was told.
