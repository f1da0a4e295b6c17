# A manifest names the last file of each segment

The WAL keeps a small manifest with the last file of each segment and the lineage that it belongs to. A file that the manifest names, and that is missing, empty or cut short, is a loss, and the application is told.
The writer updates it before the first sync of a new file counts, which costs one more overwrite and sync for each 4 MiB.

**The problem.** A lone primary held 6,000 SACKed messages and lost power, and its files were then changed as a check of the file system may change them. Without its last file, about 2,400 messages were lost, and `Spooled` said `damaged = false`.
Without any file, or with all of them empty, there was no `Spooled` at all. A chain of files recorded no end, so a shorter one looked whole.

There were three causes. The `.synced` mark of a missing file was thrown away, because a crash in a removal left the same. The note of what was revealed does not outlast a boot. And a WAL with no readable byte could not name its lineage.

| option | why not |
| --- | --- |
| Keep the marks, and remove each before its file. | The second thread made a mark after the SACKs had left, and beside a second disk did not sync it. So a file could be lost with no mark. Nor does an empty file name a lineage. |
| Have the second thread write the manifest. | It leaves the same window, which grows to many milliseconds while that thread recycles a segment. |
| List the next file of the stock before it is used, off the commit path. | Nothing then tells a listed file that was used from one that was not. The loss of an idle file would be told as a loss of messages. The writer would still have to list a file itself whenever the second thread is late. |
| Go by the position in the arbiter's record. | It is up to `arbiter.poll_ms` old, and a single gateway has none. The spool uses it as well, against a disk that was put back. |
| **The writer lists a file after its first sync.** | Chosen. It has no window and no false alarm. |

The manifest is overwritten in place, like the WAL's own files, so it needs no room and does not wait for the file system's log. Beside a second disk the commit waits at most the usual 2 ms for it.
Only the last file of a segment is listed, since any other leaves a gap in the offsets. Each entry has its own checksum, so damage to the manifest only takes evidence away.

**Its name.** It is called `00000000.synced`. Version 2.0.1 takes that for the mark of a file that is gone, and removes it. Under any other name, a rollback would leave a manifest of segments that 2.0.1 has rightly removed, and the next upgrade would report their loss.

**What it cannot show.** A disk that loses the manifest together with the last file looks like one that was put back. Only the record's position shows that, but for the last `arbiter.poll_ms`.

**Tests.** `WalTest.AnyFileThatIsMissingEmptyOrCutShort*`, `ThatHasLostEveryFileStillNamesItsLineage`, and `tests/disks/lost_files.py` on the real programs.
