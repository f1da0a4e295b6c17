# A bad sector in an unused file of the WAL dropped every call

Found by the outside test of disks (disks-5). Status: mended.

**How it showed.** A sector of an empty file in the WAL's stock failed its reads. At the next restart a single gateway ended all associations, and called a whole spool damaged.

**Cause.** A file that cannot tell its place was taken for a lost last segment. That rule is older than the manifest.

**Fix.** The manifest names the last file of each segment before anything in it counts as synced, and any other lost file leaves a gap. So if the manifest is sound, lists every segment, and each segment reads whole, the file is no part of the WAL.
It is removed, and not used again. In any other case the old rule holds.

**Cost.** None.

**Test.** `WalTest.UnusedFileWithABadSectorLeavesNoDoubtBesideASoundManifest`.
