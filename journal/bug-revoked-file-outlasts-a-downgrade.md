# A revoked segment that an earlier version left can be taken for a later one

Review: new, found by attacking the stand-in. Status: open.

**How it shows.** Version c223497 removes the empty `N.wal` of a [revoked segment](bug-disk-given-up.md), but not `N.revoked`. If a later segment N is empty at a start, as after a crash just as it was made,
the old file is read in its place. By reading, its messages are then spooled again, flagged, and a sound WAL before it is spooled and not resumed.

**Cause.** Only the name ties the two files together.

**Not tried.** Removing such orphans at a start would cover all but an empty segment that the earlier version made itself. Until then, delete `*.revoked` after going back.

**Test.** `WalTest.KnownBugRevokedFileThatAnEarlierVersionLeftIsNotTakenForALaterSegment`.
