# The WAL leaves a removed file without noticing

**Found by** the unit test `WalTest.FileThatSomebodyHasRemovedConfirmsNothingMore`, which failed once after [the stock had become quicker](early-stock.md).

**How it showed.** Somebody removed the file that the WAL was writing. The next batch was confirmed all the same, and no loss was reported.

**The cause.** Only a sync looked whether its file was still there. A batch that began a file of the stock made no more syncs of the present one. The loss was then found only at the next `Restock`, which looks at all files.
The test had passed because the stock's first file took longer to make than its two batches did.

**The fix.** The writer looks at a file before it leaves it, which costs one system call for each 4 MiB. A file that is removed later still waits for that `Restock`.

**The test.** `WalTest.FileThatSomebodyHasRemovedIsNotLeftUnnoticedForOneOfTheStock`.
