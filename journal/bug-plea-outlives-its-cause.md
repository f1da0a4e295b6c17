# A standby that woke from a pause acted on the plea that its own pause had caused

Review: new. Found by CI, where `drills/arbiter-faults-on-disk` and both `drills/arbiter-then-standby` failed on a slow machine. Status: mended.

**How it showed.** The standby is paused for about half a second just after the primary has lost the arbiter. If only the primary has lost it, the roles change for no reason.
If the arbiter is dead, the standby never enters failsafe mode. When it then dies too, the primary waits, and every association is aborted. Adding such a pause to those two drills shows both every time.

**Cause.** A primary that can neither commit nor drop its standby asks to be replaced. The standby read that as it woke, and withheld the lease, which kept the primary stuck.
And since the two were in touch, it sent its swap without first hearing the arbiter. A swap that is never answered may yet land, so it bars failsafe mode until the arbiter is back.

**Fix.** No node acts against its mate until the arbiter has answered, in touch or not, and the audit now demands that. A plea that is first heard within 150 ms of the standby's own pause counts only when those have passed, if the primary has lost the arbiter.

**Attacked,** and broken twice. The first fix put off every plea, so a primary that had lost its peers and the link could drop a standby that had just paused (15 cases of 15). Hence the condition above.
And a standby that was paused between the arbiter's answer and its swap still sent it. It now asks again. 61 random pauses of either gateway or of everything, around an outage of the arbiter, lost nothing; two stalled for 3.7 and 4.0 s, which was not traced.

**Tests.** `PausedStandby.*`, `Pair.StandbyThatWakes*`, `Pair.StandbyThatWasPaused*` and `Pair.PleaSendsNoSwapToAnArbiterThatHasJustDied`. The drills are unchanged.

**Cost.** A standby that relieves a primary it is in touch with takes one more round trip to the arbiter, and up to 150 ms more just after a pause of its own.

Attacked again: the cases that broke it now pass on the real programs, and 30 more rounds of random pauses around an outage of the arbiter lost no message or association. In one, peers with long timers stalled for 3.4 s, which was not traced.
