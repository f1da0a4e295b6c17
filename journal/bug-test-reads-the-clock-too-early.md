# A test of the starved worker failed by chance

Found by `make test` on a busy host, twice.

**How it showed.** `StarvedWorker.LoopSendsWhatLagsAndStillSeesAHang` ended with 10 of 50 packets unsent, in 2 runs of 100 on a shared core.

**Cause.** Its loop was `while (pool.Dispatch(now) <= Now())`. C++ may evaluate either side first, and the compiler read the clock before the call. A job that had more to do was then due "later", and the loop ended. The product was right.

**Wrong guesses.** The first change allowed 50 turns, which a second reader found weaker. The second moved the made-up time, and the third let it follow the real clock. Neither helped.

**Fix.** The call comes first, here and in two loops of `packet_sender_test.cc`. The test wants all 50 packets in one turn again, and passed 1,200 runs of 1,200 on a shared core.
