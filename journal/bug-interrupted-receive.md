# A signal during Python's `receive()` lost a batch
Review: B29. Status: mended.

**How it showed.** An application that stopped politely on SIGTERM and called `finish()` lost one acknowledged message at each restart.

**Cause.** Python runs a handler when the native call returns, and under load that call returns because it has taken events. The exception threw them away, and the next call committed them.

**Fix.** The count is stored where no bytecode runs, and the batch stays in the `Client` until `receive()` has returned it. The same holds for `read_spool()`.
Meanwhile a commit or a release raises `InvalidRequest`, and `finish()` waits for a `Mark`, a new request that consumes nothing. It does that too if a `for` loop over the last batch was broken off.

**Test.** `tests/client/test_interruptions.py`.

**Cost.** One function more in the C interface. A batch is a subclass of `list`, with a slower loop.

**Left.** Python 3.10 may run a handler in the caller, in the instant between the return and the use of the result. That looks like a batch that was handed over. Only 3.11 was run.
An application that catches an exception in the middle of a batch and receives again commits that batch, as `auto_commit` says.
