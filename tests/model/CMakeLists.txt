# The arguments bound the revisions, crashes and arbiter resets of one behaviour.
function(model_test name)
  add_test(NAME model.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${ARGN})
endfunction()

function(model_catches defect)
  string(TOLOWER ${defect} name)
  model_test(catches_${name} ${ARGN} ${defect})
endfunction()

model_test(safe_through_crashes 5 1 0)
model_test(safe_through_an_arbiter_reset 5 0 1)
model_test(safe_through_both 4 1 1)

model_catches(PROMOTE_WITHOUT_SWAP 3 0 0)
model_catches(DROP_WITHOUT_SWAP 3 0 0)
model_catches(FORGET_ADMISSION 3 0 0)
model_catches(ADMIT_BEFORE_GATING 3 0 0)
model_catches(ACKNOWLEDGE_ANY_EPOCH 3 0 0)
model_catches(KEEP_INCARNATION 3 1 0)
model_catches(PROMISE_WHILE_UNSETTLED 3 0 0)
model_catches(PROMISE_FOR_PREDECESSOR 3 1 0)
model_catches(BREAK_PROMISE 3 0 0)
model_catches(ABANDON_NAMED_JOURNAL 2 1 0)
model_catches(RESUME_FROM_ANY_JOURNAL 3 1 0)
model_catches(ANYONE_HAS_LAST_WORD 4 1 0)
model_catches(ANY_JOURNAL_IS_EXACT 4 1 0)
model_catches(FORGET_SWAPS_ON_STRAYING 4 0 1)
model_catches(RESTORE_ON_OLD_PROMISE 5 0 1)
model_catches(TRUST_RESTORED_RECORD 4 1 1)

# What becomes of each copy. Here the arguments bound the epochs and the crashes.
function(copies_test name)
  model_test(${name} ${ARGN})
  set_tests_properties(model.${name} PROPERTIES ENVIRONMENT MODEL=copies)
endfunction()

copies_test(copies_are_kept_and_reused_rightly 3 1 0)
foreach(defect ERASE_ON_DEMOTION ERASE_WHEN_DEPOSED ERASE_JOURNAL_TO_FOLLOW FREE_BEFORE_WHOLE DROP_PARTIAL_COPY
               TRUST_PLACE_IN_ANY_EPOCH REUSE_UNCHECKED REVEAL_WHAT_NEITHER_HAS SPOOL_ONLY_THE_LATEST
               ERASE_JOURNAL_BEFORE_SPOOL_IS_SYNCED)
  string(TOLOWER ${defect} name)
  copies_test(catches_${name} 2 1 0 ${defect})
endforeach()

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

# For spares.pml the arguments bound the revisions and the spares.
set(check_spares ${CMAKE_CURRENT_SOURCE_DIR}/check_spares.sh)
add_test(NAME model.safe_with_a_spare COMMAND ${check_spares} 6 1)
add_test(NAME model.safe_with_two_spares COMMAND ${check_spares} 4 2)
foreach(defect ADMIT_FORMER_HOLDER ADMIT_WHILE_OFFERED OFFER_STANDBYS_SIDE CLAIM_TWO_AT_ONCE CLAIM_WITHOUT_OFFER KEEP_SIDE)
  string(TOLOWER ${defect} name)
  add_test(NAME model.catches_${name} COMMAND ${check_spares} 4 1 ${defect})
endforeach()

model_test(safe_through_one_way_loss 5 0 0)
model_catches(ACT_UNHEARD 3 0 0)
set_tests_properties(model.safe_through_one_way_loss model.catches_act_unheard PROPERTIES ENVIRONMENT LOSSES=1)

model_test(safe_through_knocks 4 1 0)
model_catches(KNOCK_ENDS_PROMISE 4 0 0)
set_tests_properties(model.safe_through_knocks model.catches_knock_ends_promise PROPERTIES ENVIRONMENT KNOCKS=1)
