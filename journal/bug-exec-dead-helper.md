# The death of a worker that never used a socket went unnoticed

Found by the outside test of `hitless exec` (exec-3, exec-3b).

**How it showed.** Under `rest`, a child stored each message. Ten children crashed, and their ten messages counted as finished. A child of `posix_spawn` was unknown for 200 ms, so a restart took the program to be at rest while that computed.

**Cause.** The sidecar watched only processes that had read or sent, and heard only of `fork`.

**Fix.** The library reports each fork, spawn, exec and exit, and each status that a wait returns. `Descendants` holds a pidfd for each process. One that ends without a word has died, and under `rest` the program does not rest while a word is awaited.
A rest that needs proof also reads each thread's list of children, so no way of starting a process can hide one.

**A mistake on the way.** A death before the first read is passed over. At first the sidecar went by the reads that it had collected, and so missed a quick failure over the very first message, in 2 of 20 runs on a busy host, and in 40 of 40 with the sidecar at idle priority. `test_a_helper_fails_over_the_first_read*` shows it in about every second run.

The test of this change found two more. A helper of `system` that ended without a word counted as dead, though it was only static or left by a raw call (programs-3). Only a fork that has not run another program is now sure to report. And a worker that was forked twice had no caller for its parent, so its failure did not count (programs-6). The library now says whether a process descends by forks from one that has used a socket.

**Rejected.**
- To stop `exit_group` in the seccomp filter, which would see static helpers too. Once the sidecar has gone that call fails, and libc then crashes the process.
- To count every failure. A shell's `grep` fails as a matter of course, so a status counts only for a child of the program's own processes, and only under `rest`. Under the other contracts no rest finishes a message, and a false death would keep a minute of copies for three days.
- To have a child inherit its parent's work. A pool that is started for the first message would keep the program from ever resting.

**Cost.** Two to four messages to the sidecar for each process, none of which waits for an answer. Under `rest`, one more read in `/proc` for each thread at each rest. A static helper that nobody waits for counts as failed.

**Tests.** `test_the_death_of_a_helper_sets_the_message_aside`, `test_the_crash_of_a_worker_is_noticed_without_a_contract`, `test_a_child_that_the_library_has_not_seen_keeps_the_program_from_resting`.
