# The log's bytes are written once

A fact is encoded once, into a counted block. The mate's feed, the link's thread and the WAL's thread all refer to that block, and the WAL's thread takes the checksum.

## The problem

At 600,000 messages/s the log is 180 to 215 MB/s. The loop went over each byte of it many times:

| | before | now |
| --- | --- | --- |
| primary | encoded and checked for the mate, and again for the WAL; copied to the link; zeroed, copied and summed for the WAL's record; copied to its thread | encoded and checked |
| standby | copied from the link, joined into a record, copied into a payload; and the WAL's five passes | the first three, and one copy for the WAL |

## The options

| | why, or why not |
| --- | --- |
| `absl::Cord` | It is just this. But Debian's build is not instrumented, so we expected ThreadSanitizer to miss its counts and report each hand-over. Not built. |
| One counted buffer for each turn | A turn's size is not known ahead, so a buffer either grows by copying, or a long queue of small turns holds much empty room. Not built. |
| **Pieces of 64 KiB blocks** | The writer goes on in a block of which others hold the beginning. Queues drop bytes in order, so little is wasted. Pieces under 1 KiB are copied. |
| Refer to each payload too, and copy nothing | A count that threads share costs more than 250 bytes do. Not built. |

The WAL's checksum is now taken later. A bit that flips in a batch that waits for a late disk is thus written as if it were sound, as one in a batch that waits for the mate always was.

## Measured

The core alone (`pair_speed`) could not show the gain: runs of one build took 970 to 1,520 ns a message on the shared host. It also turned out to run with no WAL.

Sharing has a price that copying hid. A block that is used again was last read by other cores, and small stores wait for each line, which one large copy does not.
A writer of 320-byte records, beside a reader on another core, took these ns for a record and some other work:

| lines claimed ahead | one pair of cores | another |
| --- | --- | --- |
| none | 256, 256 | 253, 323 |
| **1 KiB** | 137, 135 | 192, 187 |
| 4 KiB | 144, 145 | 188, 185 |

## The roofline of the WAL

Two of the drill's disks, both writing and syncing without a pause. Cells are MB/s of one, and then the median and the p99 of a sync, in ms.

| a sync of | 12 KiB | 256 KiB | 1 MiB |
| --- | --- | --- | --- |
| **a used file, direct** | 31; 0.37/1.0 | 544; 0.44/1.3 | 1,177; 0.88/1.7 |
| the same with `O_DSYNC` | 33; 0.33/1.2 | 556; 0.43/1.0 | 1,096; 0.91/1.6 |
| a growing file, buffered | 7; 1.6/3.6 | 140; 1.8/3.4 | 334; 2.3/67 |
| **a growing file, direct** | 6; 1.6/4.7 | 160; 1.6/2.9 | 445; 2.3/4.4 |

So used files carry a million messages a second with syncs of half a millisecond. A new process writes its first segments to growing files, which are now direct too.

## Compaction

The slack of 64 MiB lasted a third of a second, and each segment begins with a snapshot. With 20,000 associations that took about 5% of the primary's loop and 12% of the standby's, by a profile of the core.
It costs a sharded primary more, since an association that a follower lacks is left to the loop. A segment now lasts 50 µs for each association, up to four times the slack, and its snapshot goes in larger steps beside a heavy log.
Longer segments would cost less still, but a resumption replays the whole of one, at about 2 ms a megabyte, while the peers wait.

The standby applies a message in 0.5 to 0.7 µs with one thread.

## What is left

At 0cf8d46d, `ten=600` carried 152,000 a second each way with the WAL, and 227,000 with memory alone, of 240,000 on average (one run each). The WAL's thread was 17% busy, and the loop 89 and 91%.
So the disk is not the limit, and yet the WAL costs a third. We suspect that narrowed windows turn its longer round trip into a lower rate, but have not tested that.
The standby's loop was 60 to 67% busy at any of these rates, and is not sharded. Nothing was measured at a million messages a second.

[A later entry](cost-of-the-wal.md) traces that third.
