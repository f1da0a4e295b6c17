# A pair stayed unprotected for minutes after a peer that its standby had missed was dead

Review: new. Found by the check of the promises. Status: mended.

**How it showed.** The standby alone missed one peer for 3 s, and that peer then died. The pair said that the standby does not reach the peers, for 229 s. c223497 was protected after 4.6 s.

**Cause.** [A verdict outlasts a silence that both machines share](bug-forgotten-verdicts.md) by 10 s, counted in rounds of probes. A standby whose address is held down probes only in its short trials, which come ever more seldom.

**Fix.** An address is held down for the sake of peers that the primary reaches. Once it has reached none of those that the standby misses for 1.5 s, it lends the address until one returns. The standby then probes without a break.
The same case is now protected after 11.6 s.

**What failed.** At first only the time between two trials was counted as shared silence, which left 52 s. It still counts, for a primary of c223497. With the loan, it cleared a standby whose missed peer came and went.
So a standby that cannot probe now listens to its mate, and begins the count again if the peer has answered that.

The loan also doubled the wait for the next trial, as a tester found. After four short outages of the missed peer, the pair said "unprotected" for 55 s after the repair, where it had taken 7 s. Only the first such loan doubles it now.

**Tests.** `StandbysAddress.DoesNotWaitLonger*`, `HeldDownStandby.*`, `StandbysAddress.GoesBackOnce*` and `Comparison.VerdictOnADeadPeerEnds*`.

**Cost.** The 10 s stay. c223497 was quicker because it forgot a verdict at any shared silence, and so said "protected" behind a broken port.
A peer that returns may find the standby's address dead for up to a second, until the primary has heard it. If it returns after the verdict has ended, the standby must be convicted anew. With a real peer that was off for 14 s,
that took 2.4 s from its return, and 0.5 s from its new association. Under a primary of c223497 the verdict still ends only in a trial.

Attacked: after four to ten outages of the missed peer, of 1.8 to 4 s each, the pair was protected 4 to 7 s after the repair, in seven runs.

**How it ended.** The flaw now ends 1.5 s after the last answer of a peer that has no association ([one table](one-table-of-samples.md)).
