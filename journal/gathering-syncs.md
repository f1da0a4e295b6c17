# Small batches share a sync

**Decision.** The primary keeps a batch of under 8 KiB open until 2.5 ms after the last one. It stops doing so for 100 ms whenever six such waits in a row have gathered nothing in their last third.
At 1,000 messages a second each way a disk takes about 145 TB a year, where it took 515 to 650.

## The problem

A sync writes the stream's last block and a block of parity, however little it brings. An echo makes three batches: the message, the answer, and the peer's SACK. The disks synced as fast as they could.

## Options

| option | why, or why not |
| --- | --- |
| Sync only for batches that a message waits for | It leaves two syncs of three. And an application waits for the third, in `Confirmed`. |
| Write the parity less often beside a second disk | The reader takes two sound parities for proof that it has the file's end. |
| Write sectors of 512 bytes | The device counts fewer bytes, but its flash wears as much. |
| The disks take turns | Each would lack confirmed messages half of the time, which [the grace](floor-of-a-commit.md) is there to prevent. |
| Each writer waits by itself | The two are out of step, and output waits for the later one. The link and the standby's turns save nothing. |
| The host lets input gather for longer | An acknowledgement wakes the loop, which then reads the input too. |
| **The primary seals later** | Both disks stay in step, and the simulator runs it. |

A fixed wait would hold a program that waits for each answer to 200 round trips a second. So the rule watches whether waiting pays.
The first test was whether a batch's facts were spread over a third of the interval. It halved the rate of a peer with 4 or 16 messages outstanding, whose answers are spread as widely: 1,722 and 4,631 a second, against 3,828 and 11,091.
Such answers all come soon after our output, though. So the test is now whether any fact came in the last third.

## Figures

Echoes of 250 bytes on 2,000 associations, with both WALs on loop devices in memory, so that the disk is no limit. The machine was busy, and each is one run of 6 s.

| messages a second each way | MB/s to each disk | at 8d79fdb8 | round trip, ms | at 8d79fdb8 |
| --- | --- | --- | --- | --- |
| 300 | 6.0 | 7.8 | 4.8 | 3.0 |
| 1,000 | 4.6 | 20.7 | 5.7 | 1.5 |
| 10,000 | 19.8 | 33.8 | 4.4 | 2.2 |

**The price is up to 2.5 ms each way under a light load.** At the rated load a batch has 8 KiB after a third of a millisecond. An interval of 1.5 ms would give about 220 TB a year (computed).
The simulator gathers only with `--shards`, so that the seeds of known bugs keep their histories.

## A thread that waits says so

The rule cannot see one application that waits for each commit while other facts keep coming, as an AMF's peers keep it. Under `hitless exec` Open5GS fell from 609 to 469 messages a second (one run each, on a shared disk).
So the library sends `Hurry` when a thread waits for an acceptance, and the batch is then sealed at once. Such a program wears the disks as it did with 2.0.1.
