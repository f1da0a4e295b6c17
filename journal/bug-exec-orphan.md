# `hitless exec` killed a daemon when an orphan of it failed

Review: B49. Status: partly mended.

**How it showed.** A program in the background ran `(sleep 0.1; false) &`, and was killed.

**Cause.** Once the first process had gone, any child's status was the program's.

**Fix.** Only those count that the first process, or one of those, has left behind. Also, alarms and real-time signals are passed on, a write that races with `sctp_peeloff` follows its association,
and one after a failed replay is notified. The last two have no test.

**Tests.** `test_a_daemon_outlives_an_orphan_that_fails_and_its_own_failure_is_the_end`, `test_alarms_and_real_time_signals_are_passed_on`. **Cost.** None.

Attacked: a daemon that forks four times still ends with its own status. But a process that a start script has left beside the daemon counts as the program too, and its failure still kills the daemon. The associations wait for a successor.
That is open: `test_a_daemon_outlives_a_failing_process_that_was_started_beside_it` is expected to fail. No fix was tried. To go by who holds the sockets would miss a master that crashes and leaves its workers.
