# Under `hitless exec`, a Diameter relay that died lost more requests than were counted

Review: new. Found by a run of `exec_relays` on a busy machine. Status: mended.

**How it showed.** A power cut cost freeDiameterd 31 requests, and `reads_maybe_lost` was 14.

**Cause.** The count covered only the 100 ms before the program's last read. A relay whose sends wait for a slow commit goes on reading, and so holds requests for longer.
That run's records were not kept, so this is inferred from its numbers. The test shows the same shortfall.

**Fix.** The count is at least the number of Diameter requests that the program has read and not answered.

**Test.** `test_every_open_request_of_a_program_that_dies_is_counted_however_long_ago_it_was_read`.

**Cost.** Requests that the program has dropped on purpose, at any time, are counted too. In other protocols the count is still an estimate by time.

**How it ended.** The count is gone. With [output commit](exec-output-commit.md) the open requests themselves reach the successor.
