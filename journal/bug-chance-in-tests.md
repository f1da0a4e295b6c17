# Tests that failed by chance

Review: B77. Found by an outside review. Status: mended.

**How it showed.** `Allocator.FreeingLeavesThePurgeToAnotherThread` failed about once in a hundred runs on busy cores.

**Cause.** It demanded that freed memory was still resident, and so raced with the very thread that is meant to purge it. In 1,500 runs
that measured both things, the old condition failed 20 times, and the freeing thread had given back nothing in any of them.

**Fix.** The test counts the calling thread's own `madvise` and `munmap`, and allows none, where it had allowed a tenth of the memory.
It failed in none of the 1,500 runs, and fails when `oversize_threshold` is left alone. It also demands the background thread now.
`APurgeByTheTestsOwnThreadIsCounted` shows that the count works.

Two other sources of chance went with it:

- The fuzzers drew new inputs in each run, for 5 s of the clock. They now have a seed and a number of runs, about three times what those 5 s gave on a busy machine.
  A seed alone was not enough, because libFuzzer learns from comparisons of pointers. With `setarch --addr-no-randomize` two runs give the same corpus.
- `host`, `client`, `monitoring`, `judge` and `interop` have real daemons or deadlines, and ran beside the simulator. `make test` now runs the simulator,
  the models and the fuzzers last, by themselves. `RUN_SERIAL` on each would have cost the sum of their times.

**Cost.** `make test` has one more phase, and finds no new fuzz input unless the code changes. Long runs by hand still draw new ones.

**Later.** Another tester checked two changes, and ran the suites while pausing all their processes for 0.2 to 2.5 s at random.

- The tests of a peer's restart now lose only its ABORTs. Of five planted bugs the old and the new ones catch the same four, case for case, and each case catches one.
- The cold twin in `test_last_copy.py` is as strict: it fails if the program never steps down, or drops its backlog then.
- `test_a_cold_twin_that_has_missed*` had been made to try ten times, which is no way. It runs once again, on a gateway that gives a twin a second's silence, the most there is.
  It now bears a pause of the twin of 0.6 s, and still fails without its fix.
- `Etcd.SilenceDrawsInOnlyAMajorityAtFirst` and the kernel tests' `Eventually` took a pause for their time. The limits are the same.
- Three tests of a planned restart showed [a real bug](bug-exec-stall-in-a-handover.md).
- Not mended: `NoPacketIsLostToABriefLapse*` fails if a stall of 90 ms falls into its lapses of 10 ms, which are then not brief.
  Such pauses show nothing of the tests with a Linux guest, which panics at a SIGCONT.

**Left as they are.** A longer `suspect_after_ms` would steady the drills on a host that freezes, but it would change a fault test's timing.
`m3ua` and `exec_relays` run alone, so no core is better than another for their guest. The simulator's seeds give other runs after any change, and
what fails then is a bug.

**A slow router.** `test_repeated_trials_move_no_role*slow_to_give*` failed once in `make test` at 0cd35284 by a needless switchover, and then in none of 24 runs. Its log shows that the router was made slow within
some tens of milliseconds of the start's own trial. If that give-back was still due, two delays of 1.9 s queued up, which is beyond the 3 s that are excused. The test now waits for it. The cause is inferred, and not reproduced.
That guess was wrong: it failed again with the wait. Both times the primary was blamed just after the first slow give-back. Now the standby's own lateness does not end a trial's excuse,
and a router that has been slow must be silent for longer. A grace at the primary was tried first, but `TrialOfARoute.*` rightly forbids that. Neither cause was reproduced by itself, and neither rule has a deterministic test yet.

**A router that reordered.** `test_pair_behind_a_slow_router_is_protected` failed in 1 of 40 runs on busy cores. Its router delayed each change in a process of its own, and a record of that run shows two changes swapped.
So the router kept a wrong route, and the pair rightly stayed unprotected. The changes now queue, with the same 1.2 s, and 80 runs of 80 passed.

**A busy host in the alerts' tests.** They begin from a real pair's metrics, so all failed once when that pair was starved. The two gauges of the host's load are now set as on an idle one.
