# An admission that was sent to an arbiter that had just died bound the primary for the whole outage

Review: new. Found by a tester. Status: partly mended.

**How it showed.** The arbiter died up to 1.25 s before a paused or restarted standby had caught up. When the standby lost power 5 s later, traffic stopped, and 74 of 80 associations were aborted.

**Cause.** The primary took the arbiter to be there until a request had failed. A swap that is never answered may yet land, so output waited for the follower that it named. And a follower that is not named cannot enter failsafe mode.

**Fix.** Before any swap that names the mate and is no mere renewal (an admission, a switchover, the strike of a WAL), the primary asks the arbiter, and waits for the answer.

**Tests.** `FollowerReturns.JustAfterTheArbiterHasDied` and `Pair.SwitchoverSendsNoSwapToAnArbiterThatHasJustDied`. Two tests of the WAL that aim a fault at such a swap now let the question pass first.
The new timing also showed that `Pair.LongPausesCutsAndLateLoopsEarnNoExtraTimeout` had passed by luck: in one phase of four, a node's own pause earned 2 ms. That is mended, and the test runs all four.

**Cost.** Each of those swaps takes one more round trip to the arbiter.

**The last round trip.** The arbiter can also die between its answer and the swap. So a follower that is catching up, and has lost the arbiter together with the primary, now *declines* the next edition: it will never promote on it.
The primary heeds that only from the incarnation that its swap names, since an earlier one may have been admitted and have taken over. A primary of 2.0.0 ignores it. `FollowerReturns.*` and `model.safe_through_declined_admissions` show it.
If that admission has landed, and the primary dies in the outage, there is now no takeover.

**Still open.** A switchover has [the same window](second-fault-in-an-outage.md), and so has a standby's takeover, of about 10 ms.
A tester found that an arbiter whose disk has just hung still answers the question, which is a read, so there the window is up to a second (7 runs of 9). Asking with a write would close that, but would double the time for which a hung WAL holds up traffic, and was not tried.
For the admission, a follower could promise not to promote on an edition that it has not seen. That changes the protocol, and was not tried.
