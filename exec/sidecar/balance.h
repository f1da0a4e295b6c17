#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"
#include "sidecar/relayed_reads.h"
#include "sidecar/turns.h"

namespace hitless::exec {

// Decides which reads the program may still hold, by counting its writes against them.
//
// A program that has put a message by rests like one that has finished it, and a write does not say which read it
// answers. So reads are judged in *batches*, those between two commits, and each stays owed until the program has
// written as much as it has read. A batch ceases to be owed before that only if it would be answered in each of these:
//
// - a program that answers the oldest message first, as from a queue;
// - one that answers most at once, and the rest oldest first, as by a timer;
// - one that answers the newest first, as when one message is stuck.
//
// If the program has shown that it answers at once, and has answered nothing late, that is enough. Otherwise the batch
// must also be 30 s or 16,384 reads old, and is then only *presumed* answered.
//
// In a program that answers in turn (see Turns), a read needs only its own write, and to be answered in the first
// order. One that a write has passed on (see RelayedReads) needs nothing more.
class Balance {
 public:
  using Ordinal = uint64_t;  // of a read, from 1; zero for a message that needs no answer
  enum class Standing {
    kOwed,
    kAnswered,  // It is finished once the program rests.
    kFinished,  // The program writes once for each read, and each of its threads may have answered a later one since.
  };
  enum class Rest {
    kNone,
    kBesideSleeper,  // A thread sleeps where it does not when it is idle.
    kWhole,
  };

  // A `one_way` program owes no answers.
  explicit Balance(bool one_way = false) : habit_(one_way ? Habit::kOneWay : Habit::kAnswers) {}

  Ordinal OnRead(uint64_t serial = 0, uint64_t content = 0);
  void OnWritten(uint64_t content = 0);
  void OnTurnEnded(const Turn& turn, bool is_relayed = false) { turns_.OnWritten(turn, is_relayed); }
  void OnSleeper(Instant now) { sleeper_at_ = now; }
  void OnIdle() { rested_through_ = closed_through_; }  // The sleepers have gone, and it rests.
  // At a commit that has all those reads and writes. Returns whether earlier batches have ceased to be owed.
  bool Close(Instant now, Rest rest);
  // Returns whether it has now given up expecting answers, since too many have stayed out.
  bool Review(Instant now);
  // It expects them again once the program has written as much as it has read for a while.
  void ExpectNoAnswers(Instant now);

  // Presumes sooner from now on, for want of room. Returns false if it cannot.
  bool PresumeSooner() { return (presumes_after_ /= 2) != 0; }
  // By the last review.
  bool has_presumed() const { return !presumed_.empty(); }
  bool HasPresumed(Ordinal read) const;

  // `is_answered_by_its_link`: that association has had a write for each of its own reads up to this one.
  Standing Of(Ordinal read, size_t threads, bool is_answered_by_its_link = false) const;
  // It is finished as soon as its thread has come back for more.
  bool HasHadItsOnlyAnswer(Ordinal read) const;
  uint64_t unsure_turns() const { return turns_.unsure(); }
  bool answers_in_turn() const { return turns_.Covers(reads_); }
  bool has_owed() const { return !owed_.empty(); }
  Instant last_surplus() const { return last_surplus_; }  // a write that answered nothing
  bool has_unrested() const { return rested_through_ != reads_; }
  bool is_one_for_one() const;
  // With the open batch, it has written as many messages as it owes.
  bool is_even() const { return habit_ != Habit::kAnswers || writes_ >= owed() + reads_ - closed_through_; }
  uint64_t owed() const { return put_by_ - answered_late_; }

 private:
  enum class Habit { kAnswers, kListens, kOneWay };
  struct Batch {
    Ordinal first = 0;
    Ordinal last = 0;
    uint64_t put_by_through = 0;  // zero if it had as many writes as reads
    uint64_t owed_before = 0;
    uint64_t least_owed = 0;  // since, but for what only later batches have seen
    uint64_t answered_late_before = 0;
    Instant closed_at;
    bool is_prompt = false;
    Rest rest = Rest::kNone;
  };

  void CountWrites(Instant now, uint64_t reads);
  void OnRestBesideSleeper(Instant now);
  bool IsAnswered(const Batch& batch) const;
  bool IsAnsweredInTurn(Ordinal first, Ordinal last) const;
  bool IsOwed(Instant now, const Batch& batch) const;
  bool IsUncertain(const Batch& batch) const {
    return batch.least_owed != 0 && !turns_.Covers(batch.first) &&
           (!batch.is_prompt || batch.answered_late_before != answered_late_);
  }

  Habit habit_;
  Turns turns_;
  RelayedReads relayed_;
  std::deque<Batch> owed_;
  std::optional<Batch> first_unrested_;  // once it has left those
  Ordinal reads_ = 0;
  Ordinal closed_through_ = 0;
  Ordinal rested_through_ = 0;
  uint64_t writes_ = 0;  // of the open batch
  // The sums of what batches have lacked in writes, and of what later ones have made up.
  uint64_t put_by_ = 0;
  uint64_t answered_late_ = 0;
  uint64_t presumes_after_ = 16384;
  std::vector<Batch> presumed_;
  Ordinal steady_since_ = 0;  // The number of answers that are owed has not changed since that read.
  Ordinal prompt_from_ = UINT64_MAX;
  uint64_t answers_in_a_row_ = 0;  // since a write that answered nothing
  Instant last_surplus_ = kLongAgo;
  Instant sleeper_at_ = kLongAgo;
  // While it listens:
  Instant trial_began_ = kLongAgo;
  int64_t trial_reads_ = 0;
  int64_t trial_writes_ = 0;
};

}  // namespace hitless::exec
