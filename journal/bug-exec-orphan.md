# `hitless exec` killed a daemon when an orphan of it failed

Review: B49. Found by an outside review. Status: mended.

**How it showed.** A program in the background ran `(sleep 0.1; false) &`, and was killed. So was one beside which its start script had left a process that failed.

**Cause.** Once the first process had gone, any child's status was the program's.

**Fix.** Only those count that the first process, or one of those, has left behind. And while a process lives that has made a socket call, only such processes and their ancestors count.
Until then nothing tells the daemon from its neighbour. So such a failure is the end only when no process is left, or none has made a call within half of `--claim-within` of the start.
Also, alarms and real-time signals are passed on, a write that races with `sctp_peeloff` follows its association,
and one after a failed replay is notified. The last two have no test.

**Tests.** `test_a_daemon_outlives_an_orphan_that_fails_and_its_own_failure_is_the_end`, `test_a_daemon_outlives_a_failing_process_that_was_started_beside_it`,
`test_a_daemon_outlives_a_process_beside_it_that_fails_before_its_first_call`, `test_a_daemon_that_fails_before_its_first_call_is_the_end_...`,
`test_the_failure_of_a_master_is_the_end_though_its_worker_has_the_sockets`, `test_alarms_and_real_time_signals_are_passed_on`. **Cost.** A look into `/proc` at each process's first call.
A daemon that fails at its start, and leaves a neighbour, keeps a twin waiting for up to 5 s.

**Later.** A daemon that took longer than that was still ended. Now `hitless exec` only gives up its place, and bids again when a process asks for a socket.

Attacked: a daemon that forks four times still ends with its own status. A process beside it that failed, before or after its first call, was found so. The wait for a first call was only read.
