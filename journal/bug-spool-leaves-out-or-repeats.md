# A spool left out messages or repeated them, and workers missed a loss
Review: B35. Found by an outside review. Status: mended, but for [limits](limits.md). The expected failures that are named below now test what holds instead.

| how it showed | cause | fix |
| --- | --- | --- |
| An exact spool gave an association's old checkpoint, and left out messages after it. | The library put in only the application's checkpoint. | It keeps each association's last one too. |
| An exact spool repeated what another worker had committed. | A library knows only its own last commits. | Workers are never told `exact`. The repeat stays, under the same name. |
| So did a twin's, when the last owner had been cut off with its primary and lived on (`spool-twins` of `tests/promises`). | The same. | Only the last owner is told `exact`. We first had each node list the instances that it hears, but that missed an owner which slept. |
| A worker between two generations got no `Lost`. | Only an owner reported one. | It keeps its last ledger until the next `Resumed`. |
| What was read and not released did not come again after `kNoSpool`. | The library remembered it until the ownership ended. | It forgets that when the reading ends. |
| A release that a machine's failure cut off said `kNoSpool`, yet its messages never came again. | One status for a release that held, and one that did not. | One that holds says `kOk`. |
| The commonest spool, that of the last primary's WAL, repeated what its last commit had consumed. | It is no longer called exact, and every inexact copy was taken to have had a successor. | A copy that nobody went on from leaves those out, exact or not. |

**Test.** `tests/mailbox/last_commits_test.cc`; `ReadingThatAMachineBreaksOffGoesOnFromTheLastRelease` and `ReleaseThatItsMachineCutsOffSaysThatItHolds` in `spool_test.cc`;
`OfTheLastPrimaryLeavesASpoolWithoutWhatItsLastCommitConsumed` in `tests/node/wal_test.cc`.

**Cost.** The library holds a copy of each association's checkpoint. An application that acts on a spool's messages before it releases them needs their names after `kNoSpool`.
A twin or a restarted process is no longer told that a spool lacks nothing.

**Open: the spool of a copy that had a successor repeats its last commits' messages,** though its checkpoint covers them, and that checkpoint may never have taken effect. They are flagged, and have their names.
`KnownBugInexactOneRepeatsNothingThatItsCheckpointCovers` shows it. We built a spool with the checkpoints from before those commits. That lost an *accepted* checkpoint whenever the copy ended within 50 ms of it,
which `tests/client/test_spool.py` caught, so it was undone. To leave out the messages instead would lose them if a successor had gone on without the commit. The copy cannot tell the two cases apart.
No rule can mend the rest. Take a primary that dies just after a commit, and a standby that takes over and is lost with its disk. The standby may or may not have had that commit, and the primary's WAL is the same.
If it had, the messages must not come again; if not, they must. A standby's copy has the same two histories, with a primary that resumes from its WAL. To give both checkpoints would only pass that choice to the application.
Writing to one copy before the other only moves the doubt to the first. So the repeat is impossible to mend, as is that of whatever the lost successor committed.
Nor can the checkpoint be made to agree with it, which is what the test demands. In the first history the successor has said `Accepted`, as it must without the dead primary, and this copy has the only record of that checkpoint.
In the second, a program that acts only on accepted commits has not acted on the messages. So a spool that lacks either loses something, and no holding back of `Accepted` helps.
We built the earlier checkpoint again: that test passed, and `InexactOneHasACheckpointThatOnlyItsSuccessorAccepted*`, which is the first history, failed. Only an `exact` spool is promised to agree with its checkpoint. Nothing is left to try.

**Open: twins can both keep one message.** An owner is paused, its twin takes over and commits a message, and the lineage ends before the first hears of that. The first commits the same message, gets `kOk`, and then `Lost`.
`KnownBugTwinsDoNotBothKeepOneMessage` shows it. No fix is possible: that instance receives the same frames as one that had no twin, and no gateway knows any more. To refuse the commit would lose the message in the second case, unless a spool survives.
A lease would tell the first only that it *may* have a successor, and the successor may die before it can tell anyone. `AwaitAcceptance` says `kStateLost` for it, and the name tells the repeat.

**Open: a spool repeats what the other twin, or another worker, has kept.** That one committed what its library held after the lineage had ended, so no gateway knows of it. The messages are flagged and have their names.
`KnownBugKeepsNothingThatTheSpoolRepeats` shows it. No fix is possible while a commit returns before it is accepted. Take an owner that is cut off with its primary, commits a message and lives on, and one that dies just before that commit.
The reader of the spool and both gateways receive the same in both cases, for as long as the cut lasts. In the second the message must be given, and to wait for a dead instance is never to give it.
The owner cannot refuse either: it receives the same as one whose gateway is only paused. `MakesTheSpoolInexactThoughNoMachineHearsIt` is the first history.
It is no better with an owner that is within reach, and would tell the reader what it has kept. Pause it between its commit and that word, for longer than the reader waits: the reader again receives what it does from a dead one.
So such a word would only make the repeat rarer, and at the price of a loss: that commit's checkpoint is only in a process which is now the twin, and must throw its state away at the next `Resumed`. Nothing was built.
An application that acts only on accepted commits has no repeat, since `AwaitAcceptance` says `kStateLost` for this one.

**Mended: the spool of a machine that was away repeated to a successor what was released meanwhile.** [A release is now a fact in the log](pair-owns-its-spools.md).

Attacked: a last owner that no machine hears, and a machine that fails during a release. Both broke it, and are in the table.
Attacked again: since only the last owner is told `exact`, the rig excused a message that was missing from a successor's spool. It now takes the gateways' word for which spools are exact, and finds such a planted loss.
No loss was found from leaving out a last commit. But a planted defect that leaves it out of every node's copy passed the node and pair tests and 1,000 seeds, so `OfAnEarlierPrimaryLeavesASpoolWith...` now guards that.
