# A polite exit lost a batch
Review: B29. Status: partly mended.

**How it showed.** A Python application that stopped on SIGTERM and called `finish()` lost one acknowledged message at each restart.

**Cause.** Python runs a handler when the native call returns, and under load that call returns because it has taken events. The exception threw them away, and `finish()` committed them.
In every language, `Finish` with `auto_commit` took it that the last batch had been dealt with, which only the application knows.

**Fix.** `Finish` consumes nothing, in C++, C and Python. Only `Commit`, or the next `Receive` with `auto_commit`, says that a batch is dealt with.
In Python the count is stored where no bytecode runs, and the batch stays in the `Client` until `receive()` has returned it. The same holds for `read_spool()`. Meanwhile a commit or a release raises `InvalidRequest`.

**Test.** `tests/client/test_interruptions.py`.

**Cost.** A polite exit takes one call more. A program that does not make it, as none that was written for 1.0.0 does, leaves its last batch to its successor, flagged `maybe_seen`.

**What failed.** `finish()` first guessed, from whether a loop over the batch had reached its end. Attacks broke that three times: by a loop that had not begun, an inner loop, and a loop over a copy.

**Open: receiving again after an exception.** With `auto_commit` that commits the last batch, also if a handler raised just after `receive()` had returned it, and before the caller could keep it.
Python 3.11 does that for a call with `**arguments`. The library sees the same calls as from a program that ignores a batch on purpose, or has dealt with it, so it could only guess again.
`test_receiving_again_after_a_signal_at_the_return_loses_nothing` shows it. A handler that only sets a flag is safe, and so is a program that finishes after the exception.

Attacked: SIGTERM and SIGINT at random instants, about 3,800 restarts for each of four programs. With a flag nothing was lost or repeated. Finishing after an exception lost nothing, and flagged each repeat.
Receiving again lost nothing after a plain call, and 28 of 45,568 messages after one with `**arguments`. `echo.c` and the README's program had no polite exit; now `test_an_echo_neither_loses_nor_repeats_at_a_polite_restart` tries them.
