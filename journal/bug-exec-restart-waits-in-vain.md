# A planned restart waited a second for answers that had failed

Review: new, found by the `exec` scenarios with seed 611. Status: mended.

**How it showed.** A planned restart stalled for 4.8 s in `exec`, and for 3.4 s in `exec-twins`. The program lay idle for the first second, and its successor had that much more backlog.

**Cause.** A restart waits while the program has read more than it has written. An answer whose association had ended did not count as written, so one such answer made every later restart take all of `--finish-within`.

**Fix.** It counts, though never against what is owed on associations that go on. With the same seed no restart then stalled for more than 2.0 s. With Diameter it still does not count, since the library that refuses the write cannot tell an answer from a request.

**Test.** `test_an_answer_that_came_too_late_does_not_hold_up_a_planned_restart`, `test_a_failed_write_is_not_taken_for_the_answer_to_another_association`. **Cost.** None.

Attacked: it broke. Any failed write counted, so a relay whose next hop had gone lost the request that it had put by. That is mended.
