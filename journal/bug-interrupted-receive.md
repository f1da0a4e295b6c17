# A polite exit lost a batch
Review: B29. Status: partly mended.

**How it showed.** A Python application that stopped on SIGTERM and called `finish()` lost one acknowledged message at each restart.

**Cause.** Python runs a handler when the native call returns, and under load that call returns because it has taken events. The exception threw them away, and `finish()` committed them.
In every language, `Finish` with `auto_commit` took it that the last batch had been dealt with, which only the application knows.

**Fix.** `Finish` consumes nothing, in C++, C and Python. Only `Commit`, or the next `Receive` with `auto_commit`, says that a batch is dealt with.
In Python the count is stored where no bytecode runs, and the batch stays in the `Client` until `receive()` has returned it. The same holds for `read_spool()`. Meanwhile a commit or a release raises `InvalidRequest`.
A handler can also raise in the caller, before it has stored the result, as in Python 3.11 after a call with `**arguments`. So a batch that was freed without a look counts as not returned.
One that is still referred to does count, or a program that queues batches for another thread would get them twice.

**Test.** `tests/client/test_interruptions.py`.

**Cost.** A polite exit takes one call more. A program that does not make it, as none that was written for 1.0.0 does, leaves its last batch to its successor, flagged `maybe_seen`.
A Python program that ignores a batch gets it three more times, and cannot commit meanwhile, unless it calls `clear()` on it.

**What failed.** `finish()` first guessed, from whether a loop over the batch had reached its end. Attacks broke that three times: by a loop that had not begun, an inner loop, and a loop over a copy.

**Open: four times in a row.** The library cannot tell such an exception from a program that ignores its batches, as one that only sends may. Without a limit that program would spin, and its peers would stall.
So the fourth drop of one batch is taken as meant. `test_four_signals_in_a_row_at_the_return_lose_nothing` shows it. A handler that only sets a flag is safe, and so is a program that finishes after the exception.

By reading, `fileno()` does not become readable for a batch that is due again. A loop that waits on it gets that batch only with the next event. That has no test.

Attacked: SIGTERM and SIGINT at random instants, about 3,800 restarts for each of four programs. With a flag nothing was lost or repeated. Finishing after an exception lost nothing, and flagged each repeat.
Receiving again lost 28 of 45,568 messages after a call with `**arguments`. With the rule for batches that are freed unseen, 5,802 exceptions lost none of 40,000, and repeated none; without it, 3,659 lost 278. Of 57 ways to use a batch, that rule missed `a + b` of two batches and some methods of `list`, and so repeated
them unflagged. That is mended, except for `<` and for C code that reads a list directly, such as `heapq`, as the only look.
