# A program whose sends all wait is fed too slowly, however many threads it has

Found by an independent test of `hitless exec`. Status: fixed. It was a regression.

**To reproduce.** `tests/promises/run.py . OUT exec-mapped --set seconds=0 --set 'faults=["wait 4"]'`. The program has a shared mapping, as Java's have, and a thread for each of 400 associations. It is sent 6,000 messages/s, and nothing fails.

**How it showed.** The rig's earlier `exec` scenario ran such a program. With seed 9202 and that one step, d15bcc54 passed it with a worst stall of 282 ms. 023db3bc stalled for 14 s, and a peer aborted an association.
The whole of `exec-mapped` with that seed carried about 1,900 messages/s, stalled for 120 s and lost seven associations. No SACKed message was lost. Without the mapping the same program passes.

**Cause, inferred.** Every step of such a program needs a doubtful commit, and `Cadence` halves its batch after each, down to three. One life read 62,318 messages in 17,345 commits.
So the limit of about 2,000 sends a second that docs/exec.md states for a thread holds for the whole program.

**Tried, and not kept.** Not halving the batch while every send waits took the stall of `exec-mapped`, seed 9202, from 14 s to 7.8 s in one run, and an association still ended. The batch grows only after a step of under 20 ms.

**The fix.** The batch is at least three for each thread that has waited for the pair at one time, and such a send waits in shared memory. An echo with 400 threads and a mapping now carries 39,000 to 46,000 messages/s,
and d15bcc54 45,000 to 48,000. The test is `CadenceTest.ThreadsThatWaitForThePairTogetherAreEachGivenABatch`. See [the rated load](exec-at-the-rated-load.md).
