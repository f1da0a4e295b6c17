# An unreadable block of zeros cost a spool its frame

**Found by** `BadBlockInASpool.AnywhereCostsNothing`, once a longer head had moved the end of the last frame a few zero bytes into the next block.

**How it showed.** With that one block unreadable, the spool was damaged and lost up to 64 KiB of messages. So it would be with any message that has 4 KiB of zeros.

**Cause.** A block that the disk refuses is read as zeros. The parity then found nothing to mend, and the reader took that for a failure.

**Fix.** It asks whether the stripe is whole. The WAL and the files of one stripe did so already.

**Cost.** None.

**Test.** `BadBlockInASpool.ThatHadOnlyZerosCostsNothing`.
