#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/bytes.h"
#include "base/time.h"
#include "sctp/state/tcb.h"

namespace hitless::sctp {

// Keeps what the peers have in flight to what the node finishes promptly; see journal/taking-no-more.md.
//
// It knows neither the node's capacity nor what limits it, only how long input waits. While that wait stands above a
// target, every peer gets the same *allowance*, which falls until the queue is short and rises as soon as it is. A
// peer's associations share the allowance as their windows, mostly by what each has lately had served.
//
// A processor pays mostly by the packet, so a window under one packet only makes each message cost more. Where one
// packet of each association is too much, SACKs are therefore delayed first. Only then does the *floor* of the windows
// sink, to the one chunk that an association may always have in flight (RFC 9260, 6.1). A link pays by the byte, so for
// that the floor sinks at once. Nothing that was once offered is ever refused.
class Throttle {
 public:
  // One that we are about to send.
  struct Sack {
    const PeerAccount& peer;
    AssociationId association;
    size_t bytes = 0;                     // of new DATA
    std::optional<Tsn> unanswered_after;  // the last of our DATA that the peer has acknowledged, if there is more
    size_t room_to_close = 0;             // that its peer should have, since it aborts a close that takes long
  };

  class Part;

  static constexpr Duration kTargetWait = 20ms;
  static constexpr size_t kNarrowestWindow = 256;
  static constexpr size_t kOnePacket = 1500;
  static constexpr size_t kMostSavedForCloses = 128 * kKiB;

  // In every turn.
  void OnWait(Instant now, Duration wait, bool is_for_link = false);
  // The most that it may offer. There is no need to ask while the throttle is idle.
  size_t Offer(const Sack& sack, Part& part) const;
  // Counts the SACKs of those calls.
  void Join(Part& part);

  bool is_idle() const { return state_ == State::kIdle; }
  bool limits() const { return state_ == State::kLimiting; }
  // Whether input has lately waited so long that a peer's timer may fire before its SACK comes.
  bool outlasts_timers() const { return !is_idle() && last_least_wait_ + sack_delay_ > 3 * kTargetWait; }
  Duration sack_delay() const { return sack_delay_; }

 private:
  enum class State {
    kIdle,
    kMeasuring,  // Input has begun to wait, so the first allowance will need to know what is being served.
    kLimiting,
  };

  // Bytes that were acknowledged lately. They count for less with each period.
  struct Served {
    float bytes = 0;
    uint32_t period = 0;
  };

  struct Flow {
    Served served;
    std::optional<Tsn> unanswered_after;
    uint8_t unanswered_sacks = 0;
    uint32_t room_to_close = 0;  // that it has been offered, and has not used
  };

  struct Period {
    Instant began_at = kLongAgo;
    Duration least_wait = Duration::max();
    Duration most_wait{};
    size_t bytes = 0;
    size_t bytes_at_narrowest = 0;  // from associations that were then offered no more than that
    bool is_for_link = false;
    float busiest_peer = 0;  // its Served
  };

  static size_t RoomToDrawSack(Flow& flow, const Sack& sack);
  static size_t RoomToClose(Flow& flow, const Sack& sack, Part& part);
  float Add(Served& served, size_t bytes) const;
  void Tighten(Instant now);
  void Loosen();

  State state_ = State::kIdle;
  double allowance_ = 0;  // bytes, for each peer
  size_t floor_ = kOnePacket;
  size_t bytes_when_behind_ = 0;  // that were then served in a period
  bool is_for_link_ = false;      // the last tightening
  Duration sack_delay_{};
  uint32_t number_ = 0;  // of the period
  Period period_;
  Duration last_least_wait_{};
  Instant tightened_at_ = kLongAgo;
  int calm_periods_ = 0;  // in a row
  absl::flat_hash_map<const PeerAccount*, Served> peers_;
  uint32_t spell_ = 0;  // counts how often it has forgotten all that was served
};

// What one shard knows of its associations.
class Throttle::Part {
  friend Throttle;

  struct Serving {
    const PeerAccount* peer;
    size_t bytes;
    bool at_narrowest;
  };

  absl::flat_hash_map<AssociationId, Flow> associations_;
  std::vector<Serving> uncounted_;
  size_t saved_for_closes_ = kMostSavedForCloses;
  uint32_t spell_ = 0;
};

}  // namespace hitless::sctp
