# A late WAL catches up, and a new one writes first what no disk has

A WAL that falls behind keeps its queue, and begins anew only if that is the quicker way. A new chain begins by restating the few facts that neither disk has, and output relies on it from then on.
So a successor waits for at most about 16 MiB and those facts, however long the backlog is, and a WAL for which a failure would have to wait longer is a flaw.

## The problem

A standby whose disk was 8 MiB and 400 ms behind dropped its queue, and began a new chain when the disk answered. A filling chain counted only if the mate's disk had reached its first index.
A chain that begins after the primary has died never meets that condition, since the new epoch's first index is on no other disk. So all output waited for the whole snapshot:
[5.8 s for 150 MB](bug-snapshot-crawls-while-output-waits.md), in which 47 to 59 of 400 associations ended. Each sync was prompt, so the pair said "protected".

## The options

| | a successor waits for | why, or why not |
| --- | --- | --- |
| Hurry the snapshot (2deffefe) | the backlog | 39 s became 5.8 s. But the backlog may be gigabytes. |
| Never drop the queue | the queue | The WAL stays whole. But a disk that was frozen for 6 s at the rated load has 128 MiB to write first. Not built by itself. |
| Always begin anew, with what no disk has | 8 MiB, and those facts | Each hiccup of 400 ms rewrites the backlog, and nothing can be resumed from that disk meanwhile. With gigabytes it might never be whole. Not built by itself. |
| **Both** | the same, and at most 8 MiB more | Chosen. |

The two pull in different directions only because the host's queue cannot be taken back. So the core now gives the host 8 MiB at a time, and keeps the rest. While the other disk carries the log, the queue is dropped only if it is longer than a snapshot, or than 128 MiB.
Once output waits for this disk, it is dropped if the other disk has over 8 MiB of it. A primary whose own disk is late when its standby dies follows the same rule.

`node::UnsavedFacts` keeps the end of the log that neither disk has while the WAL is stopped. The new chain restates it as one with memory alone always did, by `node::Unreplicated`.
That had two holes, which we found by reading. A commit's checkpoints of associations came only at the end of a snapshot, and so did the releases of spools. Both now come first.

## The pace of a snapshot

The pacer took any delay of over 4 ms beyond the least for a queue. But a batch waits for the sync that is under way before its own, so on a disk of 25 ms it always saw one, and gave the snapshot 32 KiB a sync.
One rule now replaces that and two calls that hurried it. These are the times to fill a WAL with 30 MB on a modelled disk of 25 ms and 100 MB/s (`SnapshotOnASlowDisk.*`).

| the pacer tolerates | ms |
| --- | --- |
| 4 ms | 11,800 |
| one more sync, and syncs that are half as long again, up to 10 ms | 1,020 |
| a quarter of `wal.slow_ms`, when nobody waits for anything but the snapshot | 920 |

The disk alone needs 300 ms. The last row is bound by the growth of the pacer's window, and is now rare: it needs a lone primary whose own WAL has failed, or that is stopping.

## Measured

The rig's `slow-disks-rejoin`, seed 710201, with 150 MB held, the standby's disk frozen, and then a power cut of the primary. One run each, on a busy host.

| | worst stall, ms | associations ended, of 400 |
| --- | --- | --- |
| 023db3bc | 39,182 | 382 |
| 2deffefe | 14,231 | 59 |
| now, frozen for 25 s | 1,247 | 0 |
| now, frozen for 15 s | 864 | 0 |

Power cuts in that scenario without a freeze stall for 0.8 to 1.2 s. The rig failed the third run, because its script waits for `wal_behind` before the cut, and that no longer comes.

The simulator's class `disks` has windows of 2 and 32 KiB too, so that its small logs get a queue. Without the restating, 4 of its first 400 seeds confirm a message that no disk has.

## The verdict

- A filling WAL that does not continue the mate's is a flaw, for as long as that lasts.
- With memory alone a standby writes no WAL, and its trial once a second failed only after three syncs of 400 ms. It is now held to the WAL's limits: three of 40 ms in a row, or one of 400.
- One sync may take no longer than the peers bear. The gateway cannot see their timers. So it goes by a group's `peer_failover_ms`, and by half the time in which the group's own timers would end an association.

## What is left

**A successor that dies while its WAL fills ends the calls.** Its chain forbids the resumption of both older ones, and all three are spooled. The rig did that twice, after a rejoin and after a freeze, and no message was lost or repeated.
The time in which it can happen is a tenth of what it was on a slow disk. Joining the chain with the same machine's older one is not enough, since only the mate's disk has what came between them.
The mate would have to send its recovered payloads to a node that is not yet primary, and no link exists in that state.

**Peers are not told that the window is closed** while output waits. They get [signs of life](signs-of-life.md), which that entry found to help more.
