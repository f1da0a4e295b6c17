# A revoked segment that an earlier version left could be taken for a later one

Review: new, found by attacking the stand-in. Status: mended.

**How it showed.** Version c223497 removes the empty `N.wal` of a [revoked segment](bug-disk-given-up.md), but not `N.revoked`. If a later segment N was empty at a start, as after a crash just as it was made,
the old file was read in its place, and its messages were spooled again.

**Cause.** Only the name tied the two files together.

**Fix.** The empty file that a revocation leaves is read-only, and only such a file stands for `N.revoked`. No version makes a segment that is read-only. The mode is there before the exchange of names, and takes no block.

**Test.** `WalTest.RevokedFileThatAnEarlierVersionLeftIsNotTakenForALaterSegment`.

**Cost.** Whoever moves a `state_dir` must keep the files' modes: a revoked segment whose empty file has been made writable counts as erased. A file that the earlier version left takes room until its number is used again, or it is deleted by hand.
