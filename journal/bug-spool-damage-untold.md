# A reader that released each batch was never told of a spool's damage

Review: new. Found by the outside test of the disks. Status: mended.

**How it showed.** One sector of a waiting spool went bad. The guide's loop got 2,794 of 3,000 messages and then `NoSpool`, which means that `Spooled` comes again. Nothing came.

**Cause.** The release of the last batch counted as the final one, and closed the reading before `ReadSpool` had returned its end. Only the end tells of damage that is found on the way.

**Fix.** A release is final only after `ReadSpool` has returned the end.

**Tests.** `Spools.ReaderThatReleasesEachBatchIsToldOfDamageAtTheEnd`.

**Cost.** Such a reader makes one more release for each spool.
