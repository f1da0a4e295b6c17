# The simulator's checker overlooked disks that its own plan had made slow

Found by a sweep of the simulator: class `disks`, seed 770010443, at c1eee994. Status: mended, in the checker.

**How it showed.** "Letter 112 is confirmed, and no disk has had it." The run has `wal.optional`, and the primary had logged `wal_given_up`, but no fault of a disk was in force.

**Cause.** That class narrows the WAL's window, so that a slow disk has a queue. This seed's disks take 2,048 bytes in each sync of up to 14.3 ms, which is less than its largest message.
Both machines had just been down for 4 s, and what the peers then sent queued up for longer than `wal.slow_ms`. `wal.optional` allows the pair to go on without such disks. The checker knew only of injected faults.

**Two wrong guesses.** We first excused every run in which the primary said `wal_given_up`, which would also excuse one that blames a sound disk.
We then took that back, since no plan has a sync of over 15 ms. Both overlooked the window, because `disk_late` calls the wait of a write "a sync".

**Fix.** The event excuses a run only if the plan has `wal.optional`, and a window that is smaller than its largest message. A seed's description now names such disks.

**Narrowed.** That still ended the checks of second copies and of removals for the rest of the run. The excuse now covers only a letter that was confirmed once the WAL had been given up, and written before it was back. A removal is excused only in a turn without the WAL.

**Test.** None is new: the seed takes another course since other fixes, and passes. `hitless-sim --class disks --seed 770010443 --trace` prints its disks in the first line.

## A refusal on a full disk

`disks` seed 2702224216 failed at fd0c6cd3 with "conversation 6 ended by refusal, which no primary meant". Its trace has a lone primary with a full disk, which logs "an INIT when the gateway was full".
[The disk had lowered its limit](bug-backlog-fills-the-disks.md) below what it held, so it rightly took on no more. The checker knew only of a limit that the plan had lowered.
Each such line of the log now excuses one refusal, if a trial has found a disk full within 2 s, and never under single faults.
