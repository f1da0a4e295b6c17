# A Python thread that read a spool spoilt another's live events

Review: new. Found by a tester. Status: mended.

**How it showed.** One thread called `receive()`, and another `read_spool()`. In four runs of four, `receive()` returned messages of the spool or the process crashed. In one, nine live messages were committed unseen.

**Cause.** The C interface has one buffer for both kinds of event, and ctypes lets both calls run at once.

**Fix.** One thread at a time fetches events and empties that buffer. `receive()` gives way between its attempts. The C header says that its two calls exclude each other.

**Test.** `test_a_thread_may_read_it_while_another_receives`. The tester's program then got each of 50,000 messages once, in two runs.

**A second loss,** also found by a tester. `receive()` took the spool's last batch for read while its reader still held it untouched. If an exception then destroyed it, it never came again, and the next release removed it: 599 of 20,000 messages.
Now `receive()` leaves such a batch undecided, in any thread. So does a `commit()` with the live batch of another thread, which comes again, flagged, though that commit has covered it.
The tests are `test_receive_does_not_take_a_batch_of_the_spool_for_read` and `test_a_commit_in_another_thread_*`. `fileno()` stays readable while a batch of the spool is held untouched.

**Cost.** Two locks for each `receive()`. Beside an idle `receive()`, a `read_spool()` or `release_spool()` in another thread waits for up to 0.1 s, whatever its timeout, and the same holds the other way round.

Attacked: one thread read a spool, one received and one committed. With some 1,000 real signals against either reader, none of 40,000 messages was lost or repeated. A `commit_progress()` in the receiving thread still took its untouched batch for received.
