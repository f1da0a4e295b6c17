#include "sctp/sending/sender.h"

namespace hitless::sctp {
namespace {

// In one turn, of one association (RFC 9260, 6.1 D). One turn takes in many SACKs, so this is above the usual four.
constexpr size_t kMaxBurstPackets = 16;
// usrsctp charges its window this much more than the payload for each chunk.
constexpr size_t kPeerChunkOverhead = 256;
// usrsctp drops what arrives once 512 chunks wait behind a hole.
constexpr size_t kMaxOutstandingBehindHole = 500;

// So many chunks that wait make a backlog, and so many of it are cleared at once. They can no longer come back as never
// sent.
constexpr size_t kBacklog = 16;
constexpr size_t kClearedAtOnce = 64;

size_t SizeOf(const wire::Data& data) { return wire::Padded(wire::Data::kHeaderSize + data.payload.size()); }

}  // namespace

Sender::Sender(Context& context, const Tcb& tcb, Paths& paths)
    : context_(context),
      tcb_(tcb),
      paths_(paths),
      outstanding_(tcb.outbound.position().acknowledged.next(), tcb.outbound.position().horizon),
      peer_window_(tcb.peer_window),
      position_unknown_(outstanding_.size() != 0) {}

size_t Sender::PeerRoom() const {
  const size_t taken =
      outstanding_.flight() + outstanding_.chunks_in_flight() * (kPeerChunkOverhead - wire::Data::kHeaderSize);
  return peer_window_ - std::min<size_t>(peer_window_, taken);
}

Sender::Obstacle Sender::ObstacleTo(Tsn tsn, size_t size, size_t index, size_t burst) const {
  const size_t packet_size = tcb_.max_packet_size();
  if (is_cleared() && tsn >= cleared_end()) return Obstacle::kBurst;
  if (tsn == outstanding_.horizon()) {
    const size_t limit = outstanding_.has_gaps() ? kMaxOutstandingBehindHole : kMaxOutstandingTsns;
    if (outstanding_.size() >= limit) return Obstacle::kPeer;
  } else if (fast_retransmit_due_ && burst + size <= packet_size - wire::CommonHeader::kSize) {
    return Obstacle::kNone;  // RFC 9260, 7.2.4: one packet, whatever the windows say.
  }
  if (outstanding_.flight() == 0) return Obstacle::kNone;  // RFC 9260, 6.1 A: one chunk may always probe.
  // We have missed few of the peer's SACKs then, so little is sent twice. To ask first would cost a round trip.
  const bool awaits_position = position_unknown_ && !context_.startup.hears_answers();
  if (awaits_position || size > PeerRoom()) return Obstacle::kPeer;
  const bool congested = outstanding_.flight(index) + size > paths_.destinations()[index].congestion.size();
  if (congested && !closing_.ignores_congestion()) return Obstacle::kCongestion;
  return burst + size > kMaxBurstPackets * packet_size ? Obstacle::kBurst : Obstacle::kNone;
}

bool Sender::Flush(Bundler& bundler) {
  if (tcb_.outbound.all_acknowledged()) return false;
  const Path& path = paths_.Best();
  if (!paths_.IsConfirmed(path)) return false;
  Destination& destination = paths_.DestinationOf(path);
  if (outstanding_.flight(path.destination) == 0) {
    destination.congestion.OnIdle((context_.now - destination.last_data_at) / destination.rto.value());
  }
  const bool is_under_horizon = outstanding_.NextToSend() < tcb_.outbound.position().horizon;
  if (!is_under_horizon || closing_.wants_gaps()) cleared_in_ = {};
  if (ahead_ && (!is_cleared() || outstanding_.NextToSend() >= ahead_->from)) {
    if (is_cleared()) cleared_in_ = ahead_->turn;
    ahead_.reset();
  }
  const Obstacle obstacle = SendBurst(bundler, path);
  if (closing_.gap_due()) SendGap(bundler, path);
  closing_.OnBurstEnded();
  if (closing_.question_due() && has_unsent()) {
    closing_.OnAsked();
    paths_.Best().suspicion = Path::Suspicion::kDoubted;
    paths_.EndSteady();
  }
  const bool awaits_sack = obstacle == Obstacle::kPeer || obstacle == Obstacle::kCongestion;
  if (awaits_sack && !position_unknown_ && !timed_out_) early_.Watch(earliest(), context_.now);
  return obstacle == Obstacle::kBurst;
}

// Returns what ended the burst.
Sender::Obstacle Sender::SendBurst(Bundler& bundler, const Path& path) {
  const size_t index = path.destination;
  const Route route = paths_.RouteOf(path);
  const auto write = [&](const wire::Data& data) {
    bundler.SendWith(cleared_in_);
    data.Write(bundler.Add(route, wire::ChunkType::kData, SizeOf(data)));
  };
  const bool recovering = outstanding_.has_lost();
  std::optional<wire::Data> last;       // held back until we know whether it needs the I bit
  std::optional<wire::Data> overtaken;  // the one before it; see ClosingPeer
  Obstacle obstacle = Obstacle::kNothingToSend;
  size_t burst = 0;
  for (Tsn tsn = outstanding_.NextToSend(); tsn != tcb_.outbound.position().next; tsn = outstanding_.NextToSend()) {
    const wire::Data data = tcb_.outbound.ChunkAt(tsn);
    if (const Obstacle found = ObstacleTo(tsn, SizeOf(data), index, burst); found != Obstacle::kNone) {
      obstacle = found;
      break;
    }
    if (closing_.wants_gaps()) std::swap(last, overtaken);
    if (last) write(*last);
    last = data;
    burst += SizeOf(data);
    NoteSent(tsn, SizeOf(data), path);
  }
  fast_retransmit_due_ = false;
  paths_.DestinationOf(path).congestion.set_limiting(obstacle == Obstacle::kCongestion || obstacle == Obstacle::kBurst);
  if (!last) return obstacle;
  refused_ = false;  // A peer that refuses these too will say so. Silence means that the path has failed.

  // RFC 9260, 6.1: if we may have to wait for the SACK, the peer must not sit on it for 200 ms.
  last->immediate = recovering || obstacle != Obstacle::kNothingToSend || !HasRoomForPacket(index) ||
                    tcb_.state != State::kEstablished;
  MoveHorizon(outstanding_.horizon());
  write(*last);
  if (overtaken) {
    bundler.EndPacket();
    write(*overtaken);
  }
  bundler.SendWith({});
  if (!ahead_ && (obstacle == Obstacle::kPeer || obstacle == Obstacle::kCongestion)) ClearBacklog();
  return obstacle;
}

void Sender::MoveHorizon(Tsn horizon) {
  if (horizon <= tcb_.outbound.position().horizon) return;
  context_.recorder.RecordFresh(HorizonMoved{tcb_.id, horizon});
  cleared_in_ = {};
  ahead_.reset();
}

// Each window would otherwise wait for a commit as well as for the peer's SACK. The next chunks are cleared while those
// before them are being sent, so that they wait for none either.
void Sender::ClearBacklog() {
  const OutboundPosition& position = tcb_.outbound.position();
  const bool is_in_doubt = position_unknown_ || timed_out_ || closing_.wants_gaps();
  const GateMark earlier = cleared_in_;
  const Tsn from = is_cleared() ? position.horizon : outstanding_.NextToSend();
  if (is_in_doubt || position.next < from + kBacklog) return;
  const Tsn end = std::min({from + kClearedAtOnce, position.next, earliest() + kMaxOutstandingTsns});
  if (is_cleared() && end <= from) return;
  const GateMark turn = context_.sink.MarkTurn();
  if (turn == GateMark{}) return;
  MoveHorizon(end);
  cleared_in_ = earlier != GateMark{} ? earlier : turn;
  if (earlier != GateMark{}) ahead_ = std::make_unique<ClearedAhead>(ClearedAhead{from, turn});
}

void Sender::SendGap(Bundler& bundler, const Path& path) {
  absl::InlinedVector<wire::Data, 2> chunks;
  while (chunks.size() < 2 && has_unsent() && outstanding_.size() < kMaxOutstandingBehindHole) {
    const wire::Data data = tcb_.outbound.ChunkAt(outstanding_.horizon());
    if (SizeOf(data) > PeerRoom()) break;
    NoteSent(outstanding_.horizon(), SizeOf(data), path);
    chunks.insert(chunks.begin(), data);
  }
  if (chunks.empty()) return;
  MoveHorizon(outstanding_.horizon());
  for (const wire::Data& data : chunks) {
    bundler.EndPacket();
    data.Write(bundler.Add(paths_.RouteOf(path), wire::ChunkType::kData, SizeOf(data)));
  }
}

bool Sender::HasRoomForPacket(size_t index) const {
  const size_t packet_size = tcb_.max_packet_size();
  return PeerRoom() >= packet_size &&
         outstanding_.flight(index) + packet_size <= paths_.destinations()[index].congestion.size();
}

void Sender::NoteSent(Tsn tsn, size_t size, const Path& path) {
  const size_t index = path.destination;
  Destination& destination = paths_.DestinationOf(path);
  // Most of a backlog under the horizon has never left. Without a round trip, each loss in it would cost a timeout.
  const bool is_new = tsn == outstanding_.horizon() || (!position_unknown_ && outstanding_.IsInherited(tsn));
  if (is_new && timed_.sent_at == kNever) {
    timed_ = {tsn, context_.now};
    timed_destination_ = static_cast<uint8_t>(index);
  } else if (!is_new && tsn <= timed_.tsn) {
    timed_ = {};  // Karn's rule (RFC 9260, 6.3.1 C5)
  }
  if (tsn != outstanding_.horizon()) {
    ++context_.counters.retransmitted_chunks;
    ++context_.CountersOf(tcb_).retransmitted_chunks;
  }
  // RFC 9260, 6.3.2 R1, and 7.2.4: the earliest chunk gets a whole timeout each time that it is sent.
  const bool is_earliest = tsn == earliest();
  if (const bool prompted = std::exchange(probe_prompted_, false);
      destination.retransmit_at == kNever || (is_earliest && !prompted)) {
    destination.retransmit_at = context_.now + destination.rto.value();
  }
  destination.last_data_at = context_.now;
  destination.data_from = path.local;
  outstanding_.OnSent(tsn, size, index);
}

void Sender::ExpireTimers() {
  for (size_t index = 0; index < paths_.destinations().size(); ++index) {
    if (context_.common.lateness.Extend(paths_.destinations()[index].retransmit_at) <= context_.now) OnTimeout(index);
  }
  if (context_.common.lateness.Extend(early_.deadline()) > context_.now) return;
  if (early_.Expire(earliest(), context_.now) && !timed_out_ && outstanding_.MarkEarliestLost()) {
    ++context_.counters.fast_retransmits;
    fast_retransmit_due_ = probe_prompted_ = true;
  }
}

// RFC 9260, 6.3.3.
void Sender::OnTimeout(size_t index) {
  Destination& destination = paths_.destinations()[index];
  destination.retransmit_at = kNever;
  outstanding_.MarkLost(index);
  const bool repeated = std::exchange(timed_out_, true) || closing_.wants_gaps();
  closing_.OnTimeout();
  if (!IsPeerWindowClosed() && timeouts_of_earliest_ < UINT8_MAX) ++timeouts_of_earliest_;
  if (std::exchange(refused_, false)) {  // RFC 9260, 6.1 A: this is neither congestion nor a failure.
    destination.rto.BackOff();
    return;
  }
  ++context_.counters.retransmission_timeouts;
  resend_on_heartbeat_ = true;
  fast_recovery_until_.reset();
  if (!timeout_ || timeout_->chunk != Wrap(earliest()))
    timeout_ = std::make_unique<Timeout>(Timeout{Wrap(earliest()), destination.congestion.threshold(), index});
  destination.congestion.OnTimeout();
  paths_.OnTimeout(paths_.DataPathTo(index));
  paths_.OnPeerSilent();
  if (repeated && PeerMayWriteToDeadAddress() && !paths_.HasChoice()) closing_.OnSilence();
}

Instant Sender::deadline() const {
  Instant deadline = context_.common.lateness.Extend(early_.deadline());
  for (const Destination& each : paths_.destinations())
    deadline = std::min(deadline, context_.common.lateness.Extend(each.retransmit_at));
  return deadline;
}

// The path is not new, and the backlog of a takeover would need several round trips of slow start, just when those are
// longest. A busy predecessor lets messages wait to share packets. If it had no more waiting than that explains, the
// path was not congested, and may have one burst on top of what it had in flight.
void Sender::InheritWindow() {
  constexpr size_t kMostLingering = 128 * kKiB;  // 25 ms at 5 MB/s
  const OutboundPosition& position = tcb_.outbound.position();
  size_t in_flight = 0, waiting = 0;
  for (Tsn tsn = position.acknowledged.next(); tsn != position.next; tsn = tsn.next()) {
    (tsn < position.horizon ? in_flight : waiting) +=
        wire::Padded(wire::Data::kHeaderSize + tcb_.outbound.PayloadSizeAt(tsn));
    if (waiting > kMostLingering) return;
  }
  Destination& destination = paths_.DestinationOf(paths_.Best());
  destination.congestion.Inherit(static_cast<uint32_t>(in_flight + kMaxBurstPackets * tcb_.max_packet_size()));
  destination.last_data_at = context_.started;  // It shrinks from then on, unless it is used.
}

void Sender::RepeatProbe() {
  if (position_unknown_ && !timed_out_) outstanding_.MarkLost();
}

void Sender::OnPeerHeartbeat() {
  const bool after_timeout = std::exchange(resend_on_heartbeat_, false);
  probe_prompted_ = position_unknown_ && !after_timeout;
  if (after_timeout || position_unknown_) outstanding_.MarkLost();
}

void Sender::OnPeerShutdown(bool has_left_its_way) {
  if (!has_left_its_way && !PeerMayWriteToDeadAddress()) return;
  closing_.OnShutdown();
  position_unknown_ = false;
}

// A closing peer answers each DATA at once, so what is in flight is lost. A NAT may do that to every packet but the
// heartbeats, on any path but that of the handshake. We know only which path the latest DATA took.
void Sender::OnPeerShutdownStalled() {
  if (tcb_.identity.transport != Transport::kIp || !paths_.HasChoice()) return;
  for (size_t index = 0; index < paths_.destinations().size(); ++index) {
    if (outstanding_.flight(index) == 0) continue;
    Path& path = paths_.DataPathTo(index);
    paths_.CountOtherLosses(path, Path::kMostOtherLosses);
    Destination& destination = paths_.destinations()[index];
    const Duration answered_in = std::max(2 * destination.rto.smoothed_round_trip(), tcb_.group.rto_min / 2);
    const bool is_left = path.may_pass_only_heartbeats() && &path != &paths_.Best();
    if (!is_left && context_.now < destination.last_data_at + answered_in) continue;
    outstanding_.MarkLost(index);
    if (is_left) destination.retransmit_at = kNever;
  }
}

bool Sender::PeerMayWriteToDeadAddress() const {
  return std::ranges::any_of(paths_.all(), [&](const Path& path) {
    const bool was_used = path.side && tcb_.steering.HasReached(*path.side);
    return was_used && path.local != paths_.Best().local && (!paths_.IsUsable(path) || path.errors > 0);
  });
}

void Sender::OnPathAnswered() {
  if (paths_.StateOf(paths_.Best()) != PathState::kActive) return;
  if (timed_out_ && !refused_ && PeerMayWriteToDeadAddress()) closing_.OnHeartbeatAnsweredButNotData();
  for (size_t index = 0; index < paths_.destinations().size(); ++index) {
    if (outstanding_.flight(index) == 0) continue;
    Destination& destination = paths_.destinations()[index];
    const Path& path = paths_.DataPathTo(index);
    const auto failed_instead = [&](const Path& other) { return other.destination == index && other.errors > 0; };
    if (path.errors > 0) {
      outstanding_.MarkLost(index);
      destination.retransmit_at = kNever;
    } else if (timed_out_ && path.answered_at == context_.now && std::ranges::any_of(paths_.all(), failed_instead)) {
      // The timeout was another path's failure, and not congestion. The retransmission has had no SACK, though the
      // heartbeat behind it has had its answer: usrsctp sends the SACK for a duplicate to another address of ours,
      // which is the dead one. Only more DATA will draw another.
      destination.congestion.OnNewPath();
    }
  }
}

void Sender::OnPathsRenumbered() {
  context_.work += work::kOutstandingChunk * outstanding_.size();
  outstanding_.ForgetDestinations();
  timeout_.reset();
  timed_ = {};
  for (Destination& each : paths_.destinations()) each.retransmit_at = kNever;
}

}  // namespace hitless::sctp
