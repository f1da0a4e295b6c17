#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "sctp/state/control.h"

namespace hitless::sctp {

struct Tombstone {
  uint64_t key = 0;  // Identity::key()
  CookieStamp cookie_stamp;
  bool graceful = false;
  bool abandoned = false;  // It was up, and we ended it without word from the peer, which may still have it.

  friend bool operator==(const Tombstone&, const Tombstone&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.key, self.cookie_stamp, self.graceful, self.abandoned); }
};

// Remembers closed associations, so that a late copy of a COOKIE ECHO cannot open one again and deliver its DATA twice.
// When one must be forgotten, every cookie as old as its own is declared stale. So the bound costs no safety, and no
// clock is trusted.
class Tombstones {
 public:
  static constexpr size_t kLimit = 4096;

  void Add(const Tombstone& tombstone) {
    order_.push_back(tombstone);
    by_key_[tombstone.key] = tombstone;
    if (tombstone.abandoned) abandoned_by_ports_[PortsOf(tombstone.key)].push_back(TagOf(tombstone.key));
    if (order_.size() <= kLimit) return;
    const Tombstone& oldest = order_.front();
    RaiseFloor(oldest.cookie_stamp);
    if (const Tombstone* latest = Find(oldest.key); latest && *latest == oldest) by_key_.erase(oldest.key);
    if (oldest.abandoned) {
      std::vector<VerificationTag>& tags = abandoned_by_ports_[PortsOf(oldest.key)];
      tags.erase(tags.begin());
      if (tags.empty()) abandoned_by_ports_.erase(PortsOf(oldest.key));
    }
    order_.pop_front();
  }
  void RaiseFloor(CookieStamp stamp) { floor_ = std::max(floor_, stamp); }

  const Tombstone* Find(uint64_t key) const {
    const auto found = by_key_.find(key);
    return found == by_key_.end() ? nullptr : &found->second;
  }
  // Whether one between the same two ports was.
  bool WasAbandoned(const Identity& identity) const { return abandoned_by_ports_.contains(PortsOf(identity.key())); }
  // Our tags in those, the oldest first.
  std::span<const VerificationTag> AbandonedTags(const Identity& identity) const {
    const auto found = abandoned_by_ports_.find(PortsOf(identity.key()));
    return found == abandoned_by_ports_.end() ? std::span<const VerificationTag>{} : found->second;
  }
  // Cookies up to this stamp may have been used.
  CookieStamp floor() const { return floor_; }
  const std::deque<Tombstone>& oldest_first() const { return order_; }

  friend bool operator==(const Tombstones& a, const Tombstones& b) {
    return a.floor_ == b.floor_ && a.order_ == b.order_;
  }

 private:
  static uint32_t PortsOf(uint64_t key) { return static_cast<uint32_t>(key); }
  static VerificationTag TagOf(uint64_t key) { return {static_cast<uint32_t>(key >> 32)}; }

  std::deque<Tombstone> order_;
  absl::flat_hash_map<uint32_t, std::vector<VerificationTag>> abandoned_by_ports_;
  absl::flat_hash_map<uint64_t, Tombstone> by_key_;
  CookieStamp floor_;
};

}  // namespace hitless::sctp
