#pragma once

#include <variant>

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
  size_t queues_lacking = 0;  // how many send queues are still to be restated
  std::vector<Application> applications;

 private:
  size_t latest_ = 0;
};

// All that some facts do beyond their own associations, kept for Store::Join. Sizes are differences here, and may wrap.
class StorePart {
 public:
  PeerUsage& UsageOf(const Tcb& tcb) {
    PeerAccount* const account = tcb.account.account.get();
    uint32_t& place = places_[absl::HashOf(account) % places_.size()];
    if (place >= peers_.size() || peers_[place].first != account) {
      place = peers_.size();
      peers_.emplace_back(account, PeerUsage{});
    }
    return peers_[place].second;
  }

 private:
  friend class Store;

  struct Received {
    Message message;
    Extent tsns;
  };
  struct Confirmed {
    RequestNumber through;
  };
  struct PathChanged {
    IpAddress peer;
    bool up = false;
  };
  // For the store's User.
  struct Event {
    size_t application = 0;  // its place in `totals_`
    AssociationId id;
    std::variant<Received, Confirmed, PathChanged> what;
  };

  Totals totals_;
  std::vector<std::pair<PeerAccount*, PeerUsage>> peers_;       // A peer may be here more than once.
  std::vector<uint32_t> places_ = std::vector<uint32_t>(4096);  // where there it may be, by its hash
  std::vector<size_t> touched_;                                 // places in the TcbTable
  std::vector<Event> events_;
  std::vector<std::pair<AssociationId, size_t>> refunds_of_closed_;
};

}  // namespace hitless::sctp
