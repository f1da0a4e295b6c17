# A signal early in a call did not interrupt it

Found by the newcomer's trial (newcomer-5), after it had failed `make test` on a busy host.

**How it showed.** Python ran its handler only at the next message, for 227 of 5,000 signals that were aimed at the start of a `recv`. On a UDP socket it missed 33.

**Cause.** One call of the library is many system calls. A handler that ran before the last of them, the one that waits, interrupted nothing.

**Fix.** The library counts each thread's handlers without `SA_RESTART`. A receive, an accept, a connect, a send that waits for room and a poll each return `EINTR` in place of their wait if one has run since they began.

**Cost.** One read of a thread's variable for each call.

**Test.** `test_a_signal_that_comes_before_a_call_has_begun_to_wait_interrupts_it` raises the signal from within the call's first system call.

**Other processors (K38).** The handler that counts, and that passes a signal on to the main thread, was built only for x86-64. It is now built everywhere, and only the restarting of calls is particular to x86-64. We had no other processor, so we ran `test_signals.py` on x86-64 with that part compiled out.
