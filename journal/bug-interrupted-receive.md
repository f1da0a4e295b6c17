# A polite exit lost a batch
Review: B29. Found by an outside review. Status: mended.

**How it showed.** A Python application that stopped on SIGTERM and called `finish()` lost one acknowledged message at each restart.

**Cause.** Python runs a handler when the native call returns, and under load that call returns because it has taken events. The exception threw them away, and `finish()` committed them.
In every language, `Finish` with `auto_commit` took it that the last batch had been dealt with, which only the application knows.

**Fix.** `Finish` consumes nothing, in C++, C and Python. Only `Commit`, or the next `Receive` with `auto_commit`, says that a batch is dealt with.
In Python the count is stored where no bytecode runs, and the batch stays in the `Client` until `receive()` has returned it. The same holds for `read_spool()`. Meanwhile a commit or a release raises `InvalidRequest`.
A handler can also raise in the caller, before it has stored the result, as in Python 3.11 after a call with `**arguments`. Or it raises on entry to `process(client.receive())`. So a batch that an exception destroys before an event was taken from it comes again, flagged.
A capsule in the batch finds that out, because its native destructor is the only finalizer from which Python does not hide an exception in flight (`python_guard.cc`).
A batch in a variable is freed later, with the traceback. The destructor tells that by the traceback's reference to the running frame.
`fileno()` is readable from before a batch is fetched until the next call has found that it arrived.

**Test.** `tests/client/test_interruptions.py`.

**Cost.** A polite exit takes one call more. A program that does not make it, as none that was written for 1.0.0 does, leaves its last batch to its successor, flagged `maybe_seen`.
A Python program that waits on `fileno()` without `auto_commit` may wake once for nothing after a batch.

The package needs CPython, and says so on import.

**A batch that was only counted repeated.** While an older traceback or a debugger referred to the running frame, a batch that was dropped with no event taken came 16 more times, flagged, and `commit()` raised. Found by a tester.
The destructor now notes the running instruction too. A frame has caught no exception if it is still in the call that it was in when the batch was given, or is just using the result, as in `len(client.receive())`.
The tests are `test_a_program_that_keeps_a_traceback_*`. It costs a walk up the stack for each batch.

**It still repeated if such a program dropped it by a later statement,** as `del batch`. The destructor now asks the collector which tracebacks refer to the running frame. One that is being freed is not among them.
If the living ones account for every reference, and no exception is being handled, none has destroyed the batch (`*keeps_a_traceback_and_deletes*`, `*beside_an_older_one`, `*that_a_finally_drops`).
That costs a walk of the heap for each batch that goes unread while something refers to the frame. It was run on CPython 3.11 only.

**Open: that search does not mend it if something else refers to the frame,** as a debugger does (`*under_a_debugger*`), or the frame of a function that has caught a kept exception, nor while an exception is being handled.
The collector names each referrer once, however many references it holds, and a running generator among them. So their number proves nothing, and to repeat is better than to lose.
To take `len` for a reading would lose the batch of `if len(batch) > 0:` to a signal (`interrupt_after_a_count`).

**Limits.** A batch is the program's own once it has been copied, as by `list(client.receive())`, while a variable or a traceback still has it, and after it has been a function's argument 17 times.
That breaks no promise: each was handed over, and the next `receive()` says that it is consumed, as after an exception in the loop's body.

**What failed.** `finish()` first guessed, from whether a loop over the batch had reached its end. Attacks broke that three times: by a loop that had not begun, an inner loop, and a loop over a copy.
Then a batch came again if it was freed without a look. That missed C code which reads a list directly, and needed a limit for programs that ignore their batches, at which it lost one.
Then only an exception in flight counted, which missed every batch that was in a variable.

Attacked: thousands of restarts by SIGTERM and SIGINT lost nothing. Real signals against twelve ways to write the loop lost up to 79 of 5,000 messages in ten of them, while only an exception in flight counted.
Now 35,000 exceptions lose and repeat none in ten ways. The two that copy the batch first still lose what the exception destroys of their copy. That holds in CPython 3.10 to 3.13.
No program that takes its events saw a repeat, with asyncio, threads, generators, a debugger, a profiler or kept tracebacks. Those that only counted them did (above). PyPy cannot make the capsule, and is now refused.
Beside a kept traceback, 2,000 real signals against three loops lost and repeated nothing, and `len(client.receive())` counted each message once.

**How it ended.** The guessing was deleted: [an event is the program's once it is taken from its batch](python-batches.md). `tests/client/test_batches.py` tests that rule.
