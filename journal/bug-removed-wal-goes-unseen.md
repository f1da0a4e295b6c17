# Files of the WAL could go missing unseen

Found by the second outside test of the record. Status: mended.

**How it showed.** Somebody removed a running gateway's `*.wal`. The pair still said "protected", and a lone primary later exited at SIGTERM with the only copy of 200 messages.
And if a segment's first file was missing at a start, its other files were recycled with 9,600 messages, and nothing was logged.

**Cause.** A write to a file without a name succeeds. And a removal was known only by the lack of the first file.

**Fix.** Each sync asks whether its file still has a name, and the other files are looked for once a second. If one is gone, the WAL counts for nothing, and a new one is written.
The outside test of this fix added files that are emptied, and an earlier process's files that stand in for an unwritten spool.
A removal now begins with an empty file, `N.wal-removal`. A segment that lacks its first file without that mark is salvaged.
A missing *last* file still looks like [a WAL that was put back](bug-old-wal.md), and is told as that is.

We considered a note of each living segment in place of that mark. Version 2.0.0 would leave such notes behind, and the next upgrade would take them for lost segments.

**Tests.** `WalTest.FileThatSomebodyHasRemoved*` and `LongSegment.ThatLacksItsFirstFile*`.

**Cost.** A `statx` at each sync, and one more sync of the folder at each removal. If 2.0.0 has died within a removal, the upgrade may spool the rest of that segment, flagged.
