# A flipped bit in the WAL's last batch passed for a torn write

Review: B10. Found by an outside review. Status: mended.

**How it showed.** In the simulator, once bits could flip anywhere. A SACKed message was lost and the spool was called exact, or an accepted commit was undone without a word.

**Cause.** Damage counted as corruption only if a later batch said that the damaged one had been synced. Nothing says that of the last.

**Fix.** An entry that is whole but for one bit is corrupt, since a write that was cut short hardly ever leaves that. A CRC is linear, so one pass finds it out. The entry is not repaired.
Wider damage to the last write still looks torn. It is then [a WAL that has lost its last moment](bug-old-wal.md): the application is told, and no spool is exact.

**Tests.** `Segment.AnyFlippedBitInTheLastBatchesIsCorruptionThoughNothingVouchesForThem`, and a mutant. The simulator now flips bits in every batch.

**Cost.** A torn entry of n bits passes for a flipped one with a chance of n in 2^32. The associations then end, and nothing is lost.

**Rejected.** Revealing a batch only once a later one vouches for it would find any damage, but every message would wait for two syncs.

Attacked: every bit of a node's WAL was flipped in turn, with and without prepared zeros after it. None left a shorter WAL that passed for sound (`FlippedBit.*`).
