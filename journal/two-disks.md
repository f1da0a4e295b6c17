# Two disks, one log

The comparison of logs and probation were replaced: [nothing resumes without proof](proof-only.md).

Both machines always write the same log, and a WAL runs on through every change of role. Output waits for both memories and for the first disk that counts, and for the second unless that is 2 ms behind.
After both machines have died they compare their logs, so a primary that returns alone no longer resumes.

## The problem

Only the primary wrote a WAL. So a late disk had to be given up by a swap, or revoked if the arbiter was away, and the standby then had to begin a stand-in with a snapshot. Each of those steps had a moment in which no disk had a message,
and each mend of such a moment brought the next: [the disk given up](bug-disk-given-up.md), [the successor](bug-successor-reveals-what-no-disk-has.md), [the backlog](bug-stand-in-begins-with-a-backlog.md), [the queue](bug-successor-waits-behind-its-stand-in.md).
The commit rule had five ways to hold output, one for each past bug. With both disks bad, it confirmed messages that neither had.

A disk that hung for 200 ms in every 2 s took the p99 to 190 ms. And the standby's disk was never tried under load. With freezes of 1.5 s on it the pair said "protected", and one crash then ended up to 967 of 2,040 associations.

## The options

| rule | why, or why not |
| --- | --- |
| SACK from memory | It gains about 0.2 ms. The death of both machines loses messages, and can never be resumed. |
| Never resume | The simplest. But a crash of both processes, which are back in 250 ms, drops every call. |
| A third log | Any two could resume. But 300 pairs would send it 6 GB/s, and it fails on the data path. |
| Wait for both disks | Built and measured: see below. |
| The first of two | As quick as the grace, in a prototype (p99 1.3 to 1.4 ms against 1.2 to 1.5 at half load). But one disk that survives alone then always lacks something. |
| **The first, and the second unless it is 2 ms behind** | Chosen. |

## Measured

The drill's two disks are loop devices on one virtual disk, which builds were using meanwhile. So compare within a row, and not with other entries. The runs had a quarter of the rated load on four cores, for 12 s, once each.
`tests/drills/stuttering_disk.cc` hangs one disk for 200 ms in every 2 s. Cells are p99 and worst in ms, and the chunks that peers resent.

| rule | no fault | the primary's disk hangs | the standby's |
| --- | --- | --- | --- |
| d15bcc54 | | 198, 221; 4,243 | |
| wait for both (830ac1bd, `wal.wait_for_both`) | | 193, 216; 3,926 | 195, 226; 4,157 |
| first disk, with the grace | 16, 41; 0 | 20, 30; 0 | 18, 28; 0 |
| the same without the arbiter | | 29, 111; 73 | 19, 33; 0 |
| first disk, a later series on a busier host | 24, 114; 205 | 16, 57; 0 | 16, 50; 0 |
| the same without the arbiter | | 17, 44; 0 | 17, 36; 0 |
| memory alone, in each series | 2.4, 17; 0 and 7.4, 17; 0 | | |

At the full rated load on eight cores, once each: 18, 116 and 55 resends with the primary's disk hanging and no arbiter; 10, 32 and none with the standby's; 6.6, 17 and none with memory alone.
The run with no fault had 276, 632 and 463. We suppose that the virtual disk stalled both WALs, and did not trace it. The target of 4 ms and 35 ms has therefore not been shown.

So a hanging disk costs no more than the host's own noise, and waiting for both costs the whole hang, on either disk. With no fault the two rules could not be told apart: at the rated load the p99 was 22 and 25 ms with the grace, and 23 and 12 waiting for both.
Waiting for both would let a primary that returns alone resume. That helps only when both machines die, one stays away, and the peers outwait the other. A disk's hiccups are far more common, so that rule lost, and was removed.

The p99 of 16 to 25 ms in the first series was not the commit rule, as we first suspected, but [the writer's real-time priority](recycled-wal-files.md). Without it, alternating runs gave 5.2 and 5.5 ms against 161 and 24. The later series is without it.
On a quiet machine with slower syncs, the rated load then had a p99 of 4.2, 4.8 and 3.8 ms, against 7.2, 6.4 and 7.6 at d15bcc54, and 1.7 with memory alone. That is 2.2 to 2.8 times memory alone, where 1.6 was the aim.

Both processes were killed and started 250 ms later, 11 times. The pair served 4 ms after the start in the run that was traced. No association ended, and the worst wait was 737 to 824 ms.
A standby's disk that froze for 1.5 s in every 4 was a flaw in each of 13 readings, a second apart.
A pair rolled from d15bcc54 and back at half the rated load with no restart. Its worst wait was 336 ms, against 379 when d15bcc54 rolled to itself. At the full load it also had no restart, and waited 333 ms.

## What the model found

`tests/model/disks.pml` finds a stale resumption for each of these simpler rules, and a test keeps each.

| rule | what goes wrong |
| --- | --- |
| The longest log wins | A has a tail that never reached B. B takes over, and reveals a shorter log. So stamps are (epoch, index). |
| The record proves that a primary was alone | A drops B while its own disk is behind, and dies. Only its WAL can prove it: `Sole`. |
| An empty disk votes | B alone had the tail, and was wiped. |
| B's disk counts as soon as it is whole | A's WAL still ends in `Sole`, and is resumed alone. |
| A successor's filling WAL counts, and says nothing | Both die, and A's older, whole WAL wins. |
| A successor forgets that the disks were waived | Both die before its first sync, and two old logs are compared. |

The rules pass with two facts and logs of three steps, with disks that begin anew: 31 million states with a wiped disk, 71 million with `wal.optional`, and 100 million with a store that is put back.
Those took 2 to 6 minutes each, so `make test` runs one fact and two steps (`BOUNDS="-DFACTS=2 -DSTEPS=3 -DRESTARTS=1"` has the rest).

## Choices within the design

- **`Sole` and `Shared` are fields of each batch, and the no-op is an empty batch.** They were planned as facts. As fields they need no new type of fact, so a mate of version 1 is never sent one, and a reader needs only the last batch.
- **A `Sole` WAL that hangs is passed over by changing the record's id.** The plan was for such a primary to give way. But a switchover can be refused for a flaw that has nothing to do with disks, and the swap is five lines. The WAL goes on being written, so nothing is given up. So a bad disk moves no role, except beside a standby of version 1, whose disk never counts.
- **`wal.optional` sets the record's mark above every log.** A new id, as before, voids only `Sole` and would leave two old logs to be compared. A new field of the record was ruled out: a mate of version 1 would drop it, and the two compare their readings.
- **Memory alone still writes nothing beside a standby.** "Both write and nobody waits" would have saved `node::Unreplicated`, about 80 lines. But that setting is chosen to spare the disks 2 TB a day.
- **A filling WAL needs no stamp for its veto.** A node whose last relied-on chain is not whole simply has no vote. That was one rule fewer, and the outcome is a spool either way.
- **A standby in failsafe mode votes with its memory.** Without that, a primary that rebooted during an outage of the arbiter would have lost its calls, which it kept before.
- **The grace counts from the first disk's sync,** and not from the turn as in the prototype. Otherwise two disks of 5 ms would never be waited for together.
- **A lone node waits only `cold_start_after_ms` for its mate's vote.** A longer wait was planned. But nobody serves meanwhile, and the mate may be gone for good.
- **One triple fault now erases, where it revoked.** If a `Sole` WAL has failed and the arbiter is then reset, the WAL is removed once the mate's disk has more.

## What went wrong on the way

- With unsynced sectors lost in any order, a segment could lose its header and keep a later batch. That batch said that the end of the segment before was durable, which reads as corruption. A batch now vouches only for its own segment.
- The simulator's first check of a promotion failed on a paused node that woke as the primary of an epoch that was over. It reveals nothing, so the check now waits for the first output.
- The first rule for a slow disk judged a write's whole wait, which is two syncs, against the limit for one. The simulator found a pair with legal timers that was never protected.
- The test harness lost the writes of a stalled disk and then went on writing, which no disk does. It had not mattered while a stalled WAL was always given up.

## What it costs

A primary that returns alone after both machines died makes a spool, after 15 s, where it resumed before. Two bad disks stall the traffic, where it went on with no disk. And the standby's disk wears as the primary's does.
