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
  std::vector<Application> applications;

 private:
  size_t latest_ = 0;
};

// All that some facts do beyond their own associations, kept for Store::Join. Sizes are differences here, and may wrap.
class StorePart {
 public:
  PeerUsage& UsageOf(const Tcb& tcb) { return peers_[tcb.account.account.get()]; }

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
  absl::flat_hash_map<PeerAccount*, PeerUsage> peers_;
  std::vector<size_t> touched_;  // places in the TcbTable
  std::vector<Event> events_;
};

}  // namespace hitless::sctp
