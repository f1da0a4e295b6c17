#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "node/context.h"
#include "pair/probe_tally.h"
#include "sctp/prober.h"

namespace hitless::node {

// Sends every address of every peer a round of full-size probes each second, and more where pair::PeerChecks asks for
// them. It only measures: each outcome goes to those checks.
//
// Associations come and go, and a broken port may be the very reason. So a peer and its addresses are remembered for a
// while after the last one that showed them, and get stateless probes meanwhile.
class RouteMonitor {
 public:
  RouteMonitor(Context& context, sctp::Prober& prober) : context_(context), prober_(prober) {}

  // `is_excused`: an answer may lie unread in this machine, or be going to the other. It still proves what it proves.
  void Step(const sctp::Store& store, bool can_send, bool is_excused);
  void OnPaired();
  void OnAnswer(const sctp::Prober::Answer& answer);

  bool knows_all_peers() const { return pass_ > first_pass_; }
  const pair::LossCounts& counts() const { return counts_; }
  // Since when this machine has been blamed for passing only small packets to that address.
  std::optional<AwakeTime> NarrowSince(const sctp::Tcb& tcb, const sctp::Route& route) const;

 private:
  using Tallies = std::array<pair::ProbeTally, 2>;  // on an association, and stateless

  struct Address {
    IpAddress remote;
    std::vector<sctp::Route> routes;  // Any of them will do.
    bool should_work = false;         // Otherwise it counts only towards its peer.
    AwakeTime listed_at;              // by an association
    Tallies tallies;
    std::optional<AwakeTime> narrow_since;
  };
  struct Peer {
    AssociationId association;  // any of its own will do
    AssociationId probed_on;    // none, if the last round was stateless
    AwakeTime probed_on_since = kLongAgoAwake;
    int tested_paths = 0;  // that it had then
    uint16_t port = 0;
    uint8_t dscp = 0;
    size_t packet_size = 0;
    uint32_t voter = 0;  // The addresses of a peer that the configuration names are one switch, and have one vote.
    // When in each second it has its round. If all had theirs together, a cut just after that would go unseen for a
    // second, however many peers it took.
    Duration phase{};
    AssociationId answered_both_on;
    AwakeTime took_both_sides_at = kLongAgoAwake;  // It had an association that each machine's address had reached.
    uint64_t seen_in_pass = 0;
    AwakeTime seen_at = kLongAgoAwake;
    AwakeTime probed_at = kLongAgoAwake;
    Instant sent_at = kLongAgo;  // the same moment
    bool is_unsettled = false;   // The last round was excused.
    Tallies tallies;
    std::vector<Address> addresses;
    decltype(pair::ProbedPeer::other_names) other_names;
  };
  using Peers = absl::btree_map<IpAddress, Peer>;

  void Discover(const sctp::TcbTable& table);
  void FollowRoutes(Peer& peer, const sctp::Tcb& tcb) const;
  void FollowAssociation(const sctp::Store& store, const IpAddress& name, Peer& peer, const sctp::Tcb* tcb) const;
  void ProbeUrgent(const sctp::Store& store);
  void ProbeThoseDue(const sctp::Store& store);
  void ProbeForLoss(const sctp::Store& store);
  bool IsDue(const sctp::Store& store, const IpAddress& name, const Peer& peer) const;
  void Probe(const sctp::Store& store, const IpAddress& name, Peer& peer);
  bool Send(const sctp::Store& store, const sctp::Tcb* tcb, const IpAddress& name, const Peer& peer, Address& address);
  // Returns whether it still awaits an answer.
  bool Settle(const IpAddress& name, Peer& peer);
  void Report(pair::Subject subject, pair::Outcome outcome, const IpAddress& name, const Peer& peer);
  void Count(const pair::LossCounts& news, const Peer& peer);
  void FollowBlame(const IpAddress& name, Peer& peer);
  bool IsComparable(const Peer& peer) const;
  bool MayForget(AwakeTime seen_at, Duration lasts) const;
  bool HasLeft(const Peer& peer) const { return peer.seen_in_pass + 1 < pass_; }

  Context& context_;
  sctp::Prober& prober_;
  Peers peers_;                         // by NameOfPeer
  absl::btree_set<IpAddress> awaited_;  // those whose answers may be on their way
  Instant excused_until_ = kLongAgo;
  AwakeTime muted_at_ = kLongAgoAwake;  // when it last could not send
  AwakeTime stepped_at_ = kLongAgoAwake;
  size_t next_place_ = 0;  // in the table of associations
  uint64_t pass_ = 0;
  uint64_t first_pass_ = 0;  // since the pair formed
  IpAddress last_probed_;

  pair::LossCounts counts_;
  uint32_t last_voter_to_lose_ = 0;
  uint32_t last_voter_to_answer_ = 0;
  AwakeTime several_answered_at_ = kLongAgoAwake;
  IpAddress last_probed_for_loss_;
};

}  // namespace hitless::node
