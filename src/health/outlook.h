#pragma once

#include "base/promise.h"
#include "health/verdict.h"
#include "pair/settings.h"
#include "sctp/context/status.h"

// What would move each association's traffic if a machine failed now. The times are those of docs/concepts/steering.md.
namespace hitless::health {

enum class FailoverMethod : uint8_t { kShadowing, kAdoption, kSetPrimary, kPeerTimers, kNotNeeded, kNone };
inline constexpr std::array kFailoverMethodNames = {"shadowing",   "adoption",   "set-primary",
                                                    "peer-timers", "not-needed", "none"};

struct Outlook {
  FailoverMethod failover_method = FailoverMethod::kNone;
  bool probed = false;  // the peer has reached both machines' addresses
  Duration stall{};
  std::string_view remedy;  // empty unless it is exposed

  bool exposed() const { return stall > kPromisedStall; }
};

// By a Set-Primary, or by the timers that the operator has declared, once the peer has reached both machines.
constexpr bool IsSteeredWithoutAdoption(bool offers_set_primary, Duration peer_failover) {
  return offers_set_primary || (peer_failover > 0s && peer_failover < kPromisedStall);
}

// Only a primary judges, so `pair` is the primary's. `now` is in Unix time.
Outlook OutlookAt(Duration now, const sctp::AssociationStatus& association, const pair::Config& pair,
                  const pair::Settings& mates, const Verdict& verdict);
// The same, if it is known which machine goes.
Outlook OutlookIfLost(Side lost, Duration now, const sctp::AssociationStatus& association, const pair::Config& pair,
                      const pair::Settings& mates, const Verdict& verdict);

}  // namespace hitless::health
