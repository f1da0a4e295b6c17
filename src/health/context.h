#pragma once

#include "flow/policy.h"
#include "health/peer_table.h"
#include "health/verdict.h"
#include "pair/membership.h"
#include "pair/steering.h"
#include "sctp/types/counters.h"

namespace hitless::health {

// What the checks read of their node, and the two things that they keep for it.
struct Context {
  struct Settings {
    const pair::Config& pair;
    const sctp::Config& sctp;
    const pair::Digests& digests;
  } config;
  const pair::Watch& watch;
  const pair::Mate& mate;
  const pair::Arbiter& arbiter;
  const pair::Membership& membership;
  const pair::Steering& steering;
  const flow::Policy& load;
  const sctp::Counters& counters;
  Random& random;
  EventLog& log;

  PeerTable& peers;
  Verdict& verdict;
};

}  // namespace hitless::health
