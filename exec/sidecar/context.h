#pragma once

#include "sidecar/association_table.h"
#include "sidecar/calls.h"
#include "sidecar/clearance.h"
#include "sidecar/closes.h"
#include "sidecar/commits.h"
#include "sidecar/diameter_answers.h"
#include "sidecar/forwards.h"
#include "sidecar/inflow.h"
#include "sidecar/lifecycle.h"
#include "sidecar/outflow.h"
#include "sidecar/ownership.h"
#include "sidecar/receipts.h"
#include "sidecar/rejoins.h"
#include "sidecar/replays.h"
#include "sidecar/resets.h"
#include "sidecar/retainer.h"
#include "sidecar/set_aside.h"
#include "sidecar/settings.h"
#include "sidecar/sip_links.h"
#include "sidecar/socket_table.h"
#include "sidecar/succession.h"
#include "sidecar/threads.h"
#include "sidecar/uplink.h"
#include "sidecar/waiters.h"

namespace hitless::exec {

// The parts of one Stack, and the state that they share.
struct Context {
  Context(const Settings& given_settings, Commons& given_commons, Poller& poller, Threads& given_threads,
          const Counters& earlier)
      : settings(given_settings),
        commons(given_commons),
        threads(given_threads),
        counters(earlier),
        sockets(commons, poller, complaints) {}
  Context(const Context&) = delete;

  bool can_commit() const { return succession.is_owner() && !ownership.has_lost_state(); }
  client::Client* gateway() { return uplink ? &uplink->client() : nullptr; }
  uint64_t NewOrderContext() { return random() | 1; }

  const Settings& settings;
  Commons& commons;
  Threads& threads;
  std::string pair;  // its name
  Counters counters;
  Complaints complaints;
  std::mt19937_64 random{std::random_device()()};
  Instant now = Now();  // of this turn or event

  SocketTable sockets;
  AssociationTable associations{commons};
  Succession succession;
  Forwards forwards;
  SipLinks sip_links;
  Clocks clocks;
  Waiters waiters{[this] { commits.OnStir(); }};
  std::optional<Uplink> uplink;  // until it has left

  Commits commits{*this};
  Clearance clearance{*this};
  Inflow inflow{*this};
  Outflow outflow{*this};
  Lifecycle lifecycle{*this};
  Replays replays{*this};
  Resets resets{*this};
  Rejoins rejoins{*this};
  DiameterAnswers answers{*this};
  Calls calls{*this};
  Closes closes{*this};
  Ownership ownership{*this};
  SetAside aside{*this};
  Receipts receipts{*this};
  Retainer retainer{*this};
};

}  // namespace hitless::exec
