# Tests that changed with resumption by proof alone

| test | it demanded | it demands now | why that is as strict |
| --- | --- | --- | --- |
| `FounderThatHasForgottenToo.KnownBugUsesNoNameTwiceThoughItsClockWasReset`, now `BeginsAnotherLineageThoughItsClockWasReset` | Two founders that draw the same random numbers throughout begin different lineages. No program could pass that. | Two founders that draw the same number, which the test asserts, begin different lineages. | The collision that happens once in a million is still forced. Only the 64 bits of the incarnation differ. |
| `sim.known_bug_admitted_standby_lacks_facts`, now `sim.admits_a_standby_by_the_frontier_of_the_note` | The seed fails. | The seed passes. | It is the same seed. |
| `tests/sctp/probation_test.cc`, all of it, and the move of `hostile_peers` that resumed on probation | What an engine does on probation. | Deleted. | No engine is on probation any more. `AfterABoot.*` and `AfterARollback.*` demand that such a log is never served. |
| `Sending.ThoseThatAreCalledNeverSentOnTheWordOfIcmpNeedAWitness`, now `ComeBackWhenIcmpEndsTheAssociation` | Five sends come back, and the engine asks for a witness. | Five sends come back. | The witness kept a put-back log from winning a comparison, and there is none. |
| `AfterARestart.OfBothMachinesTheLogsAreComparedOnceNoEarlierPacketCanLive`, `OfOneProcessAndTheOtherMachineNothingIsProved` and `OfBothMachinesTheOnlyPeerCanShowThatTheLogIsOld`, now `AfterABoot.*` | A resumption on probation, which a peer can end. | No resumption at any moment, an alarm on each machine, and every message in both spools, whichever machines boot. | A reported restart with nothing lost is the new demand. |
| `AfterARestart.OfBothProcessesNothingIsInDoubt`, `SecondResumption.KeepsTheProbation*` | A proved resumption sets no probation, and a second keeps it. | Deleted. | The state no longer exists. `OfBothProcessesNewSendsLeaveAtOnce` stays. |
| `AfterARollbackWithoutABoot.*`, now `AfterARollback.*` | No put-back log is resumed after a crash. | The same, after a boot too. | It is stricter. |
| `TwoDisks.KnownBugThatWereBothPutBackAreNotResumedAfterAPowerCut` | It fails. | It passes, and the spool is not exact. | It is the same history. |
| `ForgetfulDisks.LeaveNoExactSpool`, `HaveWhatTheyForgotOfferingFlagged*` | What follows the resumption of two forgetful disks. | Deleted. | That resumption no longer happens. The row above takes over the first. |
| `OneBadDisk.ThatIsFullHoldsUpNothing*`, `TwoDisks.ThatAreBothFull*`, `AreBothKeptByAStopOfBothMachines*` | After both machines boot, the resumed log has every message. | A cold start, and one of the two spools has every message. | The count is the same. |
| `OneBadDisk.LosesTheComparisonAfterBothHaveDied`, now `IsPassedOverAfterBothProcessesHaveDied` and `LosesNothingAfterBothMachinesHaveBooted` | After a boot the sound disk's log is resumed. | The same after both processes have died. After a boot its spool has every message. | Both cases are now tested. |
| `OptionalDisks.ThatAreBackAreResumedAgain` | A resumption after a boot. | A resumption after both processes have died. | It still shows that the waiver has ended. |
| `SendBehindABacklog.IsNotCalledNeverSentWhileOnlyOneDiskWorks*`, now `IsCalledNeverSentThough*` | The send comes back as unknown. | It comes back as never sent. | That answer is true, as the next row shows. |
| `SendBehindABacklog.IsCalledNeverSentByAPairWithoutItsArbiterOnceBothDisksHaveTheEnd`, now `ThatWasCalledNeverSentIsNotSentFromALogThatLacksTheEnd` | The notice waits for both disks. | It does not wait. With one disk late and the other put back, the lineage ends, and the association does not return. | It tests the harm that the wait prevented. |
| `ResumedWal.*`, now `BadBlockInTheWal.SparesTheFragmentsOfAThousandAssociationsBehindIt` | Up to 32 MiB of orphaned fragments are kept and restated; a thousand associations were a known bug. | A salvage keeps those of a thousand. | Only a salvage still makes any. |
| `WalOfAnEarlierVersion.IsResumed*`, `Pair.UpgradedLonePrimaryResumesOnlyTheWalThatTheRecordNames`, and in `test_stored.py` `test_wal_that_the_record_names_is_resumed` and `test_backup_is_spooled_though_the_record_names_it` | A WAL of 1.0.0 is resumed at the upgrade, unless it may be a backup. | Deleted. | `WalOfAnEarlierVersion.IsSpooledWhole` and `test_record_is_continued_after_a_boot` demand that it is spooled whole, for every archive. No date of a file is read any more. |
| `Sends.OneThatAWalMayHaveForgotten*` | The same as now. | The same. | The trace of version 2's resumption is now planted by a fact. |
| `Pair.NodeThatIsBackInAClusterWhichItGaveUpLearnsFromItsStandby` | A primary that slept for 45 s revives its lineage when its old store returns. Its mate then learns from it. | The primary is parted from its mate instead, and keeps its own store. The rest is the same. | The first step was the bug that `LongSilentMember.*` forbids. The test now also asserts that the first lineage is back. |
| The simulator's `RestartBothAtOnce`, and the counts that `sim.keeps_every_sack_on_one_of_two_disks` must reach | Both logs are resumed, within 7 s of a power cut or 3 s of a crash. | After a crash, the same. After a power cut a new lineage serves within 3 s and two knocks, which is 6 s by default. | The ledger still judges every letter. |
| The simulator's excuse "won a comparison", which `sim.notices_rollbacks` had to reach | A put-back log could be served, and then excused repeats and losses. | No primary ever serves a copy that lacks what was revealed. | The excuse is gone. |
| `tests/model/disks.pml`, and its nine tests | No stale log wins a comparison, and some disk has all that was revealed. | Deleted. `notes.pml` has the second property, and now also catches `UNCOVERED_WAL_COUNTS`. | No logs are compared. `notes.pml` lets either disk count at any time, which is more than the gateway does. |
| `model.needs_OnlyTheNamedWalIsResumed` and `catches_a_disk_speaks_for_the_mate`, now `catches_any_wal_is_resumed` and `needs_ResumptionNeedsBothNotes` | The model fails with that defect. | The same. | Only the names changed, with the rules that the gateway asserts. |
| Nineteen mutants of the comparison, probation, the witness mark and 1.0.0's resumption | Some test kills each. | Deleted with their code. `wal-is-resumed-by-any-store` now strikes the note's home. | `long-silent-member-trusts-the-arbiter` and `manifest-is-not-read` are new. |
| `RecycledFile.*` and `WalTest.TwoWalsInOneFolderAreRefusedAndLeftAlone` | The same as now. | The same. | Their setup removes the manifest, where it removed a mark or needed none. |
| `has_hole` in `tests/promises/faults/wal_copies.py` | A copy has a hole if a marked file lacks its parity. | The same for a file that the manifest names, or if that is absent. | It reads the evidence that replaced the marks. |
| The promises' scenario `resume-both`, its two power cuts | No association ends. | Associations may end if that is reported, and nothing is lost or repeated. | That is the new demand. Its three crashes still excuse no restart. |
| `notices`, its last step | `WalResumed` comes once after a power cut of both machines. | `Lost` comes once, and `WalResumed` never. | It demands the new notice as exactly. |
| `moved-arbiter` | After the arbiter has moved beside a full disk, a power cut of both ends no association. | A crash of both processes ends none. | It still demands that the move leaves the WAL resumable. `moved-arbiter-alone` keeps the power cut. |
| `sim.known_bug_late_rejection` and `sim.known_bug_spare_waits_for_a_side` | A pinned seed fails. | Deleted. `NatBeforeTheStandby.RejectionThatHasWaitedInTheLink*` and `Pair.DisplacedNodeFindsARecord*` play their histories, and pass. | Both bugs are mended, and both seeds had been redrawn. |
| `sim.known_bug_deaf_standby` and `sim.known_bug_deaf_standby_ends_a_call`, now `sim.drops_a_deaf_standby_*` | Each seed fails. | Each passes. | They are the same seeds. |
| `SoleWalThatHangs.HoldsUpOutputUntilTheArbiterCanVoidIt`, now `HoldsUpNothingThoughTheArbiterIsAway` | Output waits for the arbiter. | It does not wait, and after a crash of both processes every SACKed message is resumed. | It tests the harm that the wait prevented. |
| `WalAfterARestoration.ThatIsSoleTellsOfItBeforeTheStandbyCanTakeOver`, now `ThatIsSoleAndCannotTellOfItIsNotResumedByTheFormerStore` | No standby is admitted while the WAL lacks the new store. | One is, and takes over. The former store then resumes nothing, and no spool is exact. | Likewise. |
| `WalTest.RemovalsAreVouchedForOnlyIfNoneHasFailed`, a line of `RolledBack.RemovalThatAFailedAdoptionHasPutOff*`, and four mutants of `Sole` and of the erasure | A durable removal is reported. | Deleted. The removal that was put off must still be made. | Nothing waits for a removal any more. |
| `test_every_command_outlasts_a_power_cut_of_both_machines`, now `test_a_mailbox_command_shows_in_the_spool_*` and `test_a_block_and_its_end_outlast_*` | After each command and a power cut of both machines, the resumed pair shows its effect once. | A cold start. The spools have the message exactly where each of the four mailbox commands has put it, and a block and its end hold. | Both queues are now counted after every command. `reset` is left out, since the restart ends the association anyway; the test of both processes' deaths keeps it. |
| `DifferentAddressesOfOurs.AbortStillEndsItThroughTheStandbyAndAtTheDeadMatesAddress` | One relayed rejection ends the association within 100 ms, though the peer goes on answering it. | The peer has really forgotten it, and also rejects its heartbeats. It ends within the same 100 ms. | A peer that rejects one path and answers on another is the NAT that `NatBeforeTheStandby.*` must bear. |
