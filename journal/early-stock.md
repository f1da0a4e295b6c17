# The WAL's files are made as the associations open

**Decision.** The stock of written files grows to 48 KiB for each association, and to six times the slack at most, which is 384 MiB by default.
That ends [the cold spell](cold-wal.md), in which the first second of a peak went to new files. A machine writes those bytes once, and keeps the files through restarts.

## How we knew

We had the WAL's writer log each pass, with the kind of file and the time in each call. This is the primary in one run of `ten=600,cut,ip` on a Xeon, at 18691029. The full load begins at 2 s. Times are in ms.

| quarter of a second from | MiB to new files, to used ones | a pass: median, longest | inbound: median, p99 |
| --- | --- | --- | --- |
| 1.75 s | 0, 16 | 0.6, 2 | 4.9, 7.8 |
| 2.25 | 20, 35 | 1.1, 17 | 6.8, 12.8 |
| 2.75 | 50, 0 | 6.5, 21 | 14.6, 26.2 |
| 3.00 | 62, 0 | 6.1, 31 | 25.8, 66.1 |
| 3.50 | 0, 51 | 0.8, 4 | 6.1, 10.2 |

The light load had left 25 files. A heavy one has four times the slack, and needs about 80. The stock was only ever filled up to four, so the writer made the rest as it went.
On an idle EPYC a pass into new files took 10 to 21 ms at the median, and one into used files 1.5 to 3.

The folder's sync and the manifest took under 15 ms of those 250. The rest was the writes and the flushes themselves.

## The disk's limits

Two of the drill's disks, both written at once by a loop that does nothing else. Cells are MB/s of one.

| a sync of | used files, Xeon | EPYC | new files, Xeon | EPYC |
| --- | --- | --- | --- | --- |
| 256 KiB | 569 | 494 | | |
| 1 MiB | 971 | 1,178 | 581 | 488 |
| 4 MiB | 965 | 1,172 | 769 | 964 |

A WAL takes 250 MB/s at 600,000 messages a second. So the shared disk is no limit, even at twice that, and we did not shorten the stamps, the parity or the snapshots. We had expected it to be one, from the 400 to 550 MB/s of [an earlier entry](takeover-at-the-peak.md).

At 250 MB/s that loop waited only 2.9 ms for new files, against 1.6. The gateway waits several times as long, since its cores are full, and [each step of a sync waits for one](writer-in-real-time.md).

## The options

These are runs of `ten=600,ip` on an idle EPYC, in one sitting. Cells are the p99 of the whole run of 7 s, in ms. A star marks a run in which the host kept the cores waiting for 13 s in 37.

| | p99 | why, or why not |
| --- | --- | --- |
| as it was | 138*, 84 | |
| The slack grows by an eighth with each segment (a9c63093) | 104, 69 | Each segment still needs some new files, and snapshots come three times as often meanwhile. |
| **The stock grows with the associations** | 186*, 57 | No pass met a new file. |
| The same, and a batch that does not fit begins the next file (e4a2590c) | 54, 70 | It saves a flush for each file. No gain showed, and up to a quarter of a file stays empty. |
| All three | 37 | One run, and no pass met a new file in it, so we cannot lay that on the slack. |
| Files that are only allocated | | In the bare loop they were as slow as new ones on the EPYC (3.0 ms), and a third quicker on the Xeon. Not built. |
| All 384 MiB at every first start | | Every small gateway and every test would pay for it. Not built. |
| A stock that grows with the log's rate | | It would be written just when the disk is needed. Not built. |

At the rated load the stock is now complete before the first second has passed. It used to be made file by file, beside the first 3 s of commits.

**A file is made by direct writes of 256 KiB, and one sync.** Each piece used to be synced. We tried a sync for each MiB (b563a92b), so that a commit's flush could not find 4 MiB in a slow disk's cache.
The stock then grew at 140 MB/s in place of 300, and the longest pass of each quarter of a second took 8 to 12 ms in place of 3. We take it that a write waits for the file system's log, to note the file's time.

With [the writer in real time](writer-in-real-time.md) too, runs of 7 s on the Xeon had a p99 of 19 to 22 ms, and one of 207 with the rig's cores full. Our one run of 60 s had 271 ms, and a longest wait of 1,183.
Other work then kept the rig's cores 98% busy, and we did not trace it.

## The hard cases

One run each on the Xeon, at 600,000 a second over IP, with that slower growth.

| | what happened |
| --- | --- |
| The full load comes as soon as the associations are open | The stock had 18 files by then. For half a second the WAL went to new files, with a p99 of 42 and 50 ms. That of the whole 5 s was 49. |
| A machine rejoins with a formatted disk | Its WAL went to new files for 1.3 s. The primary's p99 stayed at 20 to 25 ms, since its own disk counts. |
| The primary's disk hangs for 600 ms in every 2 s | It began anew four times. The p99 was 27 ms. |
| The standby's hangs for 900 ms in every 2.5 s | It began anew three times, and the p99 was 28. |

So `Wal::IsQuickerToBeginAnew` did not feed itself: the disks wrote no more than usual, and met no new file.
The second run failed all the same, with a wait of 723 ms. The survivor's only disk stood still for 111 ms just before its mate came back. We take that for the formatting, which the rig does on the same real disk.

## The price

- A gateway with 8,000 associations or more takes 384 MiB of its disk, or an eighth of the room if that is less, whatever its traffic.
- A restart reads each unused file in thirteen places, to be sure that it is unused. With 20,000 associations and a light load, a start then took 378 and 438 ms, against 255 and 276 at 18691029.
  Those reads are now asked for together, and it takes 288 and 300. The longest wait after both processes were killed was 761 and 856 ms before, 1,068 and 1,119 in between, and is 839 and 951.
- Each measurement of the free room looks at every file. It took 27 ns a message at the peak, so it now comes after an eighth of the stock has been written, and no longer after each 4 MiB.
- A stock that is ready sooner made `WalTest.FileThatSomebodyHasRemovedConfirmsNothingMore` fail once. The writer had left a removed file for the next without a look, and confirmed a batch. It now looks first.
