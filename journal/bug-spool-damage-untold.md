# A reader that released each batch was never told of a spool's damage

Review: new. Found by the outside test of the disks. Status: mended.

**How it showed.** One sector of a waiting spool went bad. The guide's loop got 2,794 of 3,000 messages and then `NoSpool`, which means that `Spooled` comes again. Nothing came.

**Cause.** The release of the last batch counted as the final one, and closed the reading before `ReadSpool` had returned its end. Only the end tells of damage that is found on the way.

**Fix.** A release is final only after `ReadSpool` has returned the end.

**Tests.** `Spools.ReaderThatReleasesEachBatchIsToldOfDamageAtTheEnd`.

**Cost.** Such a reader makes one more release for each spool.

## A spool of which nothing could be read

Found by the outside test of the parity. Status: mended.

**How it showed.** Two bad blocks took all of a small spool. The log had `spool_damaged`, and no application heard of it.

**Cause.** Only the file says whose it is.

**Fix.** Once no machine within reach has a better copy, `spool::Notices` gives every application an empty spool that says `damaged`. It is copied and released like any other, so each is told once, through any restart.
A notice is withdrawn if its spool turns up before it is read. The file stays for the operator. One that cannot even be opened may be sound, and is told only after ten minutes.

A second file with the label in its name would tell just the owner. But it does nothing for the spools of 2.0.0, and that version would leave it behind.

**Tests.** `BadBlockInASpool.ThatLeavesNothingOfItIsTold`, `ThatHasHiddenAllOfIt*` and `UnsavedSpool.OfWhichNothingIsLeft*`.

**Cost.** The other applications are told in vain, and so is the owner if the file was a leftover or provisional, or an absent machine has a copy. The notice's lineage is made up. A primary of 2.0.0 offers it without `damaged`.
