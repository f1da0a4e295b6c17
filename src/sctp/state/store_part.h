#pragma once

#include "sctp/state/tcb.h"

namespace hitless::sctp {

// What all associations hold, in Charge() units.
class Totals {
 public:
  struct Application {
    std::string name;
    size_t outbound_bytes = 0;
  };

  // It is added if need be, and never moves.
  size_t PlaceOf(const std::string& application) {
    if (latest_ < applications.size() && applications[latest_].name == application) return latest_;
    latest_ = std::ranges::find(applications, application, &Application::name) - applications.begin();
    if (latest_ == applications.size()) applications.push_back({application});
    return latest_;
  }

  size_t unread_bytes = 0;
  size_t held_bytes = 0;
  size_t outbound_bytes = 0;
  size_t stream_bytes = 0;    // see SsnByStream::extra_bytes
  size_t queues_lacking = 0;  // how many send queues are still to be restated
  size_t long_send_queues = 0;
  std::vector<Application> applications;

 private:
  size_t latest_ = 0;
};

// All that some facts do beyond their own associations, kept for Store::Join. Sizes are differences here, and may wrap.
class StorePart {
 public:
  // The loop has read them last. TrafficOf sees to those after the first few.
  void Prefetch() const {
    if (peers_.capacity() > 0)
      ClaimMembers(peers_.data(), peers_.data() + std::min<size_t>(peers_.capacity(), kClaimedAhead));
  }
  PeerTraffic& TrafficOf(const Tcb& tcb) {
    PeerAccount* const account = tcb.account.account.get();
    uint16_t& place = places_[tcb.account.number % kPlaces];
    if (place < peers_.size() && peers_[place].account == account) return peers_[place].traffic;
    place = static_cast<uint16_t>(peers_.size());
    PrefetchForWriting(peers_.data() + std::min(peers_.size() + kClaimedAhead, peers_.capacity()));
    Peer& added = peers_.emplace_back();
    added.account = account;
    return added.traffic;
  }
  // For what is counted only when something is amiss.
  PeerCounters& CountersOf(const Tcb& tcb) {
    PeerAccount* const account = tcb.account.account.get();
    if (counters_.empty() || counters_.back().first != account) counters_.emplace_back(account, PeerCounters{});
    return counters_.back().second;
  }

 private:
  friend class Store;

  static constexpr size_t kPlaces = 4096;
  static constexpr size_t kClaimedAhead = 4;

  struct alignas(kCacheLine) Peer {
    PeerAccount* account = nullptr;
    PeerTraffic traffic;
  };

  std::unique_ptr<UserPart> user_;
  size_t shards_ = 0;  // that it was made for
  std::vector<WindowRefund> refunds_;
  Totals totals_;
  std::vector<Peer> peers_;                                        // A peer may be here more than once.
  std::vector<uint16_t> places_ = std::vector<uint16_t>(kPlaces);  // where there it may be, by its number
  std::vector<std::pair<PeerAccount*, PeerCounters>> counters_;
  uint64_t touches_ = 0;
  std::vector<WindowRefund> refunds_of_closed_;
};

}  // namespace hitless::sctp
