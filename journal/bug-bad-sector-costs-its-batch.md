# A bad sector cost its whole batch, and passed for a torn write at the end

Found by the sweep of the disks, after [the salvage](bug-damaged-wal-is-deleted.md) was built. Status: mended.

**How it showed.** One zeroed sector of a single gateway's WAL cost all 19 messages of its batch, of which it had touched two. In a spool it cost up to two blocks of 64 KiB.
After a power cut, the same sector in the last batch lost messages, and `Spooled` did not say `damaged`.

**Cause.** A checksum covers a whole batch or block. And only a later batch could vouch that an earlier one had been synced.

**Fix.** Both kinds of file now have parity (`base/parity.h`), which restores any one block of 4 KiB. So a bad sector costs no message at all, and the WAL can still be resumed.
A sum of the blocks' checksums finds the block, so a flipped bit or noise is mended too.

- A WAL's file ends with two blocks of parity, which the syncs write in turn. A restored block is written back. If the older parity cannot be met, something synced is lost, and the application is told.
- A log that has been quiet for a second or two, or is closed, syncs once more. The outside test of this fix had found that two bad blocks in its last sync passed for a torn write. [A later fix](#damage-to-the-very-last-sync) covers a power cut that comes sooner.
- A spool has its parity after each 4 MiB.

| option | why not |
| --- | --- |
| A checksum for each fact | The messages in the sector are still lost, and so are the calls. The end still looks torn. |
| Parity in the block after the last, within the same write | It is nearly free: 242 µs for a sync of 8 KiB, against 237. But the next write destroys it, so a power cut in that write leaves none. Under load most power cuts come during a write. |
| A second direct write, before the stream's | 361 µs. |
| **A second write through the cache, begun with `sync_file_range`** | 298 µs. |

Those are medians of 1,000 syncs each, taken in turn on one shared ext4 disk. We had rejected parity before, for its cost.

**Tests.** `BadSector.*` spoils every sector and block in three ways, and beside every subset of a torn write. `BadBlockInASpool.*` zeroes each block, and fails its reads.
`tests/disks/sweep.py` now allows no loss at all.

**Cost.** Each sync writes one more block elsewhere, so a disk whose operations are rationed takes twice as many. A small spool takes 12 KiB.
A WAL that is copied while it is being written may now count as damaged, since its parity is later than its blocks. It is then spooled, and not resumed.

Version 2.0.0 reads both kinds of file, and ignores the parity. Its own files have none, so a bad sector in them is salvaged as before. So are two bad blocks within 4 MiB.

## Damage to the very last sync

Two bad blocks in the last sync before a power cut still passed for a torn write, so their messages were lost untold. We had thought that only a second sync before each SACK could tell the two apart.
But a torn write leaves what was there before, and damage leaves something else. They looked alike only because new files were filled with zeros.

The files of the stock are now *primed*: each sector bears a stamp before its use, either of an earlier use or of the filler. A sync whose parity cannot be met, and which has no such sector left, has ended. So its loss is told.
If the latest parity is one of the two bad blocks, zeros or noise behind the older one are told too.
A file that grows, or comes from the backlog's reserve, reads as zeros. There the only WAL writes its other parity after the sync, and before it confirms anything.

| option | why not |
| --- | --- |
| A second sync for every file | It doubles the disk's part of each message's wait, for a lone primary and a single gateway. |
| To tell of every unmet parity | Under load most power cuts tear a write. Each would then be called damage, and a pair would resume nothing. |

**Tests.** `BadSector.TwoInTheVeryLastSyncAreTold`, and `BadSectorInAPrimedFile.*` with every pair of blocks and 60 torn writes.

**Cost.** One more synchronous write of 4 KiB for each sync of a lone WAL, while its stock is empty. One read of each recycled file, and one rewrite of each that 2.0.0 has left in the stock.
If the older parity and the stream's last block both go bad, the WAL now counts as damaged though the block can be restored: the lost parity might have been the later one.
A disk that gives a block's former content back has lied about its sync, and still looks like a torn write.

## A file that has lost its end

The outside test of that fix cut the last file short, or zeroed it to its end. Both parities were then gone, and 23 of 30 messages were lost untold: such a file looked like one of 2.0.0, or one whose first write was torn.
So after a file's first sync the keeper makes an empty file beside it, `NAME.synced`. A marked file without a parity is damaged, even if nothing at all is left of it (`WalTest.FileThatHasLostItsEnd*`).
The batches could have told the version instead, but not for a file that has lost them all. No commit waits for the mark, so it is missing for about one sync of the folder. It costs that sync for every 4 MiB of a lone WAL.
