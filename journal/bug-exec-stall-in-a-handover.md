# Under `hitless exec`, a stall of the machine used up a program's time to finish

Review: new. Found by a tester. Status: mended.

**How it showed.** All processes were paused for 1.3 s during a planned restart. The program was then cut off in the middle of an answer, its association stayed up, and the peer saw a hole.

**Cause.** `--finish-within` and `--rest-for` ran by the clock. After the pause the time was up, and the program seemed to have written nothing in the second half of it.

**Fix.** A handover's sidecar looks every millisecond. Of a longer gap it counts only half of `--rest-for`, or 10 ms if that is more. It discounts 10 s in all.

**The fix's own bugs,** both found by a tester. The sidecar took its own work for a pause, so a program of 2,000 threads needed 9 s for a restart instead of 1.5 s. Its CPU time is no longer discounted.
And a starved sidecar held the heartbeats of a stretched overtime against its nominal length, and shut a healthy association down. It now uses the real length.
Then a stall late in the overtime hid an answer that had been streaming, as another tester showed. So that is noted at each write (`test_a_stall_in_the_overtime*`).

**What is left.** If only the gateways stall, for 1.3 s, or only the program does, the time still runs out. A program that waits in `send` is cut off in the middle of an answer, and the association stays up with a hole. It counts as `reads_maybe_lost`.
A send that waits for the pair earns no overtime and does not mark its association as unfinished. No mend was tried: an overtime would only move the limit to 1.5 s, and to discount each wait would prolong the restart of every busy writer.

**Tests.** `test_a_stall_of_the_machine_does_not_use_up*`, `*its_own_work_for_a_stall`, `test_a_starved_sidecar*`, and the mutant `exec-counts-its-own-pause`. `test_a_stall_of_the_gateways_alone*` is expected to fail, and is not run, since a stall of the host can make it pass.
`test_reads.py` failed in two of two runs with random pauses of 1.3 and 2.5 s, and then in none of six, of 0.7 to 2.5 s.

**Cost.** A handover takes longer by the time for which the sidecar was paused or starved, up to those 10 s. A stall early in the overtime still makes an answer's parts seem further apart, so an event loop's answer may be cut without a shutdown, as before.

**How it ended.** With [output commit](exec-output-commit.md) a send does not wait for the pair, and the time in which an effect or a fenced send does is not counted. `test_a_stall_of_the_gateways_alone*` passes in both modes.
If the program alone stalls beyond `--finish-within`, the request that it holds is set aside. The rules are tested without sleeps in `DrainingTest`.
