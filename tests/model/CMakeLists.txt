# The arguments bound the revisions, crashes and arbiter resets of one behaviour.
function(model_test name)
  add_test(NAME model.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${ARGN})
endfunction()

function(model_needs rule)
  model_test(needs_${rule} ${ARGN} ${rule})
endfunction()

model_test(safe_through_crashes 5 1 0)
model_test(safe_through_an_arbiter_reset 5 0 1)
model_test(safe_through_both 4 1 1)

model_needs(PrimaryIsNamedInTheRecord 3 0 0)
model_needs(OutputWaitsForTheNamedStandby 3 0 0)
model_needs(OutputWaitsWhileAnAdmissionMayLand 3 0 0)
model_needs(AdmissionFollowsGating 3 0 0)
model_needs(FollowerAcknowledgesOnlyItsEpoch 3 0 0)
model_needs(RejoiningTakesANewIncarnation 3 1 0)
model_needs(NoPromiseWhileASwapMayLand 3 0 0)
model_needs(OnlyTheNamedStandbyPromises 3 1 0)
model_needs(PromiseIsKept 3 0 0)
model_needs(NamedWalIsWritten 2 1 0)
model_test(catches_any_wal_is_resumed 3 1 0 ANY_WAL_IS_RESUMED)
model_needs(OnlyTheLastPrimaryIsExact 4 1 0)
model_needs(NoWalIsExact 4 1 0)
model_needs(OnlyALaterRecordSettlesASwap 4 0 1)
model_needs(RestoreNeedsBothNodes 5 0 1)
model_needs(RestoredRecordIsNotTrusted 4 1 1)

# Stores that come back under their old identity.
function(resets_test name)
  model_test(${name} ${ARGN})
  set_tests_properties(model.${name} PROPERTIES ENVIRONMENT MODEL=resets)
endfunction()

resets_test(safe_through_stores_that_return 6 0 3)
resets_test(safe_through_a_crash_and_a_store_that_returns 7 1 2)
resets_test(needs_RestorationNamesNoStandby 7 1 2 RestorationNamesNoStandby)
resets_test(needs_WalIsResumedOnlyAtHome 7 1 2 WalIsResumedOnlyAtHome)
resets_test(catches_an_admission_before_the_wal_has_moved 7 1 2 ADMISSION_BEFORE_THE_WAL_HAS_MOVED)
resets_test(catches_an_agreement_that_binds_nobody 6 0 3 AGREEMENT_BINDS_NOBODY)
resets_test(catches_tries_that_are_never_disowned 6 0 3 TRIES_ARE_NEVER_DISOWNED)

# A primary that sleeps while the arbiter goes back. The arguments bound the epochs, the crashes and the resets.
function(lineages_test name)
  model_test(${name} 5 3 2 ${ARGN})
  set_tests_properties(model.${name} PROPERTIES ENVIRONMENT MODEL=lineages)
endfunction()

lineages_test(stale_primary_is_deposed_and_a_sound_one_is_not)
foreach(defect OUTDATED_RECORD_IS_ENDED OUTDATED_RECORD_IS_FOLLOWED VOID_RECORD_DEPOSES_ANY_PRIMARY)
  string(TOLOWER ${defect} name)
  lineages_test(catches_${name} ${defect})
endforeach()

# When a spool may be read, with a spare. The arguments bound the swaps, the boots and the restorations.
function(sealed_test name)
  model_test(${name} ${ARGN})
  set_tests_properties(model.${name} PROPERTIES ENVIRONMENT MODEL=sealed)
endfunction()

sealed_test(sealed_spool_is_exact_through_a_boot 4 1 0)
sealed_test(sealed_spool_is_exact_though_the_arbiter_forgets_a_spare 5 0 1)
foreach(defect SPOOL_IS_NOT_SEALED ROLL_ALONE_SEALS EVERY_COPY_IS_MERGED FOLLOWER_IS_NOT_NAMED)
  string(TOLOWER ${defect} name)
  sealed_test(catches_${name} 4 0 1 ${defect})
endforeach()
sealed_test(catches_an_arbiter_that_alone_clears_a_member 5 0 1 ARBITER_ALONE_CLEARS_A_MEMBER)

# Two machines whose records give them the same side.
model_test(side_in_use_is_not_taken 0 3 0)
model_test(catches_a_record_that_alone_gives_a_side 0 3 0 RECORD_ALONE_GIVES_A_SIDE)
model_test(catches_a_holder_that_never_yields 0 3 0 HOLDER_NEVER_YIELDS)
set_tests_properties(model.side_in_use_is_not_taken model.catches_a_record_that_alone_gives_a_side
                     model.catches_a_holder_that_never_yields PROPERTIES ENVIRONMENT MODEL=tenure)

# What becomes of each copy. Here the arguments bound the epochs and the crashes.
function(copies_test name)
  model_test(${name} ${ARGN})
  set_tests_properties(model.${name} PROPERTIES ENVIRONMENT MODEL=copies)
endfunction()

copies_test(copies_are_kept_and_reused_rightly 3 1 0)
foreach(rule DemotedStandbyKeepsItsCopy DeposedNodeKeepsItsCopy WalOutlastsKeptCopies OnlyAWholeCopyReplacesOthers
             CatchUpKeepsTheEarlierCopy PlaceIsGoodOnlyInItsEpoch OnlyAnEqualRangeIsReused
             OutputWaitsForWhatNeitherFollowerHas EveryCopyIsSpooled WalStaysUntilTheSpoolIsSynced)
  copies_test(needs_${rule} 2 1 0 ${rule})
endforeach()
copies_test(catches_a_forgotten_hand_over 2 0 0 FORGETS_WHAT_IT_HANDED_OVER)

# When a commit may free its messages. The first argument bounds the commits.
function(commits_test name)
  model_test(${name} 4 0 0 ${ARGN})
  set_tests_properties(model.${name} PROPERTIES ENVIRONMENT MODEL=commits)
endfunction()

commits_test(commits_free_nothing_that_a_successor_owes)
foreach(defect FREE_AT_ONCE STANDBY_ALONE_REPLICATES COMPACT_AT_ONCE)
  string(TOLOWER ${defect} name)
  commits_test(catches_${name} ${defect})
endforeach()

# What becomes of a message under `hitless exec`. The first argument bounds the programs.
function(receipts_test name)
  model_test(${name} 3 0 0 ${ARGN})
  set_tests_properties(model.${name} PROPERTIES ENVIRONMENT MODEL=receipts)
endfunction()

receipts_test(each_read_is_open_answered_or_set_aside)
foreach(defect ANSWER_LEAVES_ITS_ENTRY CONSUMED_READ_HAS_NO_ENTRY EFFECT_EXPOSES_NOTHING DEPOSED_PROGRAM_LIVES_ON)
  string(TOLOWER ${defect} name)
  receipts_test(catches_${name} ${defect})
endforeach()

# Who owns a mailbox. The first argument bounds each instance's bids.
model_test(ownership_is_never_revived 4 0 0)
model_test(catches_bids_that_share_a_name 4 0 0 BIDS_SHARE_A_NAME)
model_test(catches_an_earlier_try_that_wins 4 0 0 EARLIER_TRY_WINS)
set_tests_properties(model.ownership_is_never_revived model.catches_bids_that_share_a_name
                     model.catches_an_earlier_try_that_wins PROPERTIES ENVIRONMENT MODEL=bids)

# For spares.pml the arguments bound the revisions and the spares.
set(check_spares ${CMAKE_CURRENT_SOURCE_DIR}/check_spares.sh)
add_test(NAME model.safe_with_a_spare COMMAND ${check_spares} 6 1)
add_test(NAME model.safe_with_two_spares COMMAND ${check_spares} 4 2)
foreach(rule OnlyTheHolderIsAdmitted AdmissionWithdrawsTheOffer StandbysSideIsNotOffered SpareClaimsOneSideAtATime
             SpareClaimsOnlyWhatIsOffered DisplacedNodeLeavesItsRole)
  add_test(NAME model.needs_${rule} COMMAND ${check_spares} 4 1 ${rule})
endforeach()

model_test(safe_through_one_way_loss 5 0 0)
model_needs(ArbiterIsHeardBeforeActing 3 0 0)
set_tests_properties(model.safe_through_one_way_loss model.needs_ArbiterIsHeardBeforeActing PROPERTIES ENVIRONMENT LOSSES=1)

model_test(safe_through_knocks 4 1 0)
model_needs(PromiseOutlastsAKnock 4 0 0)
set_tests_properties(model.safe_through_knocks model.needs_PromiseOutlastsAKnock PROPERTIES ENVIRONMENT KNOCKS=1)

model_test(safe_through_renewals 4 1 0)
model_test(catches_a_renewal_that_ends_failsafe_mode 4 0 0 RENEWAL_ENDS_FAILSAFE_MODE)
set_tests_properties(model.safe_through_renewals model.catches_a_renewal_that_ends_failsafe_mode
                     PROPERTIES ENVIRONMENT RENEWALS=1)

model_test(safe_through_declined_admissions 4 1 0)
model_test(catches_a_successor_that_declines_an_admission 4 1 0 ANY_INCARNATION_DECLINES)
set_tests_properties(model.safe_through_declined_admissions model.catches_a_successor_that_declines_an_admission
                     PROPERTIES ENVIRONMENT BOUNDS=-DDECLINES=1)

model_test(safe_through_death_notices 4 1 0)
model_test(catches_a_notice_that_is_never_renewed 3 1 0 NOTICE_IS_NEVER_RENEWED)
set_tests_properties(model.safe_through_death_notices model.catches_a_notice_that_is_never_renewed
                     PROPERTIES ENVIRONMENT "NOTICES=1;RENEWALS=1")

# Resumption on the word of the notes. The arguments bound the epochs, and the disks and stores that are put back.
function(notes_test name bounds)
  model_test(${name} ${ARGN})
  set_tests_properties(model.${name} PROPERTIES ENVIRONMENT "MODEL=notes;BOUNDS=${bounds}")
endfunction()

notes_test(notes_prove_no_stale_log_whatever_is_put_back "" 3 1 1)
notes_test(notes_prove_no_waived_log -DWAIVERS=1 3 0 0)
notes_test(notes_prove_no_stale_log_though_disks_begin_anew -DRESTARTS=1 3 0 0)
notes_test(needs_ResumedLogHasAllThatWasRevealed "" 3 1 0 ResumedLogHasAllThatWasRevealed)
notes_test(needs_ResumptionNeedsBothNotes "" 3 1 1 ResumptionNeedsBothNotes)
notes_test(catches_uncovered_wal_counts "" 3 0 0 UNCOVERED_WAL_COUNTS)
foreach(defect NO_NOTE_IS_NEEDED RECORD_PROVES_THAT_NOBODY_TOOK_OVER ADMISSION_IS_NOT_NOTED
               ADMISSION_FORGETS_THE_PREDECESSOR)
  string(TOLOWER ${defect} name)
  notes_test(catches_${name} "" 3 1 1 ${defect})
endforeach()

add_test(NAME model.rules_are_asserted COMMAND ${HITLESS_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/rules.py)
