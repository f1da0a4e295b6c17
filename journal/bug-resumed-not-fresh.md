# After Lost, a late worker was not told to commit its table again

Review: new. Found by the outside test of the libraries. Status: mended.

**How it showed.** Both gateways lost their state. In about one loss of five, one of three workers got a `Resumed` without `fresh`, took the new table for its own, and dropped the last copy of its entries.

**Cause.** `fresh` described the whole mailbox, so the first worker's first request cleared it for all. The workers return one by one, so a change of shares could also cut off the very commit that restored the state.

**Fix.** After `Lost`, the library sets `fresh` until the instance has committed in some batch, and all of that batch's commits are accepted. One accepted commit would not do, since a large table takes several.
A sole owner is exempt if a twin has stored anything meanwhile, which would be newer than its own state.

**What is left.** A worker that is seated late cannot tell an entry that nobody has restored from one that another has restored and then deleted. It puts both back (`KnownBugWorkerThatIsSeatedAfterADeletion*`). Before, it dropped both, which lost last copies.

**Tests.** `TableCopies.LateWorkerResumesFresh*`, `TableCopies.WorkerResumesFreshAgain*` and `TwinsAfterLost.*`.

**Cost.** A fresh `Resumed` can now have a table.
