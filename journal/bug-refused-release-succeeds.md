# A spool's release succeeded though the gateway had refused it

Review: new. Found by a tester. Status: mended.

**How it showed.** Two twins read a spool, the owner was paused now and then, and no machine failed. In two runs of six, both acted on one batch, each after a release that had succeeded.

**Cause.** The owner was paused after its ownership had been verified and before its release went out. The twin opened the spool, so the machine refused the release. The library took a refusal for a machine that had gone,
which may have recorded it. At a deposition it hung up without waiting for the answer.

**Fix.** A reading ends only when each machine has answered the release, or its connection has broken. The release fails if none can have recorded it, and its messages then come again to this instance too.
A deposed instance keeps its connection while it waits for such an answer.

**One machine refused what the other recorded,** if the twin opened one spool before the release arrived and the other after. To fail would lose the messages that only the second has.
So each release now names how far it goes in the other spools, each machine keeps that with its cursor, and a reader starts at the furthest place that any of them has. One machine's record is then the whole release, for the spools that were read together.
A spool is removed only when the others have recorded its last release, since it may be the only record.

**Three more ways to the same repeat,** found by a fresh reading. A batch's last message was passed only in the spool that it was taken from, so a successor got it from the other, with no race at all.
A release that all had refused succeeded if a machine had gone that was not asked, or if an earlier release, which had timed out, was answered meanwhile.

**What is left.** The twin gets the batch again, flagged and under the same names, if it reaches no machine that has recorded the release. No fix is possible while a release can succeed and a spool be read with one machine away.
The twin then receives the same as if the owner had died before its release, and must be given the batch. To fail the release unless both have recorded it turns the repeat into a loss: a twin that reaches only the machine that has recorded it skips what the owner has taken back.

**Open: a machine that was away returns with its spool.** A tester found this. No release has named that spool, so a twin or a restarted process gets the released messages from it, flagged and under the same names.
That happens even while the machine that has recorded the release answers. The process that released them is spared them. `*KnownBugReleaseWhileAMachineWasAway*` shows it.
We built a reader that goes through the released part of each spool too, and leaves out of the others what it finds there. That test passed, but the change lost a message, and was undone:
a cursor also passes a block that the disk cannot read at the time, so not all that lies before it has been given to anybody. `*LateSpoolGivesWhatAReleaseHasPassedUnread*` now guards that.
Nor did it help once the first spool had been released to its end, and so removed. A safe fix must record the names of what was released, and keep them for as long as a machine may return. That is a new file and a new frame, which we have not tried.

**Tests.** `Spools.ReleaseThatMeetsADeposition*`, `*ReleaseFailsIfAnotherHasOpened*`, `*ReleaseThatOnlyOneMachine*`, `*LastReleaseThatOneMachineRefuses*`, `*ReleaseCoversTheLastMessage*` and `*RefusedReleaseFails*`.
`*KnownBugReleaseThatOnlyAnAbsentMachine*` shows what is impossible. After the first fix, six more runs of the twins, with 409 pauses, repeated and lost nothing.
With a spool on each machine and 25 pauses, real twins both acted on 23 of 2,400 messages before the later fixes. After them, two runs with 62 pauses repeated and lost none.

**Cost.** A release that meets a deposition or the loss of one machine waits for the other answers, and no spool is opened meanwhile. An owner's release can fail because a deposed twin has opened the spool.
A cursor, `ReleaseSpool` and `SpoolOpened` gain 16 bytes for each other spool, which earlier versions ignore. The last release of two machines' spools takes one more round trip and synced write, for which the tests' `Release` now allows.
If it is cut short, one more `Spooled` comes, with nothing to read.

Attacked: with a spool on each machine, twins that were paused or killed some 80 times lost and repeated nothing in nine runs. But what was released while one machine was away came again from its spool, though the successor reached both.

**How it ended.** [The pair now owns its spools](pair-owns-its-spools.md), and a release is a fact in the log, by names. The claim above that no fix is possible held only while releases lived beside the files.
The tests are `SpoolReleases.*` and `Spools.ReleaseWhileAMachineWasAway*`. Those of one machine's refusal went with that protocol.
