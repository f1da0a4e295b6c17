# A replayed answer came too fast for freeDiameterd

Review: none. Found by a developer, in testing other changes. Status: mended.

**How it showed.** In one run of `exec_relays` a successor freeDiameterd ended with "Invalid parameter" for a queue, and disconnected its peers. In a loop of restarts it once took its answer and never opened the link.

**Cause.** It sends its capabilities request, and only then moves the queue for the answer. Since `send` waits for a receipt, the sidecar woke the sender and the reader within the same microseconds, as no peer can.

**Fix.** What follows the program's part in a replay is held for 1 ms, and for up to 20 ms while one of its threads can run.

**Test.** `test_a_replayed_answer_does_not_come_in_the_instant_of_its_request` checks the delay. The race itself is too rare to test: it showed about once in a thousand restarts, and the cause is read from freeDiameter's source.

**Cost.** 1 to 20 ms for each step of a replay. The associations wait side by side, unless the program takes them up one after another.

Attacked: it broke. Each hold looked at all of the program's threads, or lasted 20 ms if one of them never slept. A server with a thread for each of 1,000 associations had not resumed after 30 s, against 1.3 s without the hold.
Once the holds of a succession add up to 250 ms, the rest now last 1 ms, and that server takes 1.4 s. So the later links of a large freeDiameterd have only the 1 ms.
`test_a_program_that_is_never_idle_does_not_wait_the_longest_for_every_replayed_answer` shows it.

Attacked again: the 250 ms were only read, and their test run again. Nothing was found.
