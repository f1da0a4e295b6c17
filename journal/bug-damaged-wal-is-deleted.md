# A WAL that could not be read to its end was deleted

Found by the outside test of the disks. Status: mended.

**How it showed.** A single gateway held 5,000 SACKed messages, and was restarted. One `read` of its WAL failed once. The gateway ended the lineage and removed the WAL, and the application heard of nothing.
With one zeroed sector instead, about 4,940 messages were lost, and `Spooled` said `damaged=False`.

**Cause.** The host gave up on a file at its first error. Recovery stopped at the first flaw, since no store can apply facts behind a gap. The spooler then removed every segment.

**Fix.**

- A failed `open` or `read` is repeated for a second. A block that still fails reads as zeros, and the rest of its file is read. An error that is not the disk's, such as `EMFILE`, stops the start.
- The reader finds the intact batches behind a flaw. `node::Salvage` makes a copy of their messages, sends, checkpoints and table entries, which goes to the spool. That spool says `damaged` to every application, even if it is empty.
- A lone primary whose note knows of more than its WAL holds says so too.
- A damaged segment's files move to `state_dir/damaged-wal`.
- A segment's first file can be one block long. If that block was zeroed, the whole segment passed for a half-removed one. Its size now tells it.

| option for what is behind the gap | why not |
| --- | --- |
| Apply the facts leniently | Every fact's check would need a second mode, in the code that keeps the followers honest. |
| Take every message, with no change of format | A message's fact has no tags. So a sector that hits an association's opening, or a snapshot's first batch, takes all its messages. And up to 256 MiB of consumed messages would come again. |
| Parity in the files | It rewrites a second block at each sync. |

So each batch now ends with its lineage and with *signposts*: the names of associations that were introduced in the last 4 KiB, and now and then how far each mailbox is consumed. Earlier versions ignore those bytes.
A WAL of 2.0.0 has none, so its salvage may repeat more, and may lack names.

**Tests.** `BadBlockInTheWal.*`, and the tests of failed reads in `tests/host/wal_test.cc`. The original case now loses nothing with the failed read. With the zeroed sector it lost 4 and 14 messages, and said so.
`tests/disks/sweep.py` fails each call of a start and zeroes each sector. None of 472 failed calls lost a message, nor did any of 213 sectors of a pair or its arbiter. Each of 121 sectors of a single gateway cost at most two blocks, and every loss was told.
The simulator now counts what is intact behind damage as held, and checks each removal of a spool's file as it does a segment's.

The outside test of this fix found that a salvaged spool revived table entries which were deleted behind the flaw. Those deletions are now applied to the copy from before it. A stale copy on the mate can still revive them, as it can beside any partial copy.

**Cost.** Each batch has 12 bytes more. Standings add at most 3% to the log, and names about 200 bytes for each association to a snapshot. A spool can say `damaged` though the mate's copy has filled the gap.

**Later.** A bad sector still cost its whole batch, until [the files got parity](bug-bad-sector-costs-its-batch.md).
The sweep first allowed the loss of one spool block, and failed three times on a sector that lay across two.
