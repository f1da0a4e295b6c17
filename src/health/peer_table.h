#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "base/bytes.h"
#include "health/comparison.h"
#include "health/loss_comparison.h"
#include "health/probe_tally.h"
#include "pair/fitness.h"
#include "sctp/prober.h"
#include "sctp/types/startup.h"

namespace hitless::health {

// An id that a former primary gave and never replicated may since have gone to another peer.
inline const sctp::Tcb* FindEstablished(const sctp::Store& store, AssociationId id, const IpAddress& peer) {
  const sctp::Tcb* const tcb = store.table().Find(id);
  return tcb != nullptr && sctp::TakesHeartbeats(*tcb) && sctp::NameOfPeer(*tcb) == peer ? tcb : nullptr;
}

// A NAT or a firewall may let a peer hear only the address that it has dialled: a *wall*. With adoption that is enough,
// because a survivor sends from that address. But such a peer ignores a sound machine just as it would a broken one. So
// the primary takes both addresses for a moment, and probes it from each.
enum class Wall : uint8_t {
  kUnknown,
  kAbsent,   // Both are answered, or neither is. So the silence was the machine's fault.
  kPresent,  // Both machines then probe from the dialled address, and its holder passes the answers on.
};

// Evidence counts only for what it has tested. So a *peer*, here, is one host's associations with one sctp::Service.
//
// Both machines' samples of each peer, and what follows from them. Only the primary's conclusions are the pair's. The
// standby draws the same ones, to know what to probe quickly and to have the evidence when it becomes the primary.
class PeerTable {
 public:
  struct Row : Comparison {
    ProbeTally tally;                       // of this machine's rounds
    AwakeTime returned_at = kLongAgoAwake;  // from an outage that both machines saw
  };
  struct Way {
    IpAddress remote;
    std::vector<sctp::Route> routes;  // Any of them will do.
    bool should_work = false;         // Otherwise it counts only towards its peer.
    bool is_in_use = true;            // by the association that was last probed, and not only by an earlier one
    uint64_t confirmed_in_pass = 0;   // over the associations, by any of them
    AwakeTime unconfirmed_at = kLongAgoAwake;  // when a pass last found none that had
    AwakeTime listed_at;                       // by an association
    std::array<Row, 2> rows;                   // on an association, and stateless
    // Since when this machine has been blamed for passing only small packets.
    std::optional<AwakeTime> narrow_since;
    // When an answer to the mate's address last came straight to this machine: one of any size, and a full-size one.
    AwakeTime any_came_in_at = kLongAgoAwake, came_in_at = kLongAgoAwake;
    bool is_tried_from_mates_address = false;  // see AdoptionCheck
    bool has_passed_trial = false;             // and not just a dry run
  };
  struct Peer : sctp::Prober::Target {
    Way* WayTo(const IpAddress& remote);
    bool Shuns(Side side) const { return wall == Wall::kPresent && unheard == side; }
    bool IsMeasuredStatelessly() const { return may_hold_answers && wall != Wall::kPresent; }
    // It answers the address that it prefers, though perhaps not on every way.
    bool MayHoldAnswersTo(Side side, const Way& way) const {
      return IsMeasuredStatelessly() && (preferred != side || &way != &any);
    }

    AssociationId association;              // any of its own will do
    std::array<AssociationId, 2> heard_on;  // by Side: one that has been answered at that machine's address
    AssociationId probed_on;                // none, if the last round was stateless
    int tested_paths = 0;                   // that it had then
    uint32_t voter = 0;  // The addresses of a peer that the configuration names are one switch, and have one vote.
    bool is_required = false;       // Both machines must keep showing that they reach it.
    bool may_hold_answers = false;  // see sctp::ShutWindows
    std::optional<Side> preferred;  // on the association that was last probed
    Way any{.should_work = true};
    std::vector<Way> ways;

    uint64_t seen_in_pass = 0;                // over the associations
    std::array<uint64_t, 2> heard_in_pass{};  // by Side: one of them had been answered at that machine's address
    std::optional<Side> unheard;              // if none had, where addresses move
    Wall wall = Wall::kUnknown;               // of that address
    ProbeTally from_mates_address;            // for finding that out
    int holder_had_failed = 0;  // so many rounds in a row, when the machine that it shuns was first answered

    bool has_failed_way_in = false;  // in the last trial that it took part in: see WayInCheck
    bool is_backend = false;         // It has only associations that a pool has dialled.
    // Nothing but a moved address is known to steer one of its associations in time.
    bool relies_on_adoption = false;

    uint64_t reassured_in_pass = 0;
    AwakeTime reassured_at = kLongAgoAwake;  // when that began

    AwakeTime met_at = kLongAgoAwake;  // with its first association
    AwakeTime seen_at = kLongAgoAwake;
    AwakeTime probed_at = kLongAgoAwake;
    AwakeTime answered_at = kLongAgoAwake;  // to either machine
    AwakeTime blamed_at = kLongAgoAwake;    // when either last was
    std::array<AwakeTime, 2> answered_side_at{kLongAgoAwake, kLongAgoAwake};
    AwakeTime disputed_until = kLongAgoAwake;
    AwakeTime relied_on_until = kLongAgoAwake;
    std::optional<Duration> pause;  // if it wants rounds more often than once a second
  };
  // What one walk over all the peers finds. With very many, it takes several steps.
  struct Survey {
    struct OfMachine : pair::PeerReach {
      bool fails_by_size = false;
      bool is_answered = false;               // at its own address, on an association
      std::optional<bool> may_be_walled_off;  // by every peer, if there is any
      AwakeTime proven_at = kNeverAwake;
      absl::flat_hash_set<IpAddress> silent;                 // to its latest probes
      absl::flat_hash_map<uint32_t, bool> takes_only_small;  // by voter, of those that answer at all
    };
    uint32_t last = 0;
    bool is_whole = false;
    std::array<OfMachine, 2> machines;
    bool does_better =
        false;  // This machine reaches a peer for which the mate is blamed, and which has not died since.
    bool suspects_wall = false;
    bool is_shunned = false;             // Some peer takes only the mate's address.
    bool lags_behind_holder = false;     // One of those answers the mate better than this machine.
    AwakeTime came_in_at = kNeverAwake;  // the oldest, of the live ways that shun this machine
    bool has_failed_way_in = false;      // Some peer has, though it may be between two associations.
    bool awaits_mate = false;            // to know what size of answer one of those should bring
    // Of the peers that shun this machine and that the mate fails to reach, the latest answer to either.
    AwakeTime lost_peer_answered_at = kLongAgoAwake;
    bool awaits_second_trial = false;  // The mate would be blamed if one of those answered this machine again.
    sctp::Ways broken_ways;            // those of this machine's that are silent, unlike the mate's
    sctp::Ways broken_only_ways;       // those of them whose peers take no address of the mate's
    // By this machine's address: whether all the ways on its network are silent to both, of peers that answer on
    // another.
    absl::flat_hash_map<IpAddress, bool> network_is_down;
    // Likewise, of the peers on that network that answer the mate: by voter, whether this machine is blamed for it.
    absl::flat_hash_map<IpAddress, absl::flat_hash_map<uint32_t, bool>> is_missed;
  };

  static constexpr size_t kPeersPerStep = 1050;
  static constexpr int kRoundsOfInquiry = 20;  // after which nobody is taken to be there
  // Two peers that share a key are probed as one. Without a service, it is that of a host whose service is unknown.
  static uint32_t KeyOf(const IpAddress& name, const sctp::Service& service = {});
  static uint32_t KeyOf(const Peer& peer) { return KeyOf(peer.name, peer.service); }
  static uint16_t KeyOf(const Way& way) { return way.remote == IpAddress{} ? 0 : 1 + KeyOf(way.remote) % UINT16_MAX; }

  PeerTable(Side self, const pair::Watch& watch) : loss(watch), self_(self), watch_(watch) {}

  void Note(Side side, const pair::Sample& sample);
  void NoteWall(Peer& peer);
  void OnPacket() { received_at = watch_.awake(); }  // a checked one, straight from a peer
  void Step(bool knows_all_peers);
  // Nothing that was proven before counts. What was shown against a machine stands, or a port that is still broken
  // would pass for sound until it was blamed again.
  void OnPaired();
  // Of a standby that becomes the primary. The former primary's conclusions may have been a round ahead of its own.
  void Inherit(const pair::Findings& of_mate);

  pair::PeerReach of(Side side) const;
  void NoteFindings(Side side, const pair::PeerReach& reach, pair::Findings& findings) const;
  const Survey& found() const { return found_; }
  const Peer& Find(uint32_t key) const;  // an empty one, if there is none
  bool IsSilent(Side side, const IpAddress& remote) const {
    return found_.machines[Index(side)].silent.contains(remote);
  }
  bool MayBeWalledOff(Side side) const { return found_.machines[Index(side)].may_be_walled_off == true; }
  // Since this machine was last cut off from all the peers, which is over.
  bool OwesRound(const Peer& peer) const {
    return peer.probed_at <= cut_off_at_[Index(self_)] && !anybody.Blames(self_, watch_.awake());
  }
  // No blame follows from that, since the answers of a peer that shuns this machine must pass both machines' ports.
  bool MayMissWalledPeers() const {
    return found_.lags_behind_holder || (found_.is_shunned && anybody.Doubts(self_, watch_.awake()));
  }
  // Whether its answer shows that a machine is not cut off. A pool's backends may be on the near side of a cut.
  bool SpeaksForAll(const Peer& peer) const { return !peer.is_backend || !has_others_than_backends; }
  bool HasLostNetwork() const;
  // Whether this machine alone misses all the peers of one network, and they are several.
  bool MissesNetwork() const;
  bool SuspectsWall(const Peer& peer) const;
  AwakeTime CameInAt(const Peer& peer) const;  // as in Survey
  void OnWayInFailed();
  // With very many peers, everything takes so many times as long.
  int64_t slowdown() const { return 1 + static_cast<int64_t>(peers.size() / kPeersPerStep); }

  std::map<uint32_t, Peer> peers;         // by their keys
  bool has_others_than_backends = false;  // with associations
  std::vector<IpAddress> own_addresses;
  Comparison anybody;
  LossComparison loss;
  std::array<AwakeTime, 2> answered_at{kLongAgoAwake, kLongAgoAwake};  // by Side
  AwakeTime received_at = kLongAgoAwake;
  // For WayInCheck: since when each way that shuns this machine is to have come in, and when the latest of them did.
  AwakeTime came_in_since = kLongAgoAwake, came_in_at = kLongAgoAwake;
  Instant proven_at = kLongAgo;  // when this machine's latest probe that has been answered had left

 private:
  bool WasAnsweredLately() const { return watch_.AwakeSince(std::ranges::max(answered_at)) < pair::kPeerIsDeadAfter; }
  bool WasMissed(const Peer& peer, Side side) const;  // lately, alone or with all the others
  void Judge(Peer& peer);
  void Judge(Peer& peer, Row& row, bool is_required);
  void JudgeNetwork(const Peer& peer, const Way& way);
  IpAddress OwnAddressBeside(const IpAddress& local) const;
  void FollowBlame(const Peer& peer, Way& way);

  const Side self_;
  const pair::Watch& watch_;
  Survey survey_, found_;
  std::array<uint32_t, 2> rounds_missed_{};                            // ever, of peers that answered the other machine
  std::array<AwakeTime, 2> cut_off_at_{kLongAgoAwake, kLongAgoAwake};  // by Side: when it was last blamed for all peers
  std::array<AwakeTime, 2> mended_at_{kLongAgoAwake, kLongAgoAwake};  // when a way that it was blamed for last answered
  AwakeTime peer_blamed_at_ = kLongAgoAwake;                          // the latest of any
  AwakeTime paired_at_ = kLongAgoAwake;
};

}  // namespace hitless::health
