#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace hitless::proxy {

struct BackendSettings {
  static constexpr uint32_t kMostWeight = 1000;

  std::string name;
  std::vector<IpAddress> addresses;
  uint16_t port = 0;
  uint32_t weight = 1;

  bool IsAt(const BackendSettings& other) const {
    return port == other.port && std::ranges::find_first_of(addresses, other.addresses) != addresses.end();
  }
  friend bool operator==(const BackendSettings&, const BackendSettings&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.name, self.addresses, self.port, self.weight); }
};

enum class Balance : uint8_t {
  kSpread,      // A new peer goes to the backend with the fewest peers for its weight.
  kTogether,    // All go to one, as they must if the backend routes between them.
  kByProtocol,  // The peers of M3UA, NGAP and S1AP go together, and the others are spread.
};

// What a peer is told when its backend is replaced. These are the choices of `hitless exec --on-succession`.
enum class OnMove : uint8_t { kReset, kKeep, kClose };

// One [pool.NAME] of the configuration.
struct PoolSettings {
  // The backends see these of our ports. The last few are for the checks of their health.
  static constexpr uint16_t kFirstSourcePort = 1024;
  static constexpr uint16_t kFirstCheckPort = 65280;

  std::string name;  // also that of its application
  std::vector<BackendSettings> backends;
  std::vector<uint16_t> ports;           // of its listeners
  std::vector<uint16_t> reserved_ports;  // of every listener
  Balance balance = Balance::kByProtocol;
  OnMove on_move = OnMove::kReset;
  Duration dead_after = 4s;  // of silence; longer than any takeover
  Duration retain_for = 60s;

  friend bool operator==(const PoolSettings&, const PoolSettings&) = default;
  // The machines compare these. The same file must give the same bytes in version 3.0.0, whose default is kSpread.
  static void Fields(const PoolSettings& self, auto&& visit) {
    const bool is_together = self.balance == Balance::kTogether;
    visit(self.name, self.backends, self.ports, is_together, self.on_move, self.dead_after, self.retain_for);
  }
};

}  // namespace hitless::proxy
