# A bad sector cost its whole batch, and passed for a torn write at the end

Found by the sweep of the disks, after [the salvage](bug-damaged-wal-is-deleted.md) was built. Status: mended.

**How it showed.** One zeroed sector of a single gateway's WAL cost all 19 messages of its batch, of which it had touched two. In a spool it cost up to two blocks of 64 KiB.
After a power cut, the same sector in the last batch lost messages, and `Spooled` did not say `damaged`.

**Cause.** A checksum covers a whole batch or block. And only a later batch could vouch that an earlier one had been synced.

**Fix.** Both kinds of file now have parity (`base/parity.h`), which restores any one block of 4 KiB. So a bad sector costs no message at all, and the WAL can still be resumed.
A sum of the blocks' checksums finds the block, so a flipped bit or noise is mended too.

- A WAL's file ends with two blocks of parity, which the syncs write in turn. A restored block is written back. If the older parity cannot be met, something synced is lost, and the application is told.
- A log that has been quiet for a second or two, or is closed, syncs once more. The outside test of this fix had found that two bad blocks in its last sync passed for a torn write. They still do if the power fails sooner.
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
