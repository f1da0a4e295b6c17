# The WAL lies in recycled files

A segment of the WAL is a chain of 4 MiB files that have been written before, so that a sync only overwrites. Each sector bears a stamp
with a salted CRC, and a sector with any other stamp reads as zeros. The core's reader therefore sees what it saw in a zeroed file, and has not changed.

## The problem

The WAL set the latency. Each sync of a growing file waits for the file system's own journal. On the drill's disk a durable append of 4 KB took
900 µs at the median, against 145 to 168 µs over blocks that had been written before. Space that was only allocated took 804 to 840 µs.
Only a successor's first 16 MiB were written beforehand.

To write zeros ahead of every byte doubles what the disk must take. A file that has been used needs no zeros, but its old records must not pass for new ones.

## Telling old bytes from new

| option | why, or why not |
| --- | --- |
| The records' CRC, which starts from the segment's number | It calls a recycled file corrupt whenever the two numbers differ in one bit, because the stale record passes for a flipped bit (measured). |
| The same CRC, started from a random salt | That mends the one case. But every clean end is then followed by rubbish, so each restart reports a torn write and searches megabytes for a later entry. And the test for a flipped bit accepts 8 L of the 2³² syndromes for a record of L bytes, so rubbish that announces a megabyte is called corrupt once in 500 (computed, not measured). The simulator's disk would need stale bytes too. |
| **A salted stamp on each sector** | It costs 20 bytes in 512. The stamp is out of reach of any payload. A torn write leaves zeros, which the reader and the simulator know already. |

Two salts never give the same CRC for the same bytes, so a stale stamp is never valid. A stamp that is wrong in one bit is accepted:
otherwise one flipped bit in the last sector would shorten the WAL unnoticed.

The salt is the file's name, and the stamp says where in the WAL the file belongs. So the rename that empties a file is made in the background, long before
anybody knows what the file is for, and a commit never waits for a change of metadata. A name that told the segment would have needed a rename and a sync of the folder on the path of a commit.

## Smaller choices

- **The last block is written again** until it is full, as the page cache did before. Padding each sync to 4 KB would make the files of a quiet gateway 40 times as large as its log.
- **A chain, and not one file for each segment.** A segment has no bound, and its first life would be slow unless 160 MiB were written at every start.
  The stamp has an offset and not an index, so a file can end anywhere. The writer thus changes files between two syncs, at no cost, and leaves a growing file as soon as the stock has one.
- **A segment exists while its first file does.** Removing the last file first would let a crash leave an earlier state of a WAL that the record still names.
- **Buffered writes.** `O_DIRECT` gained little (below), does not work on every file system, and hides a missing sync from the drill's power cut.

## After a rollback

d15bcc54 cannot see these files. After a rollback it leaves them in place, and numbers its own segments from 1 again. The first reader ordered both kinds by number.
So at the next upgrade it took an ended lineage for the last, and spooled the living one; `upgrade-spool` of `tests/promises` found that. With equal numbers it refused to start.

| option | why, or why not |
| --- | --- |
| Plain files are always last | Wrong after a crash just after an upgrade, when they are first. |
| Order by the headers' epochs | Epochs compare only within a cluster, and a single gateway draws a new one at each cold start. |
| Order by the files' times | Clocks step, and copies lose them. |
| Leave d15bcc54 an empty segment with a high number | It removes that with its WAL, and begins at 1 after its next start. |
| **Rename plain files before the first change to the WAL** | A file that still has its plain name is then later than all others. |

The new name, `7-was-1.wal`, has the segment's place and the number that its CRCs start from. The rename waits for the first write or removal, so an upgrade that fails to start leaves d15bcc54 its WAL.
From then on those files are only an earlier state of the WAL, which d15bcc54 had better not see. The price is that an old plain file that somebody copies into the folder passes for the latest, as a WAL that is put back does.

## A sync that has failed

Linux reports a failed write once, marks the pages clean, and goes on serving them from its cache. A recovery used to log a failed sync and resume all the same.
Now such a segment is read, so that it can be spooled, and is never resumed. A second recovery would get no error, so every recovery drops the file's cached pages after its sync, and reads what the disk has.

## Measurements

`rated` at half scale for 10 s, with lean peers, on eight cores of a machine whose other cores were compiling. The load generator itself ran 9 ms late in every run, so only the medians mean anything.

| | p50, ms |
| --- | --- |
| growing file | 2.84 |
| recycled, buffered | 1.58, and 1.54 without real-time priority |
| recycled, `O_DIRECT` and `fdatasync` | 2.78, and 2.47 without real-time priority |
| memory alone | 0.80 |

Those runs could not show a p99, and that hid a mistake: the writer kept its real-time priority, although a prototype's syncs had stalled with it on loop devices. The cause of those stalls is still unknown.

On a quiet machine of 32 cores, whose one disk takes 1.5 to 2 ms to sync and holds both WALs, `rated` ran for 5 s, three times each. Commit 46470aa8 has the switches. Cells are p50/p99 in ms.

| writer | files | runs |
| --- | --- | --- |
| real-time | d15bcc54: one growing WAL | 4.0/7.2, 6.4 and 7.6 |
| real-time | two growing WALs | 4.4/15.0, 4.5/15.2, 4.2/9.0 |
| real-time | 16 MiB in stock, refilled at once | 6.9/20.0, 7.5/22.2, 6.6/20.8 |
| real-time | the same, never refilled under traffic | 4.8/17.4, 4.5/17.6, 3.2/8.6 |
| real-time | 96 MiB in stock, never refilled under traffic | 4.8/17.6, 3.2/17.1, 3.5/17.6 |
| **ordinary** | **16 MiB in stock, refilled at once** | **2.2/4.2, 1.9/4.8, 1.9/3.8** |
| ordinary | 96 MiB in stock, never refilled under traffic | 2.0/4.0, 1.9/3.0, 2.0/4.4 |
| ordinary | the same, with `O_DIRECT` | 1.8/2.8, 1.8/3.2, 2.0/3.6 |
| | memory alone | 1.0/1.7 |

The first guess was that filling the stock held up commits. The priority was nearly all of it. The p99 is now 2.2 to 2.8 times that of memory alone, so the aim of 1.6 is missed on that disk.
A larger stock gains little, and only until the first segment has been recycled, so every start would write 96 MiB for a few seconds' sake.
`O_DIRECT` may gain another half millisecond, but the runs overlap. It is the next thing to try, once the drill's power cut can lose a direct write.

The writer still has the process's niceness of -10. If neighbours starve it all the same, that looks like a late disk, and the mate's disk carries the commits.

`O_DIRECT` was adopted later: see [the floor of a commit](floor-of-a-commit.md). So were [a larger stock](early-stock.md), and [real time](writer-in-real-time.md), once the cause of its stalls was known.
