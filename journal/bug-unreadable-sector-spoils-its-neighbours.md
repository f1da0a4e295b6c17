# One unreadable sector cost far more than its block, in spite of the parity

Found by the outside test of disks (disks-1 and disks-2), on real file systems over a failing device. Status: mended.

**How it showed.** With one sector of a spool unreadable, a restart lost 2,752 of 3,000 messages. With one in the WAL, a single gateway ended every association and lost up to 106. A *zeroed* sector cost nothing, and that was all that our own sweep had tried on real disks.

**Cause.** We had modelled a bad sector as an error of the read that touches it. Linux does two other things. A read that runs into it returns a short count, which the spools took for the end of the file.
And readahead fills folios of many blocks, all of which then fail, so the parity of one block could not help.

**Fix.** There is one way to read a stored file, for the WAL, the spools, the retained reads and the exports.

- `host::ReadStored` reads on until the file ends or fails. The file is opened without readahead. A block that fails is read again past the cache, since another program may have left a failed folio there.
- `ReadAround` divides a read that fails into blocks, and gives zeros for the bad ones.

We looked for the same mistake elsewhere, and found two.

- The search for a spool's next frame skipped a whole unaligned window that touched a bad block. A bad sector in a stripe's parity could so hide the first frame of the next stripe.
- A file of retained reads had no parity, and one unreadable sector hid all of it. It now ends with the parity of a spool's stripe. That lies behind the size in its name, so 3.0.0 reads the file as before. We first overlooked damage to the parity itself, which an existing test caught. Such a file is fetched again too.

A sweep of random sectors in every kind of file, on ext4 and XFS, then lost nothing. But each restart took 1.2 s in place of 0.1 s, and a peer with carrier timers gives up after 0.7 s. The recovery had waited a second for the error to pass.
It now waits only if the parity cannot make up for the block.

| option | why not |
| --- | --- |
| Only `POSIX_FADV_RANDOM` | A backup that has read the file leaves a failed large folio, and our reads then fail on all of it. |
| Only the direct read | Each of the folio's blocks would first try the bad sector again, and a real disk takes seconds for each try. |

**Cost.** A spool that is not in the cache is read without readahead, 64 KiB at a time. A file of retained reads takes 8 to 12 KiB more.

**Tests.** `BadSectorInALargeFolio.*`, `BadBlockInASpool.AmongTheParitiesBetweenTwoStripesCostsNothing`, `Archiving.OneBadSectorAnywhereCostsNoRead`.
