# A spool's release succeeded though the gateway had refused it

Review: new, found by a tester. Status: partly mended.

**How it showed.** Two twins read a spool, the owner was paused now and then, and no machine failed. In two runs of six, both acted on one batch, each after a release that had succeeded.

**Cause.** The owner was paused after its ownership had been verified and before its release went out. The twin opened the spool, so the machine refused the release. The library took a refusal for a machine that had gone,
which may have recorded it. At a deposition it hung up without waiting for the answer.

**Fix.** A reading ends only when each machine has answered the release, or its connection has broken. The release fails if none can have recorded it, and its messages then come again to this instance too.
A deposed instance keeps its connection while it waits for such an answer.

**What is left.** With a spool on each machine, the twin may open one before the release arrives and the other after. To fail would lose the messages that only the second has. So the release succeeds, and the twin gets those of the first again, flagged and under the same names.
So it is, as the guide says, if a machine dies before it has answered or recorded the release.
The twin cannot skip to the later cursor, since it does not know that the owner had read both spools. That needs a cursor that names them, in a new format, and was not built.

**Tests.** `Spools.ReleaseThatMeetsADeposition*` and `Spools.ReleaseFailsIfAnotherHasOpened*`. `Spools.KnownBugReleaseThatOnlyOneMachineRefuses*` shows what is left. Six more runs of the twins, with 409 pauses, repeated and lost nothing.

**Cost.** A release that meets a deposition or the loss of one machine waits for the other answers, and no spool is opened meanwhile. An owner's release can fail because a deposed twin has opened the spool.
