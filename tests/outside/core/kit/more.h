// Record types beyond those of tests/promises/common.h.
#pragma once
#include "common.h"
enum More : uint8_t {
  kAbortAsked = 40,  // by the writer of this log
  kReleased,         // everything that was read from the spool so far
  kFinished,         // Commit and Finish have succeeded, and the process exits
  kWrong,            // the application saw a broken rule by itself; aux = which
  kShared,           // a value of a key that all workers write: stream = key, id and aux = tenure and commit
  kPlainSend,        // a send outside the commits of an application that commits
  kPlainAccepted,    // id = the last of those that is accepted
  kTally,            // aux = which
  kSeen,             // the table has brought this tenure (id) and commit (aux)
  kSpooledUp,        // name = the association's id
  kListed,           // in Resumed; likewise
  kCloseAsked,
  kForgotten,      // a notice that was left unconsumed at Lost
  kOrderAccepted,  // aux = whether it is a Connect, and not a close
};
inline const char* const kWrongs[] = {"event_without_up",
                                      "sequence_not_growing",
                                      "generation_not_growing",
                                      "writable_never_came",
                                      "second_up",
                                      "table_disagrees_with_checkpoint",
                                      "accepted_goes_back",
                                      "event_while_not_owner",
                                      "association_of_other_share",
                                      "unexpected_refusal",
                                      "finish_failed"};
enum Wrong {
  kNoUp,
  kSequence,
  kGeneration,
  kNoWritable,
  kSecondUp,
  kTable,
  kBack,
  kNotOwner,
  kShare,
  kRefusal,
  kNoFinish
};
inline const char* const kTallies[] = {"queue_full", "writable", "holds", "inspected"};
enum Tally { kFull, kWritable, kHold, kInspected };
