# A checkpoint was hidden until its association's `Up` had been consumed

Found by the outside test of the clients.

**How it showed.** An instance committed a checkpoint for an association whose `Up` it left unconsumed. Its successor got that `Up` with no checkpoint.

**Cause.** The library leaves such an association out of `Resumed`, and dropped the checkpoint with it.

**Fix.** It keeps the checkpoint, and gives it with the `Up`.

**Test.** `Workers.CheckpointThatWasCommittedBeforeItsUp*`.

**Cost.** None.
