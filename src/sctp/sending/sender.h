#pragma once

#include "sctp/context/ending.h"
#include "sctp/multihoming/paths.h"
#include "sctp/packets/bundler.h"
#include "sctp/sending/closing_peer.h"
#include "sctp/sending/early_retransmit.h"
#include "sctp/sending/outstanding.h"

namespace hitless::sctp {

// Sends the queue, as fast as the peer's window and the network allow, until it is acknowledged (RFC 9260, 6.1, 6.3
// and 7).
//
// A successor knows only that chunks under the horizon may have been sent. It sends the earliest of them alone, asking
// for a SACK at once, and goes on from what that SACK says. One that hears all answers does not wait for that.
class Sender {
 public:
  Sender(Context& context, const Tcb& tcb, Paths& paths);

  Outcome OnSack(const wire::Sack& sack);
  Outcome OnSackWithoutGaps(wire::Tsn cumulative, uint32_t window);
  // An acknowledgement that says nothing of gaps or the window: a SHUTDOWN, or a SACK too old to be believed in them.
  Outcome OnCumulativeAck(wire::Tsn cumulative);
  void OnPeerShutdown(bool has_left_its_way = false);
  // It has repeated its SHUTDOWN and acknowledged nothing more. It may abort before our timer runs out.
  void OnPeerShutdownStalled();

  void ExpireTimers();
  // Returns whether it stopped only to give other associations their turn.
  bool Flush(Bundler& bundler);
  Instant deadline() const;
  bool has_unsent() const { return outstanding_.horizon() != tcb_.outbound.position().next; }
  bool has_sent_all() const { return !has_unsent() && !outstanding_.has_lost(); }
  // These ask the cache, in two steps, for what Flush will send. They guess that no send is fragmented.
  void PrefetchQueues() const {
    if (has_sent_all()) return;
    outstanding_.Prefetch();
    tcb_.outbound.sends().Prefetch(0);
    tcb_.outbound.sends().Prefetch(std::min(outstanding_.size(), tcb_.outbound.sends().size()));
  }
  void PrefetchUnsent() const {
    constexpr size_t kMost = 4;
    const Ring<QueuedSend>& sends = tcb_.outbound.sends();
    for (size_t i = outstanding_.size(); i < std::min(sends.size(), outstanding_.size() + kMost); ++i) {
      sends[i].send.message.payload.PrefetchBytes();
    }
  }
  const Outstanding& outstanding() const { return outstanding_; }
  uint32_t peer_window() const { return peer_window_; }

  // How often the earliest chunk has timed out, though the peer had room for it. Later ones may have got through.
  uint8_t timeouts_of_earliest() const { return timeouts_of_earliest_; }

  // Sends the successor's probe again, if no SACK has come.
  void RepeatProbe();
  // For a successor that hears all answers, as it wakes the association.
  void InheritWindow();
  // The peer may have been SACKing to the dead address because it thought ours dead too. Our answer will revive it.
  void OnPeerHeartbeat();
  // A heartbeat has been answered, which may spare DATA the wait for its timer.
  void OnPathAnswered();
  void OnPathsRenumbered();
  // What is in flight may have left in packets that were too large.
  void OnPathNarrowed() { outstanding_.MarkLost(); }

 private:
  enum class Obstacle { kNone, kNothingToSend, kCongestion, kPeer, kBurst };

  struct Timed {
    Tsn tsn;
    Instant sent_at = kNever;  // if none is
  };

  // The end of a backlog's cleared chunks, which a later turn has provided for than the others.
  struct ClearedAhead {
    Tsn from;
    GateMark turn;
  };

  // What the latest timeout has cost. It was needless if the peer then reports that chunk as a duplicate (RFC 3708).
  struct Timeout {
    wire::Tsn chunk;
    uint32_t former_threshold;
    size_t destination;
  };

  // sender.cc
  Obstacle ObstacleTo(Tsn tsn, size_t size, size_t destination, size_t burst) const;
  bool IsPeerWindowClosed() const { return peer_window_ < tcb_.max_fragment_size(); }
  size_t PeerRoom() const;
  Obstacle SendBurst(Bundler& bundler, const Path& path);
  void MoveHorizon(Tsn horizon);
  void ClearBacklog();
  bool is_cleared() const { return cleared_in_ != GateMark{}; }
  Tsn cleared_end() const { return ahead_ ? ahead_->from : tcb_.outbound.position().horizon; }
  void SendGap(Bundler& bundler, const Path& path);
  bool PeerMayWriteToDeadAddress() const;
  bool HasRoomForPacket(size_t destination) const;
  void NoteSent(Tsn tsn, size_t size, const Path& path);
  void OnTimeout(size_t destination);
  Tsn earliest() const { return tcb_.outbound.position().acknowledged.next(); }

  // sender_acknowledgements.cc
  Outcome Acknowledge(wire::Tsn wrapped, const wire::Sack* sack);
  void OnDuplicates(std::span<const wire::Tsn> duplicates);
  void NoteWork(bool walked, size_t newly_lost);
  void OnWindow(uint32_t window, bool progressed);
  void OnProgress(const Outstanding::Progress& progress);
  void OnLoss(uint8_t destinations);

  Context& context_;
  const Tcb& tcb_;
  Paths& paths_;
  Outstanding outstanding_;
  uint32_t peer_window_;
  ClosingPeer closing_;
  GateMark cleared_in_;  // the turn, if any, that has provided for all that is under cleared_end()
  Timed timed_;          // one measurement a round trip (RFC 9260, 6.3.1 C4)
  std::optional<Tsn> fast_recovery_until_;
  uint8_t timed_destination_ : 6 = 0;
  bool fast_retransmit_due_ : 1 = false;
  bool position_unknown_ : 1;
  uint8_t timeouts_of_earliest_ = 0;
  bool timed_out_ = false;  // since the peer last acknowledged anything new
  bool refused_ = false;    // the peer has answered what is in flight, but has no room for it
  // Once for each timeout. Resending restarts the timer, and heartbeats must not keep it from ever expiring.
  bool resend_on_heartbeat_ = false;
  // Every heartbeat prompts a successor to send its probe again, so that leaves the timer alone. So does `early_`.
  bool probe_prompted_ = false;
  EarlyRetransmit early_;
  std::unique_ptr<ClearedAhead> ahead_;
  std::unique_ptr<Timeout> timeout_;
};

}  // namespace hitless::sctp
