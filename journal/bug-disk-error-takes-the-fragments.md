# A disk error at a spool's release deleted its fragments

Status: mended. Found by a fresh reading.

**How it showed.** In a unit case, a spool held the first part of [a split message](bug-message-split-by-old-wal.md). The disk failed one read or write as the spool was released, or as a restart finished that release. The other machine's spool came later, and the message was never joined.

**Cause.** A spool that could not be cut down to its fragments was removed.

**Fix.** The file stays whole, and its readers get only its fragments. The cut is tried again each second, and the first failure raises `spool_failed`.

**Tests.** `SplitSpoolsOnABadDisk.*`, `SplitSpools.LeftoverThatTheDiskFailsToCutDownIsKeptAndRepeatsNothing`, and a mutant.

**Cost.** On a disk that is quite full, such a release frees no room until there is some for the fragments, about 4 MiB at most. If the cursor cannot be written either, a restart offers the spool again, under the same names.

**What failed.** At first a large file was removed to make room for its fragments. A second error, or a crash, then lost them.
