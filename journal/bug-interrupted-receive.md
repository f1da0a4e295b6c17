# A signal during Python's `receive()` lost a batch
Review: B29. Status: partly mended.

**How it showed.** An application that stopped politely on SIGTERM and called `finish()` lost one acknowledged message at each restart.

**Cause.** Python runs a handler when the native call returns, and under load that call returns because it has taken events. The exception threw them away, and the next call committed them.

**Fix.** The count is stored where no bytecode runs, and the batch stays in the `Client` until `receive()` has returned it. The same holds for `read_spool()`.
Meanwhile a commit or a release raises `InvalidRequest`, and `finish()` waits for a `Mark`, a new request that consumes nothing. It does that too unless a `for` loop has been through the last batch, and whenever an exception is in hand.

**Test.** `tests/client/test_interruptions.py`.

**Cost.** One function more in the C interface. A batch is a subclass of `list`, with a slower loop. An application that does not loop over its last batch, or finishes from an `except`, leaves that batch to its successor.

**Left.** Python 3.10 may run a handler in the caller, in the instant between the return and the use of the result. `finish()` leaves that batch, but another `receive()` commits it. Only 3.11 was run.
An application that catches an exception in the middle of a batch and receives again commits that batch, as `auto_commit` says. To hand it the rest again would repeat events to one that only peeks at a batch.

**Open.** Making a copy of a batch is a loop through it. If a loop over the copy is then left early, and `finish()` is called with no exception in hand, that commits what was not dealt with.
`break_off_a_loop_over_a_copy` shows it. The library sees the same calls as from an application that has dealt with it all. To commit nothing would repeat a batch at every polite restart; we did not try that.

Attacked: signals at random instants, 2,000 restarts for each of three loops. It broke: 154, 203 and 335 of about 63,000 messages were lost, because `finish()` committed a batch whose loop had not begun,
or had only made a copy. With the rule above none was. `test_finish_leaves_a_batch_that_may_not_have_been_dealt_with` shows it.
Attacked again: an inner loop over the same batch passed for the end of the outer one, and a message was lost. Only the outermost counts now (`stop_after_an_inner_loop`). The open case was found too.

Attacked: in 100,000 random interleavings of loops over one batch, that rule never committed what the earlier one had left. Nothing new was tried with signals.
