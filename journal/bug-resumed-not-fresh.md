# After Lost, a late worker was not told to commit its table again

Review: new. Found by the outside test of the libraries. Status: mended.

**How it showed.** Both gateways lost their state. In about one loss of five, one of three workers got a `Resumed` without `fresh`, took the new table for its own, and dropped the last copy of its entries.

**Cause.** `fresh` described the whole mailbox, so the first worker's first request cleared it for all. The workers return one by one, so a change of shares could also cut off the very commit that restored the state.

**Fix.** After `Lost`, the library sets `fresh` until the instance has committed in some batch, and all of that batch's commits are accepted. One accepted commit would not do, since a large table takes several.
A sole owner is exempt if a twin has stored anything meanwhile, which would be newer than its own state.

That fix let a worker that was seated late put back an entry that another had restored and then deleted. So the library marks the commits that restore, and the table keeps the tombstones of those keys for the whole lineage. A bid after `Lost` gets them with its part.

| where to keep the deletions | why not |
| --- | --- |
| Among the ordinary tombstones | Only the latest 65,536 are kept, which is seconds at the rated load. A worker may be paused for longer. |
| By the version at which the restoration ended | An entry that is changed and then deleted has a later version. |
| Charged to the table's limit | A table that was nearly full at the loss would stay so for good. They have a limit of their own, of the same size. |

The outside test of the clients then showed a late worker overwrite 2,400 newer values. The others' changes waited behind a backlog of messages, so its table seemed to lack them.
To fold all waiting changes into `Resumed` would leave those that are still on their way. So a restoring commit names the version that it is based on, and one that would undo a later write deposes its sender, which resumes fresh again.
At first any first commit was such a one, and the outside test of the fix had a message counted twice: its commit was dropped, and its effect restored. A commit that consumes an event now ends the restoration.

A gateway of 2.0.0 ignores the marks, so they are lost if it is the only holder of the table.

**Tests.** `TableCopies.LateWorkerResumesFresh*`, `TableCopies.WorkerResumesFreshAgain*`, `TableCopies.WorkerThatIsSeatedAfterADeletion*`, `Table.TombstoneOfARestoredKey*` and `TwinsAfterLost.*`.

**Cost.** A fresh `Resumed` can now have a table. In a lineage with restored keys, each change of the table takes one more search.
