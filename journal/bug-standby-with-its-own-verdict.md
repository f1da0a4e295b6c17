# The standby said "protected" when the primary did not

Review: B56. Found by an outside review. Status: mended.

**How it showed.** With the primary cut off from the arbiter, the standby's `status`, `doctor` and `/health` all said "protected". So they did in failsafe mode.

**Cause.** The standby judged only its own link and its own way to the arbiter.

**Fix.** `Membership::WhyOutOfSync` gives the verdict for every role. The standby counts failsafe mode, a silent primary, and what the primary's heartbeats say of the arbiter and of its doubts.

**Test.** `Pair.StandbyDoesNotSayProtectedWhileThePrimaryHasLostTheArbiter` and `Verdict.StandbyInFailsafeModeDoesNotSayProtected`.

**Cost.** One byte at the end of a heartbeat.

Attacked: held, under load, with either node or both cut off from the arbiter, and with the link cut.
