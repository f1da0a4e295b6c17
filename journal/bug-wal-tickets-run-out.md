# The WAL confirmed nothing after its 16,777,216th segment

Review: B7. Found by an outside review. Status: mended.

**How it showed.** A machine was given an empty segment with that number, as it would have after about two years with `wal.always`. No sync was noticed again, even after a restart.

**Cause.** A write's ticket packed the segment into 24 bits and the position into 40, and the 24 bits were compared with the whole number.

**Fix.** A ticket is a 64-bit count of the process's writes. Each batch takes the next ticket and the next position, so the one gives the other.

**Test.** `WalOnDisk.ConfirmsWhateverNumberItsSegmentsHaveReached`.

**Cost.** None. Tickets are not on the disk.

Attacked: a real gateway was restarted four times across each of the segment numbers 2^24, 2^32, 2^40 and 2^63. It confirmed every commit, and resumed from it.
