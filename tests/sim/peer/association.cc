#include "peer/association.h"

#include "peer/authentication.h"

namespace hitless::sim {

constexpr size_t kRoomForChunks = 1400;
constexpr uint16_t kHeartbeatInfo = 1;

PeerAssociation::PeerAssociation(Run& run, Witness& witness, const PeerProfile& profile, Conversation conversation,
                                 Terms terms, Transmit transmit)
    : run_(run),
      profile_(profile),
      terms_(std::move(terms)),
      transmit_(std::move(transmit)),
      sender_(run, witness, profile, paths_, terms_.own_tsn, terms_.gateway_window),
      receiver_(run, witness, profile, conversation, terms_.gateway_tsn),
      last_answer_(run.now()) {
  for (const IpAddress& address : terms_.gateway_addresses) paths_.push_back({address});
  if (profile.is_beyond_nat) {
    for (PeerPath& path : paths_) path.confirmed = path.is_out_of_scope = true;
    paths_.insert(paths_.begin(), {terms_.gateway_addresses.front()});
  }
  paths_.front().confirmed = true;
  paths_.front().last_probe = run.now();
}

void PeerAssociation::OnPacket(const IpAddress& from, const Packet& packet) {
  size_t path = 0;
  while (path < paths_.size() && paths_[path].address != from) ++path;
  run_.Require(path < paths_.size(), "a packet came from {}, which the handshake did not list", from.ToString());
  if (is_silent_) return;
  if (paths_[path].is_out_of_scope) return;  // It seems to come from a stranger.

  const Instant sack_was_due = sack_due_;
  for (const Chunk& chunk : packet.chunks) {
    if (!ending_) OnChunk(path, chunk);
  }
  if (!packet.Has(ChunkType::kData)) return;
  if (sack_was_due != kNever) sack_due_ = run_.now();  // every second packet, 6.2
  sack_path_ = paths_[path].confirmed ? path : ActivePath(paths_, profile_);
  if (state_ == State::kShutdownSent) shutdown_due_ = run_.now();
}

void PeerAssociation::OnChunk(size_t path, const Chunk& chunk) {
  switch (chunk.type) {
    case ChunkType::kData:
      sack_due_ = std::min(sack_due_, run_.now() + (receiver_.OnData(chunk) ? 0ms : profile_.sack_delay));
      break;
    case ChunkType::kSack:
      sender_.OnSack(chunk.value);
      last_answer_ = run_.now();
      break;
    case ChunkType::kHeartbeat:
      return Send(path, {{ChunkType::kHeartbeatAck, 0, chunk.value}});
    case ChunkType::kHeartbeatAck:
      return OnHeartbeatAck(chunk);
    case ChunkType::kCookieEcho:
      return Send(path, {{ChunkType::kCookieAck}});
    case ChunkType::kCookieAck:
      if (profile_.heeds_cookie_acks) last_answer_ = run_.now();
      break;
    case ChunkType::kAbort:
      ending_ = MeaningOfAbort(chunk);
      break;
    case ChunkType::kAsconf:
      return OnAsconf(path, chunk);
    case ChunkType::kShutdown:
      return OnShutdown(chunk);
    case ChunkType::kShutdownAck:
      run_.Require(state_ == State::kShutdownSent || state_ == State::kShutdownAckSent, "unasked-for SHUTDOWN ACK");
      Send(path, {{ChunkType::kShutdownComplete}});
      ending_ = Ending::kShutdown;
      break;
    case ChunkType::kShutdownComplete:
      if (state_ == State::kShutdownAckSent) ending_ = Ending::kShutdown;
      break;
    default:
      break;
  }
}

Ending PeerAssociation::MeaningOfAbort(const Chunk& chunk) const {
  // A gateway that has sent SHUTDOWN COMPLETE rightly takes what still comes to be out of the blue.
  if (state_ == State::kShutdownAckSent) return Ending::kShutdown;
  // The refusal of an earlier INIT can be overtaken by the handshake that followed it.
  constexpr uint16_t kOutOfResource = 4;
  return Reader(chunk.value).U16() == kOutOfResource ? Ending::kRefused : Ending::kAborted;
}

void PeerAssociation::OnHeartbeatAck(const Chunk& chunk) {
  Reader reader(chunk.value);
  reader.U32();
  const size_t path = reader.U32();
  run_.Require(reader.ok() && path < paths_.size(), "a HEARTBEAT ACK does not echo the HEARTBEAT");
  paths_[path].confirmed = true;
  paths_[path].errors = 0;
  paths_[path].probe_unanswered = false;
  last_answer_ = run_.now();
}

// RFC 5061, 5.2.
void PeerAssociation::OnAsconf(size_t path, const Chunk& chunk) {
  constexpr uint16_t kSetPrimary = 0xc004;
  run_.Count("peer: got an ASCONF");
  Reader reader(chunk.value);
  const uint32_t serial = reader.U32();
  const std::vector<Parameter> requests = ParseParameters(reader.rest()).value();
  for (const auto& [type, value] : requests) {
    if (type != kSetPrimary) continue;
    for (PeerPath& each : paths_) {
      const bool is_named = each.address == IpAddress::FromBytes(value.subspan(8));
      each.was_made_primary = is_named && each.is_out_of_scope == profile_.is_beyond_nat;
    }
  }
  Send(path, Authenticated(terms_.shared_key, {ChunkType::kAsconfAck, 0, Writer{}.U32(serial).bytes}));
}

void PeerAssociation::OnShutdown(const Chunk& chunk) {
  sender_.OnCumulativeAck({Reader(chunk.value).U32()});
  last_answer_ = run_.now();
  if (state_ != State::kShutdownAckSent) state_ = State::kShutdownReceived;
}

void PeerAssociation::SetReading(bool reading) {
  receiver_.SetReading(reading);
  if (!reading) return;
  sack_due_ = run_.now();
  sack_path_ = ActivePath(paths_, profile_);
}

void PeerAssociation::SetWithholding(bool withholds) {
  withholds_ = withholds;
  if (const auto late = std::exchange(withheld_, std::nullopt)) Send(late->path, {late->chunk});
}

void PeerAssociation::Shutdown() {
  if (open()) state_ = State::kShutdownPending;
}

void PeerAssociation::Abort(bool says_why) {
  constexpr uint16_t kUserInitiatedAbort = 12;
  const Bytes cause = says_why ? Writer{}.Tlv(kUserInitiatedAbort, {}).bytes : Bytes();
  Send(ActivePath(paths_, profile_), {{ChunkType::kAbort, 0, cause}});
  ending_ = Ending::kByChoice;
}

Instant PeerAssociation::Service() {
  const Instant give_up = last_answer_ + profile_.give_up_after;
  if (!ending_ && run_.now() >= give_up) {
    Abort();
    ending_ = Ending::kTimedOut;
  }
  if (ending_) return kNever;

  if (run_.now() >= sack_due_) {
    sack_due_ = kNever;
    Send(sack_path_, {receiver_.MakeSack()});
  }
  sender_.ExpireTimers();
  SendData();
  Instant next = std::min({give_up, sack_due_, ServiceShutdown()});
  for (size_t path = 0; path < paths_.size(); ++path) next = std::min(next, ServiceHeartbeat(path));
  return std::min(next, sender_.deadline());
}

void PeerAssociation::SendData() {
  std::vector<Chunk> bundle;
  size_t path = 0;
  size_t size = 0;
  while (auto next = sender_.NextChunk()) {
    if (withholds_ && next->is_earliest) {
      withheld_ = next;
      continue;
    }
    if (!bundle.empty() && (next->path != path || size + next->chunk.size() > kRoomForChunks)) {
      Send(path, std::exchange(bundle, {}));
      size = 0;
    }
    path = next->path;
    size += next->chunk.size();
    bundle.push_back(std::move(next->chunk));
  }
  if (!bundle.empty()) Send(path, std::move(bundle));
}

Instant PeerAssociation::ServiceHeartbeat(size_t index) {
  PeerPath& path = paths_[index];
  const auto due = [&] {
    const bool in_doubt = !path.confirmed || (profile_.quick_failover && (path.probe_unanswered || path.errors > 0));
    return path.last_probe + (in_doubt ? path.Timeout(profile_) : profile_.heartbeat_interval);
  };
  if (run_.now() < due()) return due();
  if (std::exchange(path.probe_unanswered, true)) ++path.errors;
  path.last_probe = run_.now();
  Send(index, {{ChunkType::kHeartbeat, 0, Writer{}.Tlv(kHeartbeatInfo, Writer{}.U32(index).bytes).bytes}});
  return due();
}

Instant PeerAssociation::ServiceShutdown() {
  if (sender_.queued() == 0 && (state_ == State::kShutdownPending || state_ == State::kShutdownReceived)) {
    state_ = state_ == State::kShutdownPending ? State::kShutdownSent : State::kShutdownAckSent;
    shutdown_due_ = run_.now();
  }
  if (run_.now() < shutdown_due_) return shutdown_due_;
  const size_t path = (ActivePath(paths_, profile_) + shutdowns_sent_++) % paths_.size();
  if (state_ == State::kShutdownSent) {
    Send(path, {{ChunkType::kShutdown, 0, Writer{}.U32(receiver_.cumulative().value).bytes}});
  } else {
    Send(path, {{ChunkType::kShutdownAck}});
  }
  return shutdown_due_ = run_.now() + profile_.rto_min;
}

void PeerAssociation::Send(size_t path, std::vector<Chunk> chunks) {
  if (paths_[path].is_out_of_scope || is_silent_) return;
  transmit_(paths_[path].address, {profile_.port, terms_.gateway_port, terms_.gateway_tag, std::move(chunks)});
}

}  // namespace hitless::sim
