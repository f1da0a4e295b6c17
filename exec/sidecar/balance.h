#pragma once

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "base/time.h"
#include "sidecar/pairing.h"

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
// It must also be 30 s or 16,384 reads old, and have none of the Pairing's suspects. It is then only *presumed*
// answered. But a read that the Pairing has closed needs none of this.
//
// Once a program has both rested with an answer owed and written a message of its own, the count is *void*: such a
// message may have passed for that answer. It is then always taken to owe one more.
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

  Ordinal OnRead(const Pairing::Read& read = {});
  void OnWritten(const Turn& turn = {}, uint64_t content = 0);
  void OnFailedAnswer(const Turn& turn) { pairing_.OnWritten(turn, 0); }  // It is counted as a write by itself.
  void OnSleeper(Instant now) { sleeper_at_ = now; }
  void OnIdle() { rested_through_ = closed_through_; }  // The sleepers have gone, and it rests.
  // At a commit that has all those reads and writes. Returns whether earlier batches have ceased to be owed.
  bool Close(Instant now, Rest rest, uint64_t put_by_through = UINT64_MAX);
  // Returns whether it has now given up expecting answers, since too many have stayed out.
  bool Review(Instant now);
  // It expects them again once the program has written as much as it has read for a while.
  void ExpectNoAnswers(Instant now);

  void TrustCount() { has_rested_owing_ = false; }  // It has had the time to finish, and has fallen silent.
  bool is_count_void() const { return habit_ == Habit::kAnswers && has_rested_owing_ && last_surplus_ != kLongAgo; }

  // Presumes sooner from now on, for want of room. Returns false if it cannot.
  bool PresumeSooner() { return (presumes_after_ /= 2) != 0; }
  // By the last review.
  bool has_presumed() const { return !presumed_.empty(); }
  bool HasPresumed(Ordinal read) const;

  Standing Of(Ordinal read, size_t threads) const;
  // It is finished as soon as its thread has come back for more.
  bool HasHadItsOnlyAnswer(Ordinal read) const;
  bool has_trusted_threads() const { return pairing_.has_trusted_threads(); }
  bool answers_in_turn() const { return pairing_.IsInTurnSince(reads_); }
  bool has_owed() const { return !owed_.empty() && (!is_count_void() || owed() != 0 || has_unrested()); }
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
    Instant closed_at;
    Rest rest = Rest::kNone;
  };

  uint64_t maybe_owed() const { return owed() + (is_count_void() ? 1 : 0); }
  void CountWrites(Instant now, uint64_t reads);
  bool IsAnswered(const Batch& batch) const;
  bool IsOwed(Instant now, const Batch& batch) const;
  bool IsUncertain(const Batch& batch) const {
    return batch.least_owed != 0 && pairing_.HasOpen(batch.first, batch.last);
  }

  Habit habit_;
  Pairing pairing_;
  std::deque<Batch> owed_;
  Ordinal reads_ = 0;
  Ordinal closed_through_ = 0;
  Ordinal rested_through_ = 0;
  uint64_t writes_ = 0;  // of the open batch
  // The sums of what batches have lacked in writes, and of what later ones have made up.
  uint64_t put_by_ = 0;
  uint64_t answered_late_ = 0;
  uint64_t presumes_after_ = 16384;
  std::vector<Batch> presumed_;
  uint64_t answers_in_a_row_ = 0;  // since a write that answered nothing
  bool has_rested_owing_ = false;
  Instant last_surplus_ = kLongAgo;
  Instant sleeper_at_ = kLongAgo;
  // While it listens:
  Instant trial_began_ = kLongAgo;
  int64_t trial_reads_ = 0;
  int64_t trial_writes_ = 0;
};

}  // namespace hitless::exec
