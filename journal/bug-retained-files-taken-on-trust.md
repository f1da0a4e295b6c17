# A damaged file of retained reads counted as a copy, and an export hid a gap

**Found by** the outside test of the [fix for new disks](bug-retained-reads-on-new-disks.md).

**How it showed.** A standby returned with one file cut to nothing. The pair was protected, the primary was given a new disk, and 30 of 500 reads were gone.
In another run the primary's disk was lost while a returning standby still fetched. The export had 506 of 4,500 reads, and exited with 0.

**Cause.** A file's name was taken for its contents. And only the lost disk knew which files the other had missed.

**Fix.** A gateway reads each file that it finds at its start, and until then its mate does not count those. After that it reads one file each second, so that damage or a removal under a running gateway is found too.
Its list names the damaged files. It fetches each again, and takes only a whole copy in its place. A mate that has the only sound copy fails `unsaved-reads` meanwhile.
A last copy that is empty is now fetched like any other damaged one. One that gives a read error still keeps the flaw, since that error may pass.

The primary keeps a sample in the pair's state of the files that only its disk is known to have: the oldest, the newest and fourteen between. A mate fetches the oldest last.
A new primary keeps those that it lacks, until it has them or they are released, dropped or three days old. An export fails if neither disk has one of them.
The sample is empty while both disks keep up, and lags by up to a second once it has begun. So a gap can still go untold if the sampled files are all fetched or released in the second before the disk is lost.

| other way | why not |
| --- | --- |
| Compare only the sizes at the start. | It misses a flipped bit. |
| Name every file in the state. | A day's absence would not fit into a checkpoint. |
| Number the files. | Releases are not stored, so after a restart a gap could not be told from a release. |

**Cost.** After a start, protection waits until the files have been read, for twice the time that the disk needs. The later checks read up to 2 MiB each second, on a thread of their own.

**Tests.** `test_a_damaged_file_does_not_count_as_the_second_copy` and the three after it, and `Archiving.AFileThat*`.
The expected failure for the gap removed a file from both disks by hand, which is not the fault that it was named for. The test now has a standby that takes no files, and a primary that loses its disk.
