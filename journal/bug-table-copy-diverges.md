# A worker's copy of the table stayed wrong

Review: new. Found by the outside tests of the libraries and of the record, and by a new random test. Status: mended.

**How it showed.** A worker that committed after each message answered with a value that the gateway and the other workers did not have, with no fault.
At the end of a lineage, an older `TableChanged` undid a worker's accepted write in the copy that it was to commit again.

**Cause.** The library leaves out a change that the worker's own commits override, but it did so once, in `Receive`, and only for the present lineage. There were three holes.

1. A commit for an earlier event of the batch came after that filter, and before the change was applied.
2. The filter died with its lineage, while its events still waited ahead of `Lost`.
3. A commit for a `Deposed` or a `SendFailed` took effect in the next ownership if its `Resumed` was in the same batch. That `Resumed` then replaced the copy by one without the write. Three of forty random runs showed this once the first two were mended.

**Fix.** A batch's changes come first, as one event. A `Resumed` begins its batch, and its table takes them in. The filter lasts until `Lost` is received, and hears of commits that are written off.
Python takes events one at a time, so there a commit also removes its keys from a `TableChanged` that is not taken yet.

To end the batch before each change was the first proposal. A relay's changes and messages alternate, so its batches would have shrunk to one turn of the gateway each. A change could always come ahead of older messages, so moving it forward breaks nothing.

At first the changes behind a `Resumed` waited for the next batch. A tester showed that a late worker then restored its table over writes of which its library already knew.
It also put back what had been deleted, so a fresh `Resumed` is followed by those deletions.

**What is left.** A change that the gateway had not yet passed on when its state was lost is only in its writer's copy, and in the spool.

**Tests.** `TableCopies.*`, `RandomTableCopies.*`, and `test_a_commit_overrides_a_change_that_is_not_taken`.

**Cost.** One more copy of each change, and one more `Receive` at each change of workers.
