#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/inbox.h"
#include "sctp/types/user.h"

namespace hitless::client {

// What the Up said of each association whose Down the application has yet to take. A spool of the library's own must
// say it again.
class Introductions {
 public:
  using All = absl::flat_hash_map<AssociationId, sctp::AssociationInfo>;

  void OnUp(const sctp::AssociationInfo& info) { all_.insert_or_assign(info.id, info); }
  // Before the Down is pushed.
  void OnDown(const sctp::AssociationInfo& info, const Inbox& inbox) {
    for (; !ended_.empty() && ended_.front().first <= inbox.taken(); ended_.pop_front())
      all_.erase(ended_.front().second);
    ended_.emplace_back(inbox.pushed(), info.id);
  }
  All Take() { return std::move(all_); }

 private:
  All all_;
  std::deque<std::pair<Place, AssociationId>> ended_;  // each with the last event before its Down
};

}  // namespace hitless::client
