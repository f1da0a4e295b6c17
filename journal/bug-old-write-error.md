# An old write error made the next process call its WAL corrupt

Found by the outside test of disks (disks-6). Status: mended.

**How it showed.** One sync of a single gateway failed, and the disk was then sound. A restart within a second ended every association.

**Cause.** The parity goes through the cache, and the stream is written directly. When the direct write failed, `WalFile::Sync` returned without `fdatasync`. Linux keeps the cached write's error until somebody collects it, and that was the recovery.

**Fix.** `Sync` calls `fdatasync` whether or not its writes have succeeded.

**Cost.** None on a sound disk.

**Test.** `WalTest.FileThatFailsAWriteLeavesNoErrorForTheNextProcess`.
