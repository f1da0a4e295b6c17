# A blocking `splice` carried out work that was then undone

Found by the outside test of `hitless exec`: 100 kills repeated 6 and 3 lines of output.

**Cause.** The fence lets an effect pass once the program's earlier work is safe. A `splice` passed while the program was idle, blocked in the kernel, and later carried out what another thread wrote to the pipe.

**Fix.** `splice`, `tee`, `vmsplice`, and `sendfile` from anything but a plain file, count as ways to have effects without a call. Every send then waits for the pair.

**Tests.** `FenceTest.SpliceMakesEverySendWait` and its three neighbours.

**Cost.** Such a program's threads send about 1,000 messages a second each, as under `--fence-every-send`.
