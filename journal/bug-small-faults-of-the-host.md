# `clean`, the hooks, a full log pipe and a false `unfit`

Review: B63. Found by an outside review. Status: mended.

**How it showed.** `hitless clean` on a busy spare removed the running gateway's sockets. A steering hook was not run when a mate died just after taking its address. A role hook that hung, or a full log pipe, delayed the exit by 10 s or for good.
With adoption and long timers, each switchover left the pair unprotected for 2.4 s. The runbook said that a lone primary restores a wiped arbiter.

**Cause.** `clean` locked only `state_dir`. The hook ran only for a change. The exit waited for both threads. A former primary's probes counted as lost while it kept quiet on purpose.

**Fix.** `clean` locks `run_dir` too, and leaves the neighbour timers while another pair's rules are there. Each announcement that the node asks for runs `take`. The last role hook gets 1 s, and so do the last lines of the log. The test of the peers rests while a former primary keeps quiet. The runbook is corrected.

**Test.** The last three cases of `tests/operations/test_differing_machines.py`, and `HostChanges.HookTakesAnAddressAgainThatTheMateMayHaveTaken`. The neighbour timers have none.

**Cost.** The steering hook runs more often. A role hook for `stopped` that needs over a second is killed.

**What failed.** At first the test rested even with no peer to ask, which left an idle pair unprotected after each switchover.

Attacked: a role hook that was already hanging when the stop came still held up the exit for 10 s. Its limit now shrinks: `test_hook_that_is_already_hanging_*`.

A steering hook that hung held up the exit for 18 s: the other case of that test. One that is running at the exit now gets 1 s. Each last `release` gets its 5 s, but after one that runs out of time the mate's side is not released.

Attacked again: the shrinking limit was only read, and its test run again. It also kills a hook that is merely slow, if the exit finds it over a second old.
