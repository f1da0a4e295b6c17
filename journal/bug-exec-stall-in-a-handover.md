# Under `hitless exec`, a stall of the machine used up a program's time to finish

Review: new. Found by a tester. Status: mended.

**How it showed.** All processes were paused for 1.3 s during a planned restart. The program was then cut off in the middle of an answer, its association stayed up, and the peer saw a hole.

**Cause.** `--finish-within` and `--rest-for` ran by the clock. After the pause the time was up, and the program seemed to have written nothing in the second half of it.

**Fix.** A handover's sidecar looks every millisecond. Of a longer gap it counts only half of `--rest-for`, or 10 ms if that is more. It discounts 10 s in all.

**Tests.** `test_a_stall_of_the_machine_does_not_use_up*`, and the mutant `exec-counts-its-own-pause`. `test_reads.py` failed in two of two runs with random pauses of 1.3 and 2.5 s, and then in none of six, of 0.7 to 2.5 s.

**Cost.** A handover takes longer by the time for which the sidecar was paused, starved or slow, up to those 10 s.
