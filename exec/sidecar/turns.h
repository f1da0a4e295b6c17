#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "channel.h"

namespace hitless::exec {

// Tells which reads lack their answer, in a program that answers *in turn*: each of its writes is the first that a
// thread has made since it read a message. Such a write is taken for the answer to that read.
//
// A thread that keeps a fixed number of requests open also reads and writes by turns. So the program must show the
// habit in threads that hold nothing else, and a single write out of turn ends it.
class Turns {
 public:
  using Ordinal = uint64_t;

  void OnRead(Ordinal read, uint64_t serial);
  void OnWritten(const Turn& turn, bool is_relayed) { written_.emplace_back(turn, is_relayed); }
  void Close();  // It has been told of each read that came before those writes.
  // Of the last Close: the writes that may instead have answered a read which their thread had passed over.
  uint64_t unsure() const { return unsure_; }
  void ForgetReads();

  bool Covers(Ordinal read) const { return read >= habit_from_; }
  bool HasUnanswered(Ordinal first, Ordinal last) const;

 private:
  static constexpr uint64_t kToShowTheHabit = 16, kToShowItAgain = 256;

  uint64_t still_to_show_ = kToShowTheHabit;
  Ordinal habit_from_ = UINT64_MAX;
  bool relays_ = false;  // It has written to another association than it had read, while it showed the habit.
  uint64_t unsure_ = 0;
  std::vector<std::pair<Turn, bool>> written_;
  // Both have the reads since then that no write has followed.
  absl::btree_set<Ordinal> unanswered_;
  absl::flat_hash_map<uint64_t, Ordinal> by_serial_;
};

}  // namespace hitless::exec
