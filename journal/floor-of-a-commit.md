# The floor of a commit

The WAL is now written past the page cache, which takes up to half a millisecond off the p99. Nothing else that we tried was worth its cost, and the rest is mostly the disks' own time.
On the drill's loop devices the workload `rated` still misses its 3 ms, by 0.2. On the same disk without loop devices it passes.

All figures are from idle virtual machines of 32 cores, at the rated load, with four cores for each gateway and both WALs on one virtual disk. They are in ms. A star marks a run in which the host kept the machine's cores waiting for over 5 s in all.

## The floor

`tests/drills/disk_figures.py floor` has two threads do nothing but write 12 KiB and sync, each on one of the drill's disks. It then works out how long a message that came at a random moment would have waited. Cells are p50/p99.

| | one sync | until one disk has it | the first of two | both |
| --- | --- | --- | --- | --- |
| idle machine | 0.34/0.54, 0.31/0.52, 0.34/0.53 | 0.52/0.88, 0.48/0.85, 0.51/0.87 | 0.45/0.80, 0.41/0.75, 0.45/0.79 | 0.57/0.94, 0.53/0.89, 0.57/0.93 |
| beside the rated load with memory alone | 0.46/0.95, 0.43/0.87, 0.45/0.93 | 0.72/1.60, 0.67/1.73, 0.71/1.43 | 0.62/1.28, 0.58/1.48, 0.61/1.22 | 0.81/1.74, 0.76/1.82, 0.80/1.52 |

With memory alone a message takes 1.0/1.7, which includes the link's round trip. If the two delays are independent, the floor with both disks is about 1.8/3.0, or 1.75 times memory alone. That is an estimate, from adding the two spreads as squares.
The same runs gave the gateway 1.94/4.07, 1.83/3.59 and 1.91/3.68. So the median is within 0.1 of the floor, and the aim of 1.6 times is below it.

## What was tried

Runs of 5 s, by `tools/speed.py rated`. The switches are in 33f53c4c and 41040c93. Compare only within a series.

| first series | p99 |
| --- | --- |
| buffered writes | 3.64*, 4.23, 3.83 |
| direct writes, and 96 MiB of files ready at the start | 5.64*, 3.83, 3.03 |
| the same, with a second thread for the flushes | 7.42*, 3.90, 3.84* |
| the same as the second row, with a grace of 0.3 ms | 3.79*, 3.42, 3.77* |
| with no grace | 5.96*, 3.29, 2.68 |
| with no grace, and no trial of the disk | 3.75*, 3.47, 3.41* |
| with no grace, and buffered writes | 4.52*, 3.76, 6.34* |

| second series | p99 | CPU a message, µs |
| --- | --- | --- |
| **direct writes** | 4.07, 3.59, 3.68 | 30.6, 29.8, 30.6 |
| the writer has a core to itself | 4.10, 4.03, 4.44 | 29.9, 29.9, 29.9 |
| the loop has | 3.57, 3.44, 3.62 | 30.3, 30.2, 30.6 |
| both have | 4.07, 3.83, 3.89 | 30.3, 30.2, 30.1 |
| ordinary niceness | 3.92, 4.14, 3.94 | 29.9, 30.3, 30.2 |
| the loop gathers no input | 3.61, 3.56, 3.75 | 33.5, 33.2, 32.5 |
| `io_threads = 2` | 4.14, 4.85, 4.28 | 28.5, 28.2, 27.9 |
| the standby acknowledges only with its disk's report | 3.97, 4.01, 3.91 | 29.8, 29.8, 29.4 |

We guessed that the writer waited for a core. It waits 20 µs a run, and a core of its own only made the packet threads wait.
Direct writes by themselves gained 0.5 in the one undisturbed pair of runs, and 0.6 on average in [earlier ones](recycled-wal-files.md). That is no more than the spread between runs.
No grace would gain about 0.4, and might reach the aim. But then a disk that outlives the other would always lack some confirmed messages, so the grace stays.
A larger stock helps only the first seconds of a process, in which files are still being made. That is why runs of 5 s are worse than the workload's 30 s.

## Where it stands

| | p99 | |
| --- | --- | --- |
| 5 s, d15bcc54 | 6.98, 5.88, 6.90 | |
| 5 s | 4.09, 3.78 | 2.3 times memory alone, which had 1.75 and 1.63 |
| 5 s, without loop devices (403eb7bb) | 2.65, 2.68 | 1.5 and 1.6 times |
| the workload, once | 3.17 | fails |
| the same without loop devices | 2.39 | passes |

The third round of this version is left out of that table. The host took 1,512 s from the cores in 116 s, and even memory alone had a p99 of 162.

With one disk hanging for 200 ms in every 2 s, as p99/worst:

| | with the arbiter | without |
| --- | --- | --- |
| the primary's | 4.92/9*, 3.50/11, 2,047/2,313* | 3.33/7, 3.65/8 |
| the standby's | 3.38/8, 3.63/8 | 29.9/57*, 4.19/8, 3.52/7, 165/1,041* |

Peers resent only in the three worst of the starred runs. When both processes were killed, and started 250 ms later, no association ended, and the worst waits were 820, 834, 1,029 and 2,351*.

## The processor time

A message cost d15bcc54 25 µs, and costs 30 now. With memory alone it cost d15bcc54 26.1 to 26.9, and costs 26.6 to 28.5 now. So about 1 µs is new work, and the old WAL *saved* time: its slow syncs released output in large batches.
The faster the disk, the dearer a message, up to 34.5 µs without loop devices. One profile of each version showed twice as many wake-ups of the WAL's writer and of the packet threads, and half of the difference in the latter's kernel time.
We left it, since each way of batching more gave the latency back.

## The stall at a power cut

The worst of ten power cuts with shadowing, in alternating runs: d15bcc54 had 76*, 40, 39, 44 and 42. This version had 39 and 48, and with later changes elsewhere (403eb7bb) 46, 54 and 393*.
The first DATA leaves 23 to 29 ms after the cut in both. The median of the ten was 35 at d15bcc54, and 36, 36, 38 and 45 here. The later rise was not traced.

## At 0cd35284

`tools/speed.py rated rated,wal.always=false`, in turns with d15bcc54. The p99 was 3.60 ms against 1.58 with memory alone, and d15bcc54 had 5.82 and 6.26.
In the other three runs the machine's cores waited 145 to 186 s in all for their host: 45 and 57 ms here, and 125 at d15bcc54.
