#pragma once

#include <deque>

#include "sctp/containers/prefetch.h"
#include "sctp/engine.h"

namespace hitless::node {

// Peers' packets that cannot be processed yet. When it is full the oldest go.
class PacketQueue {
 public:
  struct Entry {
    AwakeTime arrived_at;
    sctp::Arrival arrival;
    sctp::Route route;
    Bytes packet;
  };

  // Returns how many packets it dropped to make room.
  size_t Push(AwakeTime awake, const sctp::Datagram& datagram, sctp::Arrival arrival) {
    return Push({awake, arrival, datagram.route, Bytes(datagram.packet.begin(), datagram.packet.end())});
  }

  void Pop() {
    bytes_ -= Cost(entries_.front());
    entries_.pop_front();
  }

  void DropBefore(AwakeTime time) {
    while (!empty() && front().arrived_at < time) Pop();
  }

  void DropIf(auto&& is_unwanted) {
    std::erase_if(entries_, [&](const Entry& entry) {
      const bool unwanted = is_unwanted(entry);
      if (unwanted) bytes_ -= Cost(entry);
      return unwanted;
    });
  }

  // As many from the front as the engine looks ahead over.
  absl::InlinedVector<sctp::Datagram, sctp::kLookAhead> Upcoming() const {
    absl::InlinedVector<sctp::Datagram, sctp::kLookAhead> datagrams;
    for (const Entry& entry : entries_) {
      if (datagrams.size() == sctp::kLookAhead) break;
      PrefetchLine(entry.packet.data());
      datagrams.push_back({entry.route, entry.packet});
    }
    return datagrams;
  }

  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }
  const Entry& front() const { return entries_.front(); }
  bool empty() const { return entries_.empty(); }
  size_t bytes() const { return bytes_; }
  size_t size() const { return entries_.size(); }

 private:
  static constexpr size_t kLimit = 32 * kMiB;

  static size_t Cost(const Entry& entry) { return sizeof entry + entry.packet.size(); }

  size_t Push(Entry entry) {
    bytes_ += Cost(entries_.emplace_back(std::move(entry)));
    size_t dropped = 0;
    for (; bytes_ > kLimit; ++dropped) Pop();
    return dropped;
  }

  std::deque<Entry> entries_;
  size_t bytes_ = 0;
};

}  // namespace hitless::node
