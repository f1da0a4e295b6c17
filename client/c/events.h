#pragma once

#include <deque>

#include "hitless/hitless.h"
#include "hitless/types.h"

namespace hitless::client {

// A batch of events as C sees them, with whatever they point to that the events themselves do not hold.
class FlatEvents {
 public:
  void Assign(const std::vector<Event>& events);
  const hitless_event* at(size_t index) const { return index < events_.size() ? &events_[index] : nullptr; }

 private:
  void List(hitless_event& flat, std::span<const Up> associations);

  std::vector<hitless_event> events_;
  std::deque<std::vector<hitless_association>> lists_;
  std::deque<std::vector<uint64_t>> contexts_;
  std::deque<std::vector<const char*>> address_lists_;
  std::deque<std::vector<hitless_progress>> progress_;
  std::deque<std::string> addresses_;
};

}  // namespace hitless::client
