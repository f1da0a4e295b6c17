# A signal's handler could hang a program under `hitless exec`

Review: new, found by an attack on [the descriptors' fix](bug-exec-descriptors.md). Status: mended.

**How it showed.** A program whose timer jumped out of `recv`, or read in the handler, hung within 200 signals. The first `longjmp` of any program hung while another thread was in the dynamic linker, and otherwise cleared `dlerror`.

**Cause.** The handler ran while the library held the socket's lock. And each of libc's functions was looked up at its first call, by `dlsym`, which no handler may use.

**Fix.** Signals wait while that lock is held. The functions are looked up at start-up, and the threads' variables are reached without a call that could allocate.

**Tests.** `test_a_signals_handler_may_leave_a_read_or_make_another`, `test_a_signals_handler_does_not_wait_for_the_dynamic_linker`. **Cost.** Two system calls for each receive.

A jump out of a call that waited for the sidecar also leaked a receipt or a descriptor, which [is mended too](bug-exec-descriptors.md).
