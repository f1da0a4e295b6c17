# A lone primary with a bad disk waits

**Decision.** A primary with no standby and a bad disk stops confirming messages until one of the two is back. A stall costs only time,
whereas going on from memory would let the next crash lose what peers have seen acknowledged. An operator who prefers the associations can
set `wal.optional`.

**The problem.** With the mate gone, output waits for the WAL. If the disk is then full, failing or very slow, one
of two promises has to give: that associations stay up, or that what is confirmed is saved.

**First choice, and why it was wrong.** The first version struck the WAL from the record after 400 ms, erased it,
raised an alarm and went on from memory, on the grounds that a dropped association drops calls. But a crash after that
loses messages that peers have seen SACKed, including those that the erased WAL had held safely. It would be
reported, and it would still be loss that the gateway chose. A stall only costs time, and if it ends associations the
peers know exactly which messages were not acknowledged.

**Now.** A lone primary waits, says so (`wal_awaited`), and tries a new segment each second. The mate's return ends
the wait too, since a catch-up needs no disk. With a standby in sync a bad WAL is still struck from the record, as
nothing depends on it. Operators who would rather keep the calls can set `wal.optional`. The simulator draws both.

**The retry must be whole before anything leaves.** A failed write leaves a gap, and recovery falls back on the segment
before it. Output used to go on as soon as the new segment's first batch was synced, so a crash while its snapshot was
filling lost what had been confirmed since, and the associations too. Now output waits for the whole snapshot, and the
segment before the gap can be resumed.

**Slow, but not slow enough.** A disk that took 300 ms for each sync was never given up, and a message that needed a dozen
round trips through a small window stalled for over 3 s (simulator, about 3 in a million single faults). With a standby, a
disk is now also given up once its syncs have taken more than a quarter of the limit for 400 ms, with only short breaks.

**A quarter was still too much.** `hitch` seed 9130047600 had `wal.always`, a standby, and a disk that took about 50 ms for each sync. That was under the
quarter of `slow_ms` that counted as dragging. But 80 KB had to pass through a peer's window of 8 KB, a chunk at a time, and each chunk waited for the disk: 3,153 ms.
The delayed log that gave the seed its class had nothing to do with it. With a standby, the bound is now a tenth, 40 ms. The seed passes on the code of its day with that change alone.
