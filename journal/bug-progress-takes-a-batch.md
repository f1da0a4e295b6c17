# In Python, a commit that did not cover a batch took it for received

Review: new. Found by a tester. Status: mended, by [the rule for batches](python-batches.md). Before that it was partly mended.

**How it showed.** A program received a batch, and called `commit_progress()` for earlier events before it read the batch. `QueueFull` from that call destroyed the batch, which never came again: 182 of 301 messages.

**Cause.** Every commit began by deciding that a batch which was still held had been received.

**Fix.** Only a `commit()` or a `release_spool()` that has succeeded decides that, or one that is refused because the tenure or the reading is over. The same program now loses none.

**What failed.** At first no refusal decided. A tester showed that `NotOwner` then destroyed the batch with `Deposed` again and again, and that `fileno()` stayed readable after `NoSpool`.
Then every `NotOwner` decided. But a worker that names another's association gets one too, and lost 4 of 8 messages, as a second tester showed.
Then the package judged ownership by the events that it had fetched. A third showed that a worker which was deposed before its commit never fetched `Deposed`. So it asks the library.
A fourth showed the same hang behind a `Lost`, where `commit_progress()` succeeds and only its ticket is refused. That decides too.

**Open.** A program that commits before it looks at its batch still misses a batch that such a refusal destroys (`*end_of_a_tenure_destroys*`), with any notices in it. After `Deposed` the next owner gets the messages; after `Lost` only a spool can have them.
To give that batch again was the first attempt above. It would need `receive()` to fetch newer events behind it, which was not tried. A program that keeps naming stale associations before it looks gets the same batch for ever.

**Test.** `test_a_commit_that_does_not_consume_a_batch_does_not_take_it_for_received`, and `*refused_for_good*`.

**Cost.** `fileno()` stays readable while such a batch is untouched, until the next `receive()`.

Attacked: behind a `Lost`, three styles of loop get on to the next lineage. There, an old refusal decides nothing: 301 of 301 messages came once through 97 `QueueFull`.

**How it ended.** The guessing was deleted: [an event is the program's once it is taken from its batch](python-batches.md). `tests/client/test_batches.py` tests that rule.
