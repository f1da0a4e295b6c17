#pragma once

#include <map>

#include "health/outlook.h"

namespace hitless::host {

using health::FailoverMethod;
using health::kFailoverMethodNames;
using health::Outlook;

// At present.
Outlook OutlookOf(const sctp::AssociationStatus& association, const pair::Config& pair,
                  const pair::Settings& mates = {}, const health::Verdict& verdict = {});

// The outlooks of all associations, added up.
struct Census {
  struct Peer {
    size_t up = 0;
    size_t on_last_path = 0;  // have several paths, of which at most one works
    size_t outbound_bytes = 0;
    Duration round_trip{};  // these three of its worst association
    Duration queue_age{};
    std::optional<uint32_t> window;
    Duration inbound_age{};
    std::string inbound_awaits;                   // an application, or else the peer's own retransmission
    Duration oldest_opened_at = Duration::max();  // in Unix time

    Duration time_up() const;
  };

  std::array<size_t, kFailoverMethodNames.size()> by_method{};  // by FailoverMethod; the exposed count as kNone
  size_t opening = 0;  // dials that have not come up, which count as nothing else
  size_t unprobed = 0;
  std::array<size_t, 2> exposed_to{};  // by Side: those that its failure would stall beyond the promise
  std::array<Duration, 2> worst_stall{};
  std::map<std::string_view, size_t> remedies;
  // For each service address that is in service: the associations that have paths from it, and those for which one
  // works.
  struct Reach {
    size_t associations = 0;
    size_t reached = 0;
  };
  std::map<IpAddress, Reach> reach;
  std::map<std::string, Peer> peers;  // by name, or else address

  void Add(const sctp::AssociationStatus& association, const pair::Config& pair, const pair::Settings& mates = {},
           const health::Verdict& verdict = {});
  Peer OfPeer(const std::string& name) const { return peers.contains(name) ? peers.at(name) : Peer{}; }
  size_t exposed() const { return by_method[static_cast<size_t>(FailoverMethod::kNone)]; }
};

}  // namespace hitless::host
