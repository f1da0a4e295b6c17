# A spool that had just been removed passed for damaged

A file that vanishes [now counts as damage](seal.md), unless the command has removed it.

Review: new. Found by a tester. Status: mended.

**How it showed.** An application read a spool within a second of `hitless spool remove`. It was told that the spool was damaged, and the gateway raised `spool_damaged`, though the disk was sound.

**Cause.** The command removes the file, and the gateway looked for that only once a second. A file that is missing reads like one that is cut short.

**Fix.** The gateway also looks before it calls a block damaged. If the file has gone, it logs `spool_removed`, and the reader is told that there is no spool.

**Test.** `Spools.OneThatIsRemovedUnderItsReaderIsGoneAndNotDamaged`.

**Cost.** One listing of the folder for each block that cannot be read, on the spool's thread.

Attacked: on real programs, spools that were removed just before and during a read raised no `spool_damaged`, and the mate's copy was read in full if it was left.
