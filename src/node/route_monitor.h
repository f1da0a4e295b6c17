#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "node/context.h"
#include "pair/loss_trial.h"
#include "pair/route_health.h"
#include "sctp/prober.h"

namespace hitless::node {

// Sends every address of every peer a full-size probe each second, and keeps Context::coverage true.
// pair::ReachabilityProbe is much quicker, but notices only a machine that no peer answers at all.
//
// Associations come and go, and a broken port may be the very reason. So a peer and its addresses are remembered for a
// while after the last one that showed them, and get stateless probes meanwhile.
class RouteMonitor {
 public:
  RouteMonitor(Context& context, sctp::Prober& prober) : context_(context), prober_(prober) {}

  void Step(const sctp::Store& store, const pair::Coverage& mate);
  // In place of Step, while probes cannot leave or answers may lie unread. The verdicts stand.
  void Suspend(const pair::Coverage& mate);
  // The pair has parted, and has formed again. In between nothing counts against this machine. What it knew of each
  // peer outlasts a short parting, or a port that is still broken would pass for sound until it was convicted again.
  void OnParted();
  void OnPaired();
  // A node that has just been admitted counts as sound only once each peer has answered it, or failed both nodes.
  void Distrust();
  bool lacks_proof() const { return in_doubt_ || context_.watch.awake() < proof_due_at_; }
  // Whether this machine reaches a peer, or an address of one, better than the mate last did. So it may, if untested.
  bool may_do_better() const { return does_better_ || !context_.coverage.testing; }
  void OnAnswer(const sctp::Prober::Answer& answer);
  // Since when it has been certain that this way, unlike the mate's, passes only small packets.
  std::optional<AwakeTime> NarrowSince(const sctp::Tcb& tcb, const sctp::Route& route) const;

 private:
  struct Address {
    sctp::Route route;
    bool is_compared = false;  // with the mate's way to that address
    AwakeTime listed_at;       // by an association
    pair::RouteHealth health;
    bool doubts_echo = false;  // An association has raised a doubt about size, which may be about the way back.
    pair::Comparison comparison{pair::Comparison::Subject::kAddress, route.remote};
    std::optional<AwakeTime> narrow_since;
  };
  struct Peer {
    bool may_be_stuck() const { return opening && !opening->is_vouched_for(); }

    pair::Comparison comparison;
    AssociationId association;  // any of its own will do
    AssociationId probed_on;    // none, if the last round was stateless
    AssociationId answered_on;  // It has shown that this one is established.
    int tested_paths = 0;       // that it had then
    uint16_t port = 0;
    uint8_t dscp = 0;
    size_t packet_size = 0;
    std::string name;      // in the configuration, if it has one
    size_t namesakes = 1;  // with itself. They are one switch, and have one vote between them.
    uint64_t seen_in_pass = 0;
    AwakeTime probed_at = kLongAgoAwake;
    pair::MomentInSecond moment;
    AwakeTime seen_at = kLongAgoAwake;
    bool silent = false;
    // It may lack our COOKIE ACK, and then answers only stateless probes. Not so if it answers the mate's heartbeats.
    std::optional<pair::Comparison> opening;
    AwakeTime opening_since;
    std::vector<Address> addresses;
  };
  // The machines differ on a peer or an address, and there is no verdict yet.
  struct Dispute {
    IpAddress peer;
    uint32_t key = 0;  // in a HealthList
  };
  // What one walk over all the peers has found so far. With very many, it takes several steps.
  struct Survey {
    std::optional<IpAddress> last;
    pair::Coverage coverage;
    sctp::Ways broken_ways;
    std::vector<Dispute> disputes;
    std::map<std::string, size_t> namesakes;
    double answering = 0;  // votes
    double only_small = 0;
    bool worse_by_size = false;
    bool does_better = false;
    bool goes_round = false;  // its list continues the last such
    bool in_doubt = false;
    bool all_proven = true;
  };

  void Discover(const sctp::TcbTable& table);
  void FollowRoutes(Peer& peer, const sctp::Tcb& tcb) const;
  bool IsDue(const sctp::Store& store, const IpAddress& name, const Peer& peer, const pair::Coverage& mate) const;
  void ProbeDisputed(const sctp::Store& store, const pair::Coverage& mate);
  void ProbeThoseDue(const sctp::Store& store, const pair::Coverage& mate);
  void HearOfThoseNext(const pair::Coverage& mate);
  void ProbeRound(const sctp::Store& store, const IpAddress& name, Peer& peer, const pair::Coverage& mate);
  bool NeedsStatelessProbes(const Peer& peer) const;
  void ProbeForTrial(const sctp::Store& store, const pair::Coverage& mate);
  void Send(const sctp::Store& store, const sctp::Tcb& tcb, Address& address, bool full_size);
  void SendStateless(const IpAddress& name, const Peer& peer, Address& address, bool full_size);
  bool TrafficHintsAtLoss();
  uint32_t FirstKeyToList();
  void WalkOn(const pair::Coverage& mate);
  void Note(const IpAddress& name, Peer& peer, const pair::Coverage& mate);
  void NoteHandshake(const IpAddress& name, Peer& peer, const pair::Coverage& mate);
  void Publish();
  bool IsProven(const Peer& peer, const pair::Coverage& mate) const;
  bool HasLeft(const Peer& peer) const { return peer.seen_in_pass + 1 < pass_; }
  int64_t slowdown() const;
  bool IsOfInterest(const Peer& peer) const;
  pair::Health HealthOf(const Peer& peer) const;

  Context& context_;
  sctp::Prober& prober_;
  pair::LossTrial trial_{context_.watch};
  absl::btree_map<IpAddress, Peer> peers_;  // by NameOfPeer
  absl::flat_hash_set<IpAddress> awaited_;  // those whose answers may be on their way
  Survey survey_;
  std::map<std::string, size_t> namesakes_;  // as the last survey found them
  std::vector<Dispute> disputes_;            // likewise
  uint32_t next_key_to_list_ = 0;
  bool in_doubt_ = false;
  bool does_better_ = false;
  AwakeTime stepped_at_ = kLongAgoAwake;
  AwakeTime parted_at_ = kLongAgoAwake;
  AwakeTime proof_due_at_ = kLongAgoAwake;
  size_t next_place_ = 0;  // in the table of associations
  uint64_t pass_ = 0;
  IpAddress last_probed_;
  IpAddress last_heard_of_;
  IpAddress last_in_trial_;
  uint64_t losses_ = 0;  // that the engine has seen
  AwakeTime hinted_at_ = kLongAgoAwake;
};

}  // namespace hitless::node
