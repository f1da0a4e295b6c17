# A lineage's end turned a pool's messages in doubt into finished ones

**Found by** the outside test of the operator's tools (tools-2).

**How it showed.** A backend died, and `mailbox export` listed 15,000 messages as `no_receipt`. After both machines had lost power,
the spool's export called about half of them `retained`. The rest were in no export.

**Cause.** A pool's copy was in doubt only if a later block named its reader as lost. The spool's export did not look for that block,
and the copies in files outlived it.

**Fix.** A lineage's end aborts every leg, so every reader of an ended lineage is lost. `RetainedBlock::ItemAt` says so for both
exports, from the lineage in the copy's name. That also covers a backend that has lost power with the pair, whose death nobody noted.

**Rejected.** To store the lost readers beside the files. That needs a new stored format and a write at every death, and it misses
the readers that were open at the end.

**Cost.** Files that stayed for one lost reader also hold other readers' copies of the same minute. After a lineage's end those are
listed as `no_receipt` too. The error is towards doubt, and nothing is fed back unasked.

**Tests.** `SpoolExport.HasAProxysCopiesInDoubtWithTheSparedFirst`, `TheOneList.HasEveryCopyOfAProxyWhoseLineageHasEnded`.
