# A signal can miss the main thread, so that a Python server does not end

Found by an independent test of `hitless exec`. Status: mended on x86-64. d15bcc54 does it too.

**To reproduce.** A Python server waits in `accept`, and has a thread for each association, which receives, waits 4 ms and answers. Its handler of `SIGTERM` calls `os._exit(0)`.
Send it 500 messages/s, and then send the signal to the program. It went on serving after 1 of 13 signals, and after 1 of 12 under d15bcc54. Two other servers with threads did so too.
The same server on TCP, without `hitless exec`, ended in each of 100 tries.

**Cause, inferred.** Linux wakes the main thread for a signal to the process, but any thread that changes its mask meanwhile may take it. The library's `DeferredSignals` changes the mask within socket calls.
The main thread's `accept` then goes on, and Python runs its handlers only in that thread. In the one case that was inspected no signal was pending, and all threads waited on their sockets.

**How it ended.** Threads that ask the sidecar without pause took 61 of 100 signals, which bears the cause out. The library's wrapper round each handler now passes such a signal on to the main thread.
`test_a_signal_reaches_the_main_thread_though_others_are_in_socket_calls` has it.
