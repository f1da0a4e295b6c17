#include "sctp/association/association.h"

namespace hitless::sctp {
namespace {

// The first repeat makes up for a lost packet well within any peer's RTO. The last comes after whatever the old
// primary still had on its way, since a peer believes the window in a late SACK.
Duration RepeatAfter(uint8_t repeats_left) { return repeats_left > 1 ? 80ms : 1s; }

// With adoption, a peer's own timeout mends what it has lost in the silence. A SACK would start that timer again, and a
// late one would lengthen it too, as a sample of the round trip.
bool IsLateForSack(const Context& context) {
  const Startup& startup = context.startup;
  return startup.addresses_move && !startup.missed_no_packets && context.now > context.started + kBacklogLasts;
}

}  // namespace

Association::Association(Context& context, const Tcb& tcb)
    : context_(context),
      tcb_(tcb),
      receiver_(context, tcb, paths_),
      sender_(context, tcb, paths_),
      paths_(context, tcb),
      heartbeats_(context, tcb, paths_),
      steerer_(context, tcb, paths_),
      closer_(context, tcb, paths_) {}

void Association::Resume(Wakening wakening) {
  const bool in_backlog = wakening == Wakening::kByTraffic && context_.startup.missed_no_packets;
  const bool is_quiet = in_backlog ? sender_.outstanding().size() == 0 : wakening == Wakening::kSweptAsQuiet;
  repeats_left_ = is_quiet ? 2 : 3;
  repeat_at_ = kLongAgo;
  inherited_tsn_ = static_cast<uint16_t>(tcb_.inbound.received.cumulative().value);
  receiver_.InheritOwed();
  if (context_.startup.hears_answers()) sender_.InheritWindow();
  if (!context_.startup.missed_no_packets) reassurance_.BeginRepeats(context_);
  if (context_.YieldsToBacklog()) heartbeats_.PostponeTrials(context_.now + kBacklogLasts);
  // These SACKs would be half of the packets of a takeover.
  if (in_backlog && takes_data() && context_.YieldsToBacklog()) receiver_.PostponeSack();
}

// The first repeat of the SACK would delay every other peer. So a successor that is behind leaves it out, and so does
// one to which this peer has since sent DATA, which has had a SACK of its own. The last is needless once the cumulative
// TSN has moved, since the peer then discards any SACK of the old primary's (RFC 9260, 6.2.1 D i).
void Association::RepeatResumption() {
  const bool is_first_repeat = repeat_at_ != kLongAgo && repeats_left_ > 1;
  const bool is_needless = is_first_repeat && (context_.common.lateness.is_behind() ||
                                               receiver_.last_data_at() > repeat_at_ - RepeatAfter(repeats_left_));
  const bool has_moved = static_cast<uint16_t>(tcb_.inbound.received.cumulative().value) != inherited_tsn_;
  if (takes_data() && (repeats_left_ > 1 ? !is_needless && !IsLateForSack(context_) : !has_moved))
    receiver_.RequestSack();
  sender_.RepeatProbe();
  steerer_.Repeat();
  repeat_at_ = --repeats_left_ == 0 ? kNever : context_.now + RepeatAfter(repeats_left_);
}

// A peer that is still in its handshake would not answer the heartbeat.
void Association::Probe(Side from) {
  if (MayLackCookieAck(from)) {
    for (const Route& route : RoutesFrom(context_.config, from, tcb_)) {
      Bundler(context_, tcb_).AddChunk(route, wire::ChunkType::kCookieAck);
    }
  }
  heartbeats_.Probe(from);
}

// One timeout may be one lost packet.
bool Association::ProvesSilent() {
  if (paths_.Best().errors > 1 || !sends_heartbeats()) return true;
  heartbeats_.Ask(paths_.Best());
  return false;
}

// A peer whose COOKIE ACK was lost with the other side may repeat its COOKIE ECHO to that address alone. Any other peer
// discards the chunk (RFC 9260, 5.2.5).
bool Association::MayLackCookieAck(Side from) const {
  return !tcb_.steering.HasReached(from) && HasCarriedNothing(tcb_);
}

// The chunk must lead its packet (RFC 9260, 5.1). usrsctp aborts it if it has finished its close.
void Association::Reassure() {
  if (tcb_.state == State::kShutdownAckSent) return;
  Bundler(context_, tcb_).AddChunk(paths_.RouteOf(receiver_.reply_path()), wire::ChunkType::kCookieAck);
}

// After a timeout usrsctp takes our window for open until the next SACK, and any other packet draws more chunks. With
// those in flight its timeouts are no longer a probe's, and count against the path.
void Association::ReassureBehindSack(Bundler& bundler) {
  bundler.EndPacket();
  Reassure();
}

// A chunk may time out only once on a narrow path, because it is resent on another. The next chunk returns there as
// soon as a heartbeat is answered. So each timeout has its own path searched.
//
// The SACKs for smaller chunks keep clearing the association's errors, so one that cannot pass needs its own count.
void Association::SuspectPathMtu() {
  MtuProbes probes(context_, tcb_);
  for (size_t index = 0; index < paths_.destinations().size(); ++index) {
    if (paths_.destinations()[index].timed_out_at == context_.now)
      probes.OnTimeout(paths_.RouteOf(paths_.DataPathTo(index)));
  }
  if (sender_.timeouts_of_earliest() == 1) return;
  const bool cannot_pass = !probes.OnRepeatedTimeout(paths_.RouteOf(paths_.Best()));
  const uint16_t limit = std::min<uint16_t>(tcb_.group.association_max_retransmissions, UINT8_MAX - 1);
  if (cannot_pass && sender_.timeouts_of_earliest() > limit) paths_.GiveUp();
}

void Association::ExpireTimers() {
  const uint32_t silences = paths_.silences();
  const uint8_t timeouts = sender_.timeouts_of_earliest();
  sender_.ExpireTimers();
  if (sender_.timeouts_of_earliest() > timeouts) SuspectPathMtu();
  closer_.ExpireTimer();
  if (sends_heartbeats()) heartbeats_.ExpireTimers();
  // The path of the handshake may have failed before its end. The peer then answers on no other, until it has that.
  const bool may_be_stranded = paths_.silences() > silences && !peer_has_spoken_ && HasCarriedNothing(tcb_);
  if (may_be_stranded && paths_.HasChoice() && !paths_.peer_unreachable()) heartbeats_.RepeatCookieAck();
}

Outcome Association::Flush() {
  if (IsSteady() && sender_.deadline() > context_.now) return FlushSteady();
  EndSteady();
  Outcome outcome = FlushWithUpkeep();
  CheckSteady();
  return outcome;
}

Outcome Association::FlushWithUpkeep() {
  const bool resuming = context_.common.lateness.Extend(repeat_at_) <= context_.now;
  if (resuming) RepeatResumption();
  if (steerer_.PollGreeting() && sends_heartbeats()) Probe(Other(context_.config.side));
  ExpireTimers();
  if (takes_data()) {
    if (Outcome outcome = receiver_.TakeKeptProbe()) return outcome;
  }
  if (!paths_.peer_unreachable()) {
    const bool has_refused = receiver_.PollRefusal();
    if (reassurance_.Poll(context_, tcb_) && !has_refused) Reassure();
    // Control chunks precede DATA (RFC 9260, 6.10), and Set-Primary precedes the SACK that may release new DATA.
    Bundler bundler(context_, tcb_);
    if (resuming && takes_data() && MayLackCookieAck(context_.config.side)) {
      bundler.AddChunk(paths_.RouteOf(paths_.Best()), wire::ChunkType::kCookieAck);
    }
    if (steers()) steerer_.Flush(bundler);
    if (takes_data()) receiver_.Flush(bundler, sender_.has_unsent());
    closer_.Flush(bundler, receiver_.acknowledged());
    more_to_send_ = sender_.Flush(bundler);
    bundler.EndPacket();  // A standby can answer only a heartbeat that comes alone, and the peer may be a pair too.
    if (has_refused) ReassureBehindSack(bundler);
    if (sends_heartbeats()) heartbeats_.Flush(bundler);
  }
  if (paths_.RankOf(paths_.Best()) == 0) MtuProbes(context_, tcb_).KeepFresh(paths_.RouteOf(paths_.Best()));
  if (!paths_.peer_unreachable()) return std::nullopt;
  return Ending{CloseReason::kPeerUnreachable, "the peer does not answer",
                Objection{wire::CauseCode::kUserInitiatedAbort, AsBytes("too many retransmissions")}};
}

Instant Association::deadline() const {
  if (more_to_send_) return context_.now;
  return std::min({sender_.deadline(), takes_data() ? receiver_.deadline() : kNever,
                   paths_.steady() ? upkeep_at_ : UpkeepDeadline()});
}

Instant Association::UpkeepDeadline() const {
  return std::min({closer_.deadline(), reassurance_.deadline(context_), context_.common.lateness.Extend(repeat_at_),
                   steers() ? steerer_.deadline() : kNever, sends_heartbeats() ? heartbeats_.deadline() : kNever});
}

}  // namespace hitless::sctp
