# A revoked segment that an earlier version left could be taken for a later one

Review: new, found by attacking the stand-in. Status: mended.

**How it showed.** Version c223497 removes the empty `N.wal` of a [revoked segment](bug-disk-given-up.md), but not `N.revoked`. If a later segment N was empty at a start, as after a crash just as it was made,
the old file was read in its place, and its messages were spooled again.

**Cause.** Only the name tied the two files together.

**Fix.** A revocation makes both files read-only, and no version makes a segment so. A writable empty segment does not stand for a read-only `N.revoked`. If both are writable the file is read, since their modes were lost.

**Test.** `WalTest.RevokedFileThatAnEarlierVersionLeftIsNotTakenForALaterSegment`, `WalTest.RevokedSegmentIsRecoveredThoughTheFilesHaveLostTheirModes`, `CrashInARevocation.*`.

**Cost.** A file that the earlier version left takes room until its number is used again, or it is deleted by hand. If its mode is lost as well, it can still be repeated, flagged.

Attacked: with only the empty file read-only, `chmod -R u+w`, or a WAL that was revoked before this rule, dropped SACKed messages without a word. That is the second test. A crash at each step lost nothing. One after the exchange left the file writable, and so a repeat after a downgrade; the mode is now set first. Losses of power were only read.
