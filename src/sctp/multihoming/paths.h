#pragma once

#include "sctp/context/context.h"
#include "sctp/context/status.h"
#include "sctp/multihoming/congestion_window.h"
#include "sctp/multihoming/retransmission_timeout.h"
#include "sctp/multihoming/routes.h"

namespace hitless::sctp {

// What this primary has measured of one of the peer's addresses, whichever of ours it sent from. The peer can see these
// timers and this window at work, so there is one of each, as RFC 9260 has it.
struct Destination {
  Destination(const Tcb& tcb, const PeerAddress& peer);

  IpAddress address;
  RetransmissionTimeout rto;
  CongestionWindow congestion;
  uint16_t errors = 0;
  uint8_t data_from = 0;  // the local end of the path that its latest DATA took

  Instant retransmit_at = kNever;  // T3-rtx
  Instant last_data_at = kLongAgo;
  Instant timed_out_at = kLongAgo;
};

// The health of one way to a destination. One from the mate's address runs through the mate while that serves, and
// otherwise leaves from this machine, if it holds that address.
struct Path : PathEnds {
  enum class Suspicion : uint8_t {
    kNone,
    kWorthAsking,  // it is due a heartbeat out of turn
    kDoubted,      // the same, and it carries no SACK meanwhile
    kAsked,        // it was doubted, and its heartbeat is on the way
  };

  enum class Entrance : uint8_t { kNone, kThisMachine, kMate };

  static constexpr uint8_t kMostOtherLosses = 2;

  bool doubted() const { return suspicion >= Suspicion::kDoubted; }
  // Linux's connection tracking can pass only heartbeats on a path that did not carry the handshake, if it remembers an
  // earlier association there. Their answers then prove nothing, so the path stays a second choice.
  bool may_pass_only_heartbeats() const { return other_losses == kMostOtherLosses; }

  Suspicion suspicion : 2 = Suspicion::kNone;
  bool lost_a_heartbeat : 1 = false;  // since one was last answered; its errors may otherwise be only of DATA
  uint8_t other_losses : 2 = 0;       // than of heartbeats, in a row. Each regular heartbeat forgives one.
  bool is_kept_open : 1 = false;      // Its next heartbeat is early, lest a NAT forget it.
  uint16_t errors = 0;
  Entrance let_in_by = Entrance::kNone;  // where its DATA has begun to arrive, since its last heartbeat
  Instant answered_at = kLongAgo;
  Instant heartbeat_at = kNever;  // when the next regular one is considered; kNever until it has been planned
  Instant heartbeat_sent_at = kLongAgo;
  Instant heartbeat_lost_at = kNever;  // while one is unanswered
};

// The state of each path, and the choice between them (RFC 9260, 6.4 and 8.1 to 8.2; RFC 7829).
// A destination has the same index as its address has in the TCB.
class Paths {
 public:
  Paths(Context& context, const Tcb& tcb);

  // Called when the peer has changed its addresses in the TCB. Returns whether any destination's index lost its
  // meaning. No reference to a path survives it.
  bool FollowAddresses();

  const Tcb& tcb() const { return tcb_; }
  std::span<Path> all() { return paths_; }
  std::span<const Path> all() const { return paths_; }
  std::span<Destination> destinations() { return destinations_; }
  std::span<const Destination> destinations() const { return destinations_; }
  Destination& DestinationOf(const Path& path) { return destinations_[path.destination]; }
  const Destination& DestinationOf(const Path& path) const { return destinations_[path.destination]; }
  Route RouteOf(const Path& path) const { return sctp::RouteOf(tcb_, path); }
  Path* Find(const IpAddress& local, const IpAddress& remote);
  // The path that the destination's latest DATA took. There must have been some.
  Path& DataPathTo(size_t destination);

  bool are_answers_late() const { return context_.common.allowance.outlasts_timers(); }
  bool IsOwn(const Path& path) const { return path.side == context_.config.side; }
  // Names the mate's present time of service, if a packet on this path leaves through it. It is zero otherwise.
  uint8_t StayOfMateOn(const Path& path) const {
    return IsOwn(path) || context_.common.mate_serves_since == kNever ? 0 : context_.common.mates_stays;
  }
  // Whether a packet could leave by it now.
  bool IsUsable(const Path& path) const { return IsOwn(path) || (path.side && context_.MatesAddressIsUsable()); }
  bool IsConfirmed(const Path& path) const { return tcb_.addresses.list[path.destination].confirmed; }
  // Whether it must still show that it works. Where there is no choice, that can be left to the traffic.
  bool NeedsProof(const Path& path) const;
  bool HasChoice() const;
  PathState StateOf(const Path& path) const;
  bool WorkFrom(Side side) const;

  // Lower is better.
  uint64_t RankOf(const Path& path) const;
  // Where DATA goes now.
  const Path& Best() const { return steady_best_ ? paths_[*steady_best_] : FindBest(); }
  Path& Best() { return const_cast<Path&>(std::as_const(*this).Best()); }
  const Path* BestOf(auto&& is_eligible) const {
    const Path* best = nullptr;
    for (const Path& path : paths_) {
      if (is_eligible(path) && (!best || RankOf(path) < RankOf(*best))) best = &path;
    }
    return best;
  }
  const Path* BestFrom(Side side) const {
    return BestOf([&](const Path& path) { return path.side == side; });
  }
  const Path* BestTo(size_t destination) const {
    return BestOf([&](const Path& path) { return path.destination == destination; });
  }

  // A chunk that was sent on the path has timed out, or a heartbeat has; or either has been answered.
  void OnTimeout(Path& path);
  void CountOtherLosses(Path& path, uint8_t losses = 1);
  void OnHeartbeatLost(Path& path);
  void OnAnswer(Path& path, bool to_heartbeat = false);
  // A host has answered a packet on this path by saying that it knows no such association. That may be a NAT, or a
  // stranger at an address that the peer has listed. Returns whether it must be the peer itself.
  bool OnRejected(Path& path, bool through_mate);
  // Counts errors against each path that ranks before this one, until that answers again.
  void Prefer(const Path& path);
  // Something hints that the path is not as we think. It gets a heartbeat, unless it has just had one.
  void Suspect(Path& path, Path::Suspicion suspicion);

  // The association's own error counter.
  void OnPeerSilent();
  void OnPeerHeard() { errors_ = 0; }
  void GiveUp() { errors_ = tcb_.group.association_max_retransmissions + 1; }
  uint32_t silences() const { return errors_; }
  bool peer_unreachable() const { return errors_ > tcb_.group.association_max_retransmissions; }

  // The paths are steady if the best is the usual one and flawless, and carries all that is in flight. DATA and SACKs
  // then change nothing about any of them. It lasts from CheckSteady until an error, a suspicion or EndSteady.
  bool steady() const { return steady_best_.has_value(); }
  void CheckSteady();
  void EndSteady() { steady_best_.reset(); }

  std::vector<PathStatus> Describe() const;
  // For a prefetch: messages read no further than the first path's `answered_at`, if that is the best.
  const void* end_of_steady_part() const {
    return reinterpret_cast<const char*>(&paths_) + sizeof(size_t) + sizeof(Path) / 2;
  }

 private:
  bool HasFailedSelfTest(const Path& path) const;
  bool MayStillWork(const Path& path) const;
  void HeedSelfTest();
  const Path& FindBest() const;
  bool Works(const Path& path) const;
  void CountAgainst(Path& path);
  void CountAgainstDestination(size_t index);
  void AskTheOthers(const Path& failed);
  void RecordReachability(size_t destination, bool unreachable);
  std::string NameOf(const Path& path) const;

  Context& context_;
  const Tcb& tcb_;
  uint32_t errors_ = 0;
  std::optional<uint8_t> steady_best_;  // an index into `paths_`
  absl::InlinedVector<Destination, 1> destinations_;
  absl::InlinedVector<Path, 2> paths_;  // in the order of PathsOf
  Instant silent_at_ = kLongAgo;        // when `errors_` were last counted
};

}  // namespace hitless::sctp
