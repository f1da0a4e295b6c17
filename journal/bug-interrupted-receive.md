# A polite exit lost a batch
Review: B29. Status: mended.

**How it showed.** A Python application that stopped on SIGTERM and called `finish()` lost one acknowledged message at each restart.

**Cause.** Python runs a handler when the native call returns, and under load that call returns because it has taken events. The exception threw them away, and `finish()` committed them.
In every language, `Finish` with `auto_commit` took it that the last batch had been dealt with, which only the application knows.

**Fix.** `Finish` consumes nothing, in C++, C and Python. Only `Commit`, or the next `Receive` with `auto_commit`, says that a batch is dealt with.
In Python the count is stored where no bytecode runs, and the batch stays in the `Client` until `receive()` has returned it. The same holds for `read_spool()`. Meanwhile a commit or a release raises `InvalidRequest`.
A handler can also raise in the caller, before it has stored the result, as in Python 3.11 after a call with `**arguments`. So a batch that an exception destroys comes again, flagged, however often; no other does.
A capsule in the batch finds that out, because its native destructor is the only finalizer from which Python does not hide an exception in flight (`python_guard.cc`).
`fileno()` is readable from before a batch is fetched until the next call has found that it arrived.

**Test.** `tests/client/test_interruptions.py`.

**Cost.** A polite exit takes one call more. A program that does not make it, as none that was written for 1.0.0 does, leaves its last batch to its successor, flagged `maybe_seen`.
In Python a loop runs over a copy of the batch. A program that waits on `fileno()` without `auto_commit` may wake once for nothing after a batch.
A batch that is in no variable comes again, flagged, if C code raises while it reads it, as `sorted(client.receive(), key=...)` can.

**What failed.** `finish()` first guessed, from whether a loop over the batch had reached its end. Attacks broke that three times: by a loop that had not begun, an inner loop, and a loop over a copy.
Then a batch came again if it was freed without a look. That missed C code which reads a list directly, and needed a limit for programs that ignore their batches, at which it lost one.

Attacked: SIGTERM and SIGINT at random instants, about 3,800 restarts for each of four programs. With a flag nothing was lost or repeated. Finishing after an exception lost nothing, and flagged each repeat.
Receiving again lost 28 of 45,568 messages after a call with `**arguments`.
