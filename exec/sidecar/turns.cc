#include "sidecar/turns.h"

#include <algorithm>

#include "base/assert.h"

namespace hitless::exec {

void Turns::OnRead(Ordinal read, uint64_t serial) {
  if (still_to_show_ != 0) return;
  habit_from_ = std::min(habit_from_, read);
  unanswered_.insert(unanswered_.end(), read);
  by_serial_.emplace(serial, read);
}

void Turns::Close() {
  unsure_ = 0;
  for (const auto& [turn, is_relayed] : written_) {
    if (turn.serial == 0 || (is_relayed && still_to_show_ == 0 && !relays_)) {
      relays_ = false;
      still_to_show_ = kToShowItAgain;
      habit_from_ = UINT64_MAX;
    } else if (still_to_show_ != 0) {
      still_to_show_ -= turn.holds_others != 0 ? 0 : 1;
      relays_ |= is_relayed;
    } else if (const auto read = by_serial_.extract(turn.serial)) {
      unsure_ += turn.holds_others != 0 && *unanswered_.begin() < read.mapped() ? 1 : 0;
      unanswered_.erase(read.mapped());
    }
  }
  written_.clear();
  if (habit_from_ == UINT64_MAX) ForgetReads();
  HITLESS_ASSERT(unanswered_.size() == by_serial_.size());
}

void Turns::ForgetReads() {
  unanswered_.clear();
  by_serial_.clear();
}

bool Turns::HasUnanswered(Ordinal first, Ordinal last) const {
  const auto next = unanswered_.lower_bound(first);
  return next != unanswered_.end() && *next <= last;
}

}  // namespace hitless::exec
