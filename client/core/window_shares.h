#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/names.h"

namespace hitless::client {

// Shares the request window of an overloaded gateway among the associations; see journal/request-window.md.
//
// The fuller the window, the less of it one association may hold, so the busiest are refused first. Its last eighth is
// kept for associations that have no send in it.
class WindowShares {
 public:
  struct Window {
    size_t size = 0;
    size_t used = 0;  // by all the requests that the gateway has not read
  };

  void OnSend(RequestNumber number, AssociationId id, size_t bytes) {
    unread_.push_back({number, id, bytes});
    held_[id] += bytes;
  }

  void OnRead(RequestNumber through) {
    for (; !unread_.empty() && unread_.front().number <= through; unread_.pop_front()) {
      const auto held = held_.find(unread_.front().association);
      if ((held->second -= unread_.front().bytes) == 0) held_.erase(held);
    }
  }

  // One that is refused is later named by WakeRefused.
  bool Admit(AssociationId id, Window window) {
    if (HasRoom(id, window)) return true;
    refused_.insert(id);
    return false;
  }

  void WakeRefused(Window window, const auto& wake) {
    for (auto id = refused_.begin(); id != refused_.end();) {
      const bool has_room = HasRoom(*id, window);
      if (has_room) wake(*id);
      id = has_room ? refused_.erase(id) : std::next(id);
    }
  }

 private:
  struct Send {
    RequestNumber number;
    AssociationId association;
    size_t bytes;
  };

  bool HasRoom(AssociationId id, Window window) const {
    constexpr size_t kTimesWhatIsFree = 4;
    const size_t shared = window.size - window.size / 8;
    const auto held = held_.find(id);
    return held == held_.end() || held->second < kTimesWhatIsFree * (shared - std::min(shared, window.used));
  }

  std::deque<Send> unread_;
  absl::flat_hash_map<AssociationId, size_t> held_;  // bytes of those, never zero
  absl::btree_set<AssociationId> refused_;
};

}  // namespace hitless::client
