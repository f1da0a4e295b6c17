#pragma once

#include "sctp/association/closer.h"
#include "sctp/association/reassurance.h"
#include "sctp/multihoming/heartbeats.h"
#include "sctp/multihoming/mtu_probes.h"
#include "sctp/multihoming/steerer.h"
#include "sctp/receiving/receiver.h"
#include "sctp/sending/sender.h"

namespace hitless::sctp {

// The living half of an association that is up: everything that only the primary has, built around the TCB.
//
// Nearly all the time it is *steady*: established, on a sound path, with nothing going on but DATA and SACKs. Its
// *upkeep* (heartbeats, steering, shutdown and resumption) then has nothing to do before a known time. So a steady
// association skips that, and predicts its packets as TCP's header prediction does. See association_steady.cc.
class Association {
 public:
  Association(Context& context, const Tcb& tcb);
  Association(const Association&) = delete;
  Association& operator=(const Association&) = delete;

  // For one that the peer may know from before our time: say where we stand without being asked, and repeat that later.
  enum class Wakening : uint8_t { kByTraffic, kSweptAsBusy, kSweptAsQuiet };
  void Resume(Wakening wakening);

  // The packet's verification tag is right.
  Outcome OnPacket(const Incoming& incoming);
  // A shorter way to the same result, for a packet that IsPredicted. Such a one has no news of any address.
  bool IsPredicted(const Incoming& incoming) const;
  Outcome OnPredictedPacket(const Incoming& incoming);
  // See Paths::OnRejected.
  bool OnRejected(const Route& route, bool through_mate) {
    Path* const path = paths_.Find(route.local, route.remote);
    return path && paths_.OnRejected(*path, through_mate);
  }
  // Whether the peer has fallen silent on every path. If not, it is asked, so that a later call will know.
  bool ProvesSilent();
  void Shutdown() { closer_.Begin(); }
  void RepeatShutdownAck() { closer_.Remind(); }
  void Probe(Side from);
  void PostponeTrials(Instant time) { heartbeats_.PostponeTrials(time); }
  bool HasQuestionsForMate() const { return sends_heartbeats() && heartbeats_.HasQuestionsForMate(); }
  bool window_update_due() const { return receiver_.window_update_due(); }
  bool owes_sack_again() const { return takes_data() && receiver_.owes_repeat(); }
  void RepeatSack() { receiver_.RequestSack(); }
  Outcome Deliver(const OwedDeliveries::Owed& owed) { return receiver_.Deliver(owed); }
  void GiveUpLoan() { receiver_.GiveUpLoan(); }
  // It has a place in the queue for memory.
  bool is_tied_to_others() const { return receiver_.borrows(); }

  // Acts on the timers, and sends all that is due.
  Outcome Flush();
  // When to flush again if nothing else happens, but for a delayed SACK, whose time is kept apart.
  Instant deadline() const;
  Instant sack_deadline() const { return takes_data() ? receiver_.sack_deadline() : kNever; }

  // Has the next Flush do the upkeep, whether or not it seems due.
  void EndSteady() { paths_.EndSteady(); }
  // After a packet: whether Flush would do nothing before those two deadlines.
  bool CanSkipFlush();
  // Asks the cache for all of it that a steady association uses, and for what its owner keeps just before it.
  void Prefetch(const void* from) const { ClaimMembers(from, paths_.end_of_steady_part()); }
  // The next step, for a Flush.
  void PrefetchQueues() const {
    sender_.PrefetchQueues();
    tcb_.account->Prefetch();
  }
  void PrefetchWindow() const { receiver_.PrefetchWindow(); }

  const Tcb& tcb() const { return tcb_; }
  const Paths& paths() const { return paths_; }
  const Sender& sender() const { return sender_; }
  Instant data_at_dialled() const { return receiver_.last_data_came_to() == 0 ? receiver_.last_data_at() : kLongAgo; }

 private:
  // A SHUTDOWN from an address other than the one that we send to hints that the peer has found our way dead. It may
  // abort before our own timer shows that (RFC 9260, 9.2), so we follow it, once, if its way answers a heartbeat.
  enum class Detour : uint8_t { kNone, kAsked, kTaken };

  // The progress through one packet.
  struct Reading {
    const Incoming& incoming;
    Bundler replies;
    wire::Chunks rest;  // from the current chunk on
    bool from_known_address = false;
    uint8_t control_chunks = 0;
    uint8_t sacks = 0;
    bool authenticated = false;
    bool had_data = false;
    bool had_asconf = false;
    bool reported_unrecognized = false;  // One report is enough, and is never much larger than its cause.
    bool stopped = false;
  };

  // association_steady.cc
  bool IsSteady() const;
  void CheckSteady();
  Outcome FlushSteady();

  // association_input.cc
  bool MayRead(wire::ChunkType type, Reading& reading);
  Outcome OnChunk(const wire::Chunk& chunk, Reading& reading);
  Outcome OnData(const wire::Chunk& chunk, Reading& reading);
  Outcome OnSack(const wire::Chunk& chunk, Reading& reading);
  Outcome OnShutdown(const wire::Chunk& chunk, Reading& reading);
  Outcome OnShutdownAck(Reading& reading);
  Outcome OnAsconf(const wire::Chunk& chunk, Reading& reading);
  void FollowClosingPeer(Reading& reading);
  void OnHeartbeat(const wire::Chunk& chunk, Reading& reading);
  void OnHeartbeatAck(const wire::Chunk& chunk, Reading& reading);
  void OnAuth(const wire::Chunk& chunk, Reading& reading);
  void OnError(const wire::Chunk& chunk, Reading& reading);
  void OnUnrecognized(const wire::Chunk& chunk, Reading& reading);
  Outcome DropMalformed(Reading& reading);
  Route ReplyRoute(const Reading& reading) const;

  // association.cc
  Outcome FlushWithUpkeep();
  Instant UpkeepDeadline() const;
  void RepeatResumption();
  void ExpireTimers();
  void SuspectPathMtu();
  bool MayLackCookieAck(Side from) const;
  void Reassure();
  void ReassureBehindSack(Bundler& bundler);
  bool takes_data() const { return tcb_.state <= State::kShutdownSent; }
  // After our SHUTDOWN ACK the peer may have forgotten us, and would abort anything but that chunk.
  bool steers() const { return tcb_.state != State::kShutdownAckSent; }
  // RFC 9260, 8.3 ends them at our SHUTDOWN. But a peer that repeats DATA cannot hear us, and only they can find a
  // path. And one that our window holds back owes the SHUTDOWN no answer yet, so only they can show that it lives.
  bool sends_heartbeats() const {
    return !tcb_.has_said_goodbye() ||
           (tcb_.state == State::kShutdownSent && (peer_repeats_ || receiver_.holds_peer_back()));
  }

  Context& context_;
  const Tcb& tcb_;
  Instant upkeep_at_ = kLongAgo;  // these three as of when it became steady
  Instant steady_since_ = kLongAgo;
  uint32_t changes_seen_ = 0;
  bool more_to_send_ = false;
  bool peer_has_spoken_ = false;  // other than by a COOKIE ECHO
  Detour detour_ = Detour::kNone;
  Receiver receiver_;
  Sender sender_;
  Paths paths_;  // Those two only keep its address while they are made.
  Heartbeats heartbeats_;
  Steerer steerer_;
  [[no_unique_address]] Closer closer_;  // The next three fit in its padding.
  Reassurance reassurance_;
  uint8_t repeats_left_ = 0;
  bool peer_repeats_ = false;   // DATA, since our SHUTDOWN
  uint16_t inherited_tsn_ = 0;  // the low bits of the cumulative one, when it was resumed
  Instant repeat_at_ = kNever;
};

}  // namespace hitless::sctp
