# Tests that the seal has changed

An ended lineage's spools are now [sealed](seal.md) before they are read. So no test can demand any longer that a spool is offered after a timer, or that a copy which comes later is offered.
The new demands are in `tests/mailbox/seal_test.cc`, whose cases are named `Sealing.*` below.

| test | it demanded | it demands now, and why that is as strict |
| --- | --- | --- |
| `PartialSpool.WaitsForTheMachineThatHasTheOlderMessages`, `PartialSpoolBesideASpare.StillWaits` | A partial copy waits for the machine with the older messages. | The same, as `Sealing.PartialCopyWaitsForTheMachineThatHasTheOlderMessages` and `ShortCopyWaitsForFormerHoldersToo`. |
| `PartialSpool.IsOfferedAsDamagedIfThatMachineStaysAway`, `TwoSpools.OneThatNeverComesDoesNotHoldUpTheOtherForEver`, `LastSpoolWithAHole.IsNotCalledDamagedAfterTheWait` | An offer after ten minutes, or 30 s. | No offer after a day (`StaleCopyWaitsForTheLastPrimaryHoweverLong`), and an offer once the operator gives the machine up. The timers caused repeats. |
| `PartialSpoolBesideASpare.SaysDamagedAtOnceIfNoMachineCanHaveTheRest`, `KnownBugIsOfferedOnceTheFormerHolderIsBackWithNothing` | Damage is told once nobody can have the rest. The second failed. | The same, as `PartialCopyIsDamagedOnceThatMachineIsBackWithNothing`, which passes. |
| `Spools.WithAMessageBehindAHoleWaits...`, `KnownBugFetchedWithAHoleWaitsForAFormerHolder` | A stale copy with a hole waits. The second failed. | Every stale copy waits, with or without a hole, fetched or not. |
| `LastSpoolWithAHole.KnownBugDoesNotWaitForAStaleMate`, `sim.known_bug_spool_waits_with_spares` | They failed. | The first passes as `LonePrimarysCopyWaitsForNoStaleMateEvenWithAHole`. The class `spares` still fails any seed whose spool is not released. |
| `TwoSpools.OneThatTurnsUpLaterIsFlaggedAndRepeatsNothing`, `SpoolCopies.ReleaseOfADamagedOneLeavesTheSoundOneToGiveTheRest` | A copy that comes after the reading gives the rest, out of order. | The reading waits for that copy. If its machine was given up, it is kept whole and announced (`MachineThatWasGivenUpReturns...`, `...LeavesTheSoundOneToTheOperator`). |
| Twelve cases of `SplitSpools` on leftovers and late spools, and the three of `SplitSpoolsOnABadDisk` | Fragments outlast a release, for a spool that comes later. | Deleted with the leftovers: no spool is offered later. The four cases that join the fragments of copies that are read together are unchanged. |
| `Spools.InexactOneHasItsLastCheckpointAndAlsoTheMessagesThatThisCovers`, `InexactOneHasACheckpointThatOnlyItsSuccessorAccepted...` | The messages of the last commit come again. | They do not. `CommitThatOnlyADeposedPrimaryHad...` still demands them where a successor lacked the commit. |
| `Spools.OneThatIsRemovedUnderItsReaderIsGoneAndNotDamaged`, `OneThatTheOperatorRemovesIsNoLongerOffered` | A file that vanishes is gone in silence. | It is told as damage, unless the operator's command has removed it. |
| `Spools.DamagedOneIsSetAsideAndNotDeleted`, `ReaderThatReleasesEachBatchIsToldOfDamageAtTheEnd` | A reading goes on past damage that it finds. | It breaks off once, since another copy might have the rest. The same messages and the same notice follow. |
| `SpoolCopies.TwoDamagedOnesMakeASoundOne` | Both folders equal the sound one. | Both have the sound file, and the application reads it undamaged. A folder may also hold the notice from the time when the damage seemed final. |
| `SpoolReleases.HoldsForACopyThatTurnsUpAfterTheFirstHasBeenRemoved` | That copy is offered, and is empty. | It is not offered. |
| `SpoolReleases.IsPassedOnWhenItsOwnLineageEnds`, `ManyReleases.HoldForALateCopyEvenAfter...` | Releases hold for a new spool of the same messages. | They hold for the sealed file, without its cursor. The assertions are the same. |
| Two cases of `SpooledTables`, `SecondCopyStaysUntilTheExactOneHasBeenRead`, `OlderOneGivesWhatTheExactOneTurnsOutToLack`, `ReleaseCoversTheLastMessageOfItsBatchInBothSpools` | | The same assertions. Both copies are handed in before the seal. |
| Four cases of `Forgetting`, `UnsavedSpoolAndDisk.MayBeOnAnAbsentMate...` | Names are forgotten by size, and kept for absent machines and backups. | Names are kept without limit until a seal stands for them: `MayBeOnAnyMachineSoEveryReleaseIsKept...`, `StaleCopyThatReturnsAfterTheReleaseIsRemovedUnread`. |
| `UnsavedSpool`, its fixture | The primary went on alone for 1 s before its disk was wiped. | For 0.5 s. After 1 s the record notes a position that is lost, so the spool is rightly damaged, which is not these tests' subject. |
| `ArbiterTest.KeepsSinceWhenTheHoldersAreTheSame` | A field that is gone. | The roll, which replaces it. `TheLargestRecordFits` has the largest roll. |
| `test_restoring.py`: `..._of_a_queue_that_was_emptied`, `..._a_late_copy_exports_no_message_that_was_released` | The first failed. In the second the stale spool was read at once. | The first passes, and no spool is left. In the second the operator first gives the machine up. Both verdicts are the same. |
| Eleven cases of `PrimaryWithoutMateAndArbiter`, two of `LonePrimaryThatRestartsInAnOutage`, `ForgetfulArbiter.ThatConfirmsAStalePrimaryHasItsMessagesFlagged`, `test_doubted_messages.py`, `FollowerReturns.InAnOutageAndNeedsAllItsTimeAgain...` | A cut-off primary withholds or flags what its mate may have given from a spool. | The mate gives nothing (`LonePrimarysLineage.IsNotOfferedByTheMateWhileThatPrimaryMayServeIt`), and the primary delivers (`CutOffPrimary.DeliversTheMessagesThatItsMateHadToo`). No repeat is stricter than a flagged one. |
| `ForgetfulArbiter.LetsNoStalePrimaryRepeatMessagesBeforeItsMateIsBack`, `KnownBugThatConfirmsAStalePrimaryRepeatsNothingThatWasSpooled` | The stale primary delivers nothing. The second failed. | The message comes once, counted on both machines: `GivesItsMessageOnceThoughAnOlderArbiterConfirmsThatPrimary`. |
| `CutOffPrimary.TakesMessagesForAnAbsentApplicationOnlyWhile...`, `TakesNoneAsItWakesFromALongPause` | It takes no message for an application that may have had its last notice of the lineage. | It takes them. That notice, `Spooled`, now waits for its copy. |
| `OneSegment.KnownBugPrimaryThatSharesNoNetworkStops...`, `sim.known_bug_lone_primary_withholds` | They failed. | The first is a proved limit. The seed of the second passes. |
| `lineages.pml`, and two of its defects | No primary delivers unflagged what was read from a spool. | `sealed.pml` demands that none delivers it at all. |
| six mutants of leftovers, waits, forgetting and the cut-off | | Their code is gone. Six new ones plant bugs in the seal. |
| the simulator | | Stricter. The application also reads while the primary is alone. While the disks are intact and no machine was given up, nothing comes from a spool whose commit or release was confirmed, and no spool is damaged. Otherwise a message in a late spool counts as delivered once the operator has exported it. |
| `SeveralSpools.AreExportedOldestFirst` | Three spools come in order. The first was an older copy of the second, with a message that the second lacks. | The same order. The second is now of another branch, since such a message was consumed. `OfOneHistoryGiveOnlyWhatTheLatestHas` demands that it is left out. |
| `test_an_older_copy_exports_no_message_that_was_consumed` | It failed. | It passes, and also demands that the sealed lineage's export is not marked. |
| `test_a_spool_in_memory_can_be_exported`, `..._returns_with_a_spool_for_the_operator` | Every line of standard output and standard error is JSON. | They pass over the notice that the copy may not be the latest. The messages that they demand are the same. |
