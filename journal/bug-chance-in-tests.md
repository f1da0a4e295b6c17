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

**Left as they are.** A longer `suspect_after_ms` would steady the drills on a host that freezes, but it would change a fault test's timing.
`m3ua` and `exec_relays` run alone, so no core is better than another for their guest. The simulator's seeds give other runs after any change, and
what fails then is a bug.
