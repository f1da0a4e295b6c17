# Under `hitless exec`, a large backlog had every association aborted

Review: new, found by a tester. Status: mended.

**How it showed.** 2,000 associations had 6,000 unread messages each. A successor listened at once, and after 10 s all were aborted as not taken up.

**Cause.** The answer to a `listen`, and the moment at which a `connect` may claim, come behind the backlog. `--claim-within` ran meanwhile.

**Fix.** It runs from the end of the backlog, and does not end while a `listen` on that port is unanswered.

**Test.** `test_a_backlog_does_not_use_up_the_time_that_a_successor_has_to_connect`.

**Cost.** An association that nobody takes up is aborted later, by the time that the backlog takes.

Attacked: the time for a replay still ran while the program waited in a `connect`. It too now runs from the end of the backlog: `test_a_backlog_does_not_use_up*for_a_replay`.
Attacked again: a replay outlasted a connect that waited 5.8 s for the backlog of 500 associations, with `--claim-within 1`.
