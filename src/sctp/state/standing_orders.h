#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "sctp/types/config.h"

// What applications have asked for at run time, and what stays in force until they take it back.
namespace hitless::sctp {

// An application's own values for some of its peer group's. Zero leaves the group's.
struct Tuning {
  uint16_t outbound_streams = 0;  // these two, no more than the group's
  uint16_t inbound_streams = 0;
  uint16_t path_max_retransmissions = 0;
  uint16_t association_max_retransmissions = 0;
  uint16_t init_max_retransmissions = 0;
  uint32_t rto_initial_ms = 0;
  uint32_t rto_min_ms = 0;
  uint32_t rto_max_ms = 0;
  uint32_t heartbeat_interval_ms = 0;

  PeerGroup AppliedTo(PeerGroup group) const;

  friend bool operator==(const Tuning&, const Tuning&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.outbound_streams, self.inbound_streams, self.path_max_retransmissions,
          self.association_max_retransmissions, self.init_max_retransmissions, self.rto_initial_ms, self.rto_min_ms,
          self.rto_max_ms, self.heartbeat_interval_ms);
  }
};

// An application's request about which associations it is to have.
struct Order {
  enum class Kind : uint8_t { kListen, kStopListening, kConnect, kHoldDial, kReleaseDial };
  static constexpr size_t kMaxAddresses = 8;

  Kind kind = Kind::kListen;
  uint64_t context = 0;              // the application's own, returned with the answer
  uint16_t local_port = 0;           // for kConnect, zero is any
  std::vector<IpAddress> addresses;  // the peer's, like the port
  uint16_t port = 0;
  Tuning tuning;

  bool IsValid() const;
  static void Fields(auto& self, auto&& visit) {
    visit(self.kind, self.context, self.local_port, self.addresses, self.port, self.tuning);
  }
};

struct Listening {
  std::string application;
  Tuning tuning;

  friend bool operator==(const Listening&, const Listening&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.tuning); }
};

// The application's configured dials to this address and port are not to be opened.
struct DialHold {
  std::string application;
  IpAddress address;
  uint16_t port = 0;

  friend auto operator<=>(const DialHold&, const DialHold&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.address, self.port); }
};

struct StandingOrders {
  // A snapshot restates them in one step.
  static constexpr size_t kMaxListening = 4096;
  static constexpr size_t kMaxHolds = 8192;

  absl::btree_map<uint16_t, Listening> listening;  // by port
  absl::btree_set<DialHold> holds;

  bool Holds(const Dial& dial) const;

  friend bool operator==(const StandingOrders&, const StandingOrders&) = default;
};

}  // namespace hitless::sctp
