# A program that waited for its sidecar was taken for idle

Review: new, found by `exec_relays` on crowded cores. Status: mended.

**How it showed.** In one of about thirty runs, four at a time on two busy cores, a successor freeDiameterd was given a request before its link was open, and rejected it. A planned restart could end work early in the same way.

**Cause.** A program had rested when it had neither read nor written for a while, and none of its threads could run. But a thread sleeps too while the sidecar owes it a reply or a receipt.
And two looks at the threads can both miss work that passes from one to another. Which of these struck that run, its logs do not say.

**Fix.** A call is activity. A thread counts itself in shared memory before it sleeps for the sidecar, and no receipt may be open. No thread may have gone to sleep anew between the two looks.

**Test.** `test_a_planned_restart_does_not_take_a_program_that_waits_for_its_sidecar_for_idle`. The two looks have none. **Cost.** A look at the threads reads twice as many files.

**The other failures of 72 such runs.** Once a killed osmo-stp had read two messages more than 100 ms before, so they were not counted as in doubt. The last reads now stay in doubt while any is unanswered:
`test_a_request_that_had_been_put_by_for_long_is_counted_...`. In most runs a message took 3 to 8 s, chiefly while a program was ended and started again, and in three a twin was replaced. We take both for want of cores.

Attacked: `exec_relays` was run alone on two cores, beside a compiler at idle priority, as `make test` does. It passed 35 times of 35.
Apart from freeDiameterd's own waits, no message took more than 1.8 s.
