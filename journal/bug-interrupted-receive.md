# A polite exit lost a batch
Review: B29. Status: mended.

**How it showed.** A Python application that stopped on SIGTERM and called `finish()` lost one acknowledged message at each restart.

**Cause.** Python runs a handler when the native call returns, and under load that call returns because it has taken events. The exception threw them away, and `finish()` committed them.
In every language, `Finish` with `auto_commit` took it that the last batch had been dealt with, which only the application knows.

**Fix.** `Finish` consumes nothing, in C++, C and Python. Only `Commit`, or the next `Receive` with `auto_commit`, says that a batch is dealt with.
In Python the count is stored where no bytecode runs, and the batch stays in the `Client` until `receive()` has returned it. The same holds for `read_spool()`. Meanwhile a commit or a release raises `InvalidRequest`.

**Test.** `tests/client/test_interruptions.py`.

**Cost.** A polite exit takes one call more. A program that does not make it, as none that was written for 1.0.0 does, leaves its last batch to its successor, flagged `maybe_seen`.

**What failed.** `finish()` first guessed, from whether a loop over the batch had reached its end. Attacks broke that three times: by a loop that had not begun, an inner loop, and a loop over a copy.

**Left.** An application that catches an exception in the middle of a batch and receives again commits that batch, as `auto_commit` says. Python 3.10 may also run a handler in the caller,
in the instant between the return and the use of the result. Only 3.11 was run.
