# A torn batch passed for one with a flipped length

**Found by** the simulator, once other changes had redrawn `--class stops --seed 277`. A spool was called `damaged` though no disk was, after a write that a crash had cut short.

**Cause.** The reader tries each length that is one bit from the stored one, and calls the segment corrupt if the checksum then fits. The torn batch had the length 133, which is one bit from 5: a type, and a checksum of no bytes. That checksum is the segment's number, and the batch's position happened to equal it.

Our first guess was a write that lacked only its last byte, which can look like a flipped bit. The debugger showed that 82 bytes were missing.

**Fix.** No entry is empty, so that length is not tried.

**Test.** `Segment.TornBatchWhosePositionIsTheSegmentsNumberIsNoCorruption`.
