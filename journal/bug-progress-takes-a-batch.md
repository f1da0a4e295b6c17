# In Python, a commit that did not cover a batch took it for received

Review: new. Found by a tester. Status: mended.

**How it showed.** A program received a batch, and called `commit_progress()` for earlier events before it read the batch. `QueueFull` from that call destroyed the batch, which never came again: 182 of 301 messages.

**Cause.** Every commit began by deciding that a batch which was still held had been received.

**Fix.** Only a `commit()` or a `release_spool()` that has succeeded decides that, or one that is refused because the tenure or the reading is over. The same program now loses none.

**What failed.** At first no refusal decided. A tester showed that `NotOwner` then destroyed the batch with `Deposed` again and again, and that `fileno()` stayed readable after `NoSpool`.
Then every `NotOwner` decided. But a worker that names another's association gets one too, and lost 4 of 8 messages, as a second tester showed.
Then the package judged ownership by the events that it had fetched. A third showed that a worker which was deposed before its commit never fetched `Deposed`. So it asks the library.

**Limit.** By reading, such a refusal still ends the doubt about a batch that holds `Deposed`, `Lost` or their notices. A program that commits before it looks at its batch misses those, as before.

**Test.** `test_a_commit_that_does_not_consume_a_batch_does_not_take_it_for_received`, and `*refused_for_good*`.

**Cost.** `fileno()` stays readable while such a batch is untouched, until the next `receive()`.
