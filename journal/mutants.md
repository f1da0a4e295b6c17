# Testing the tests

**Decision.** `make mutants` plants bugs one at a time, and demands that named tests of `make test` fail. Each is caught by a test that needs no lucky seed wherever we could write one.
The bugs are a search and replace in a table, so that `make test` can tell at once when one no longer fits the code.

**The problem.** Six bugs were planted by hand at 4f1461a, and `make test` passed with each. The simulator had run a million seeds, so we had assumed that it covered them.

| bug | why nothing noticed | what does now |
| --- | --- | --- |
| no `fdatasync` | The drill's backlog fitted in the library's buffer, so the application had the messages whatever became of the disk. | The drill's backlog is now larger than that buffer. A unit test also sees the sync itself. |
| output ignores the WAL beside a mate | It shows only if both machines die within one sync. | A disk that hangs, and a SACK that must wait for it. |
| an admission in flight is ignored | It needs a swap that lands late, and a takeover in between. | The rule itself is asserted, with the swap held back. |
| admission before the mate holds all that was released | The tests' follower always held everything. | It can now be told not to. |
| a takeover that does not wait out the lease | A silent primary's lease ends just when it is suspected, so the wait was always zero. | A primary that asks to be replaced, and is still heard. |
| stranded messages sorted without the wrap | No test stranded a message near sequence number 65,535. | One does. |

We added twenty more, from the fence to the client library. Six of those got through at first: a whole batch missing from the middle of the log on disk, a standby that forwards for
another epoch, and four ways to free a copy too early. We had expected the simulator's thousand seeds to catch those four. It does not: the state in a usual run is so small that
a snapshot takes one turn, and the window is a millisecond wide. Each now has a test in `tests/node` with a backlog large enough to hold the window open.

**Why each mutant names its tests.** Running all of `make test` for each would take hours. Naming them also makes a weaker test show: every named test must fail, and must pass without the bug.
