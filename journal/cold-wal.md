# What the peak's p99 consists of: a cold WAL, and a linger that adds to it

**Decision.** A compaction's snapshot gets a third of the disk once the log has outgrown it. That shortens the waits before a power cut, and so the peers' timeouts, which decide the longest wait at the cut.
The linger stays as it was: we held it back for 300 ms, and that slowed the catch-up.

The files are now [made beforehand](early-stock.md), so the cold spell is rare.

## How we knew

We had the primary write a row for each turn: every wait that `flow::Policy` hears of, the WAL's delay, the linger, and whether a snapshot was under way.
These are runs of `ten=600,cut` on an otherwise idle EPYC, whose one disk holds both WALs. Times are in ms.

| | the WAL's delay, mean | share of the time with a snapshot under way | inbound: median, p99 | outbound |
| --- | --- | --- | --- | --- |
| 2.5 to 5.4 s into the load, eleven runs | 21 to 74 | 0.6 to 0.8 | 13 to 40, 49 to 401 | 19 to 65, 72 to 436 |
| the successor after the rejoin, the same runs | 3.6 to 12 | 0.2 | 10 to 32, 19 to 727 | 15 to 115, 26 to 250 |

So the same load waits far less once the disk is warm. In every run the WAL's delay rose first, and the other waits followed:

1. A sync into a new file waits for the file system's own log, and [one into a recycled file does not](recycled-wal-files.md). With new files this disk barely takes two WALs of 240 MB/s.
2. The snapshot's pacer sees that queue, and shrinks its window to 32 KiB. The snapshot then takes seconds.
3. No file is recycled before the snapshot has ended. So the WAL goes on taking new files, and the queue stays.
4. A slow commit releases its packets in one burst. Requests yield to that, their wait sets the linger, and the linger reaches 45 ms within 60.
5. The peers measure all of it. A `tuned` peer's timeout grew from 100 ms to its limit of 400, and that was the longest wait at the cut.

The linger also rose to 45 ms in every takeover, for its whole backlog. It saved few packets there: a run had 1.28 to 1.32 a message with much of it, and 1.35 with none.
The SACK for a chunk that had timed out then took 80 to 100 ms, against 46 without the linger.

## What each change gave

| change | runs of `ten=600,cut` | kept |
| --- | --- | --- |
| The snapshot's guarantee | The WAL's delay is 17 to 19 ms in the first 1.5 s, and then 4, with a p99 of 22 in and 31 out over UDP. Without it, 90 to 248 throughout, but the host took 18 and 35 s from those two runs; it took 21 s from one with it, which had 63 and then 12. In `WalOnDisk.SnapshotThatTheLogHasOutgrown*` a segment grows to 17 MB against 51. | yes |
| Twice the slack under load, in place of four times | The cold spell's delay falls to 7 to 11 ms in the undisturbed runs. The warm p99 is no better, and snapshots come twice as often. | no |
| Writes of 4 MiB in place of 1 | 12 ms in the cold spell, in two runs. That is too little evidence. | no |
| No linger until input has been behind for 300 ms (84ec82e9) | Over IP, in turn with and without, leaving out three runs that lost 6 to 20 s to the host (728 and 560 with, 1,834 without): worst 434, 385, 417 against 407, 376, 433, 392. But 238, 69 and 193 associations waited over 250 ms, against 29, 24, 32 and 40, and outbound messages caught up later. | reverted |
| A sending backlog of 30 ms, with requests that yield at 24 ([cards](cards.md)), beside that gate and 2b4764a9 | Seven runs of seven over IP failed, with 831 ms to 6.3 s. The busiest peers never caught up. We did not separate the three. | no |

## Wrong guesses

We took the linger for a mere cost in a takeover, since a whole run had hardly fewer packets with it. But over IP the reserve is a tenth, and the packets that it saves in those 300 ms are what lets the successor catch up.

The suspects were the manifest's sync, the checkpoints, and `Wal::IsQuickerToBeginAnew`. A warm WAL has the first two as well, and its delay is 4 ms. We did not see the third happen.
