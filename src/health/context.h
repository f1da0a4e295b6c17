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

  // A mate of 3.0.0 keeps its samples by host alone, and they can be compared only with their like.
  sctp::Service AsCompared(const sctp::Service& service) const {
    return mate.format() == FormatLevel::k3_0 ? sctp::Service{} : service;
  }
  sctp::Service ServiceOf(const sctp::Tcb& tcb) const { return AsCompared(sctp::Service::Of(config.sctp, tcb)); }
  uint32_t KeyOf(const sctp::Tcb& tcb) const { return PeerTable::KeyOf(sctp::NameOfPeer(tcb), ServiceOf(tcb)); }
  uint32_t KeyOf(const sctp::Prober::Answer& answer) const {
    return PeerTable::KeyOf(answer.peer, AsCompared(answer.service));
  }
  const PeerTable::Peer& PeerOf(const sctp::Tcb& tcb) const { return peers.Find(KeyOf(tcb)); }
};

}  // namespace hitless::health
