# A peer that times out during a change of roles stays with a primary that cannot hear it

Review: none. Status: open.

**How it showed.** With every sync held up for 300 ms in each 2.3 s, `drills/held-down-on-disk` exceeded its 2 s in 4 of 51 runs. One sync that we aimed at the change of roles did so in 2 of 6 runs
at 300 ms, 2 of 6 at 200 ms and none of 6 at 120 ms. The worst wait was 3.0 s, and nothing was lost. c223497 with `wal.always` did the same in 2 of 4 runs.

**Cause.** It takes three faults. B misses one peer. A loses the application, and gives way to B. The slow sync makes that peer time out on A's address just then, so it turns to B's.
B answers from its own address, where the peer cannot hear it, and moves its DATA to A's only after its own timeout of 500 ms. By then usrsctp sends new DATA and every SACK to B's address, and
only repeats to A's. It returns once a heartbeat of its own to A's address is answered, up to 2 s later.

**Test.** It shows only by chance, so `make test` does not run it: `test_held_down_bears_slow_syncs`. A short cut in place of the slow sync did not show it in 12 runs.

**Considered, and not built.** B could repeat its first SACK through A as soon as A serves, which might come before the peer's second timeout. That changes every switchover, and would not help when it is
B's sync that is slow. The whole cure is for a standby to adopt the address of a primary that misses peers.
