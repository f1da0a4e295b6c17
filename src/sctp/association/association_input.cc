#include "sctp/association/association.h"
#include "sctp/multihoming/address_change.h"
#include "sctp/packets/authentication.h"

namespace hitless::sctp {

using wire::CauseCode;
using wire::ChunkType;

Outcome Association::OnPacket(const Incoming& incoming) {
  Reading reading{.incoming = incoming,
                  .replies = {context_, tcb_},
                  .rest = incoming.chunks,
                  .from_known_address = tcb_.addresses.IndexOf(incoming.route.remote).has_value()};
  if (reading.from_known_address && !incoming.chunks.empty()) peer_has_spoken_ = true;
  for (; !reading.rest.empty() && !reading.stopped; reading.rest = reading.rest.without_front()) {
    if (Outcome outcome = OnChunk(reading.rest.front(), reading)) return outcome;
  }
  if (reading.had_data) {
    receiver_.OnPacketEnd(reading.replies);
    closer_.Remind();
  }
  return std::nullopt;
}

// A chunk that may not be read ends the reading of its packet.
bool Association::MayRead(ChunkType type, Reading& reading) {
  // A packet has room for 16,000, and each may draw an answer or change the addresses.
  constexpr uint8_t kMaxControlChunksPerPacket = 32;
  // Only an ASCONF may come from a new address, in order to add it (RFC 5061, 5.2).
  if (!reading.from_known_address && type != ChunkType::kAuth && type != ChunkType::kAsconf) {
    ++context_.counters.wrong_tags;
    context_.Complain("wrong_tag", "a packet for an association that it is no part of", reading.incoming.route);
    reading.stopped = true;
  } else if (type != ChunkType::kData && ++reading.control_chunks > kMaxControlChunksPerPacket) {
    DropMalformed(reading);
  }
  return !reading.stopped;
}

Outcome Association::OnChunk(const wire::Chunk& chunk, Reading& reading) {
  context_.work += work::kChunk;
  if (!MayRead(chunk.type(), reading)) return std::nullopt;
  if (chunk.type() != ChunkType::kData && chunk.type() != ChunkType::kSack) EndSteady();
  const bool reflected = chunk.tag_reflected();  // Then our own tag is wrong (RFC 9260, 8.5.1).
  switch (chunk.type()) {
    case ChunkType::kData:
      return OnData(chunk, reading);
    case ChunkType::kSack:
      return OnSack(chunk, reading);
    case ChunkType::kHeartbeat:
      OnHeartbeat(chunk, reading);
      break;
    case ChunkType::kHeartbeatAck:
      OnHeartbeatAck(chunk, reading);
      break;
    case ChunkType::kAbort:
      return reflected ? Outcome() : Ending::Aborted(chunk, "the peer aborted it");
    case ChunkType::kShutdown:
      return OnShutdown(chunk, reading);
    case ChunkType::kShutdownAck:
      return OnShutdownAck(reading);
    case ChunkType::kShutdownComplete:
      return reflected ? Outcome() : closer_.OnShutdownComplete();
    case ChunkType::kError:
      OnError(chunk, reading);
      break;
    case ChunkType::kAuth:
      OnAuth(chunk, reading);
      break;
    case ChunkType::kAsconf:
    case ChunkType::kAsconfAck:
      return OnAsconf(chunk, reading);
    case ChunkType::kPad:        // RFC 4820, 3
    case ChunkType::kInitAck:    // RFC 9260, 5.2.3
    case ChunkType::kCookieAck:  // RFC 9260, 5.2.5
      break;
    case ChunkType::kInit:  // These two are valid only at the start of a packet.
    case ChunkType::kCookieEcho:
      return DropMalformed(reading);
    default:
      OnUnrecognized(chunk, reading);
  }
  return std::nullopt;
}

Outcome Association::OnData(const wire::Chunk& chunk, Reading& reading) {
  const auto data = wire::Data::Parse(chunk);
  if (!data) return DropMalformed(reading);
  if (!takes_data()) return std::nullopt;
  if (data->payload.empty()) {  // RFC 9260, 6.2
    return Ending{CloseReason::kProtocolViolation, "a DATA chunk is empty",
                  Objection{CauseCode::kNoUserData, chunk.value().first(sizeof data->tsn)}};
  }
  reading.had_data = true;
  if (tcb_.state == State::kShutdownSent && !reading.incoming.may_be_a_copy()) {
    const ReceivedTsns& received = tcb_.inbound.received;
    peer_repeats_ = received.Contains(Unwrap(data->tsn, received.cumulative()));
  }
  return receiver_.OnData(*data, reading.incoming, reading.replies);
}

Outcome Association::OnSack(const wire::Chunk& chunk, Reading& reading) {
  constexpr uint8_t kMaxSacksPerPacket = 4;  // No honest packet holds many.
  const auto sack = wire::Sack::Parse(chunk);
  if (!sack || ++reading.sacks > kMaxSacksPerPacket) return DropMalformed(reading);
  // Gap blocks can cost a walk over all that is outstanding, and a later SACK supersedes them.
  const bool superseded = reading.rest.without_front().Find(ChunkType::kSack).has_value();
  return reading.incoming.replayed() || superseded ? sender_.OnCumulativeAck(sack->cumulative) : sender_.OnSack(*sack);
}

Outcome Association::OnShutdown(const wire::Chunk& chunk, Reading& reading) {
  const auto shutdown = wire::Shutdown::Parse(chunk);
  if (!shutdown) return DropMalformed(reading);
  const bool is_repeat = tcb_.state == State::kShutdownReceived && !reading.incoming.replayed();
  const Tsn acknowledged = tcb_.outbound.position().acknowledged;
  closer_.OnShutdown();
  // Only a timeout sends it to another of our addresses than the peer's DATA went to, which may be the first we know of
  // a failed path.
  const uint8_t usual = receiver_.last_data_came_to();
  sender_.OnPeerShutdown(usual < tcb_.local_addresses.size() &&
                         tcb_.local_addresses[usual] != reading.incoming.route.local);
  if (Outcome outcome = sender_.OnCumulativeAck(shutdown->cumulative)) return outcome;
  if (is_repeat && tcb_.outbound.position().acknowledged == acknowledged) sender_.OnPeerShutdownStalled();
  FollowClosingPeer(reading);
  return std::nullopt;
}

void Association::FollowClosingPeer(Reading& reading) {
  const Route& came = reading.incoming.route;
  const auto source = tcb_.addresses.IndexOf(came.remote);
  const Path* const way = source ? paths_.BestTo(*source) : nullptr;
  if (!way || !paths_.IsUsable(*way) || !paths_.IsConfirmed(*way) || reading.incoming.replayed()) return;
  const bool is_elsewhere = source != paths_.Best().destination;
  // The way by which it came may be the only one that works, as when only the standby reaches the peer.
  const Path* const back = paths_.Find(came.local, came.remote);
  const bool goes_back = back && back != way && paths_.IsUsable(*back);
  if (tcb_.outbound.all_acknowledged()) {
    if (is_elsewhere) closer_.AlsoAnswerAt(*source);
    // A stateful firewall may pass the answer only between the addresses of the SHUTDOWN, which need not be a path.
    const bool is_repeat = tcb_.state == State::kShutdownAckSent;
    if (is_repeat && (goes_back || !back)) reading.replies.AddChunk(came, ChunkType::kShutdownAck);
  } else if (is_elsewhere && detour_ != Detour::kTaken) {
    detour_ = Detour::kAsked;
    heartbeats_.Accompany(reading.replies, *way);
    if (goes_back) heartbeats_.Accompany(reading.replies, *back);
  }
}

Outcome Association::OnShutdownAck(Reading& reading) {
  return closer_.OnShutdownAck(ReplyRoute(reading), reading.replies);
}

// The answer leaves from the address that was probed, which is the one that the peer wants to know about.
void Association::OnHeartbeat(const wire::Chunk& chunk, Reading& reading) {
  if (!wire::Parameters::Parse(chunk.value())) {
    DropMalformed(reading);
    return;
  }
  reading.replies.AddChunk(reading.incoming.route, ChunkType::kHeartbeatAck, chunk.value());
  sender_.OnPeerHeartbeat();
  if (reading.incoming.chunks.has_just_one()) reassurance_.OnHeartbeat(receiver_.last_data_at(), context_.now);
  Path* const path = paths_.Find(reading.incoming.route.local, reading.incoming.route.remote);
  if (path && path->errors > 0) paths_.Suspect(*path, Path::Suspicion::kWorthAsking);
}

void Association::OnHeartbeatAck(const wire::Chunk& chunk, Reading& reading) {
  context_.work += work::kSignature;
  const auto info = HeartbeatInfo::Read(chunk, context_.store.secret(), tcb_.identity);
  Path* const path = info ? paths_.Find(info->local, info->remote) : nullptr;
  if (!path || info->epoch != context_.epoch) return;
  reading.replies.EndPacket();  // Either kind of answer may call for another heartbeat.
  if (MtuProbes::IsProbe(*info)) {
    if (MtuProbes(context_, tcb_).OnAnswer(paths_.RouteOf(*path), *info)) sender_.OnPathNarrowed();
    return;
  }
  if (!heartbeats_.OnAck(*path, *info, reading.incoming.route.local)) return;
  const Path* const answered = paths_.BestOf([&](const Path& each) {
    return each.answered_at == context_.now && each.destination != paths_.Best().destination;
  });
  if (answered && detour_ == Detour::kAsked) {
    detour_ = Detour::kTaken;
    paths_.Prefer(*answered);
    sender_.OnPeerShutdown();
  }
  sender_.OnPathAnswered();
  receiver_.RepeatDoubtfulSack();
}

void Association::OnAuth(const wire::Chunk& chunk, Reading& reading) {
  // One AUTH covers the rest of the packet. To verify more would let a packet buy many passes over itself.
  context_.work += work::kSignature;
  const Authenticity authenticity =
      reading.authenticated ? Authenticity::kForged : Verify(tcb_.authentication, reading.rest);
  reading.authenticated = authenticity == Authenticity::kGenuine;
  if (reading.authenticated) return;
  reading.stopped = true;
  ++context_.counters.authentication_failures;
  context_.Complain("authentication_failed", "an AUTH chunk that is wrong", reading.incoming.route);
  if (authenticity == Authenticity::kUnsupportedHmac) {
    reading.replies.AddCause(ReplyRoute(reading), ChunkType::kError, CauseCode::kUnsupportedHmac,
                             chunk.value().subspan(2, 2));
  }
}

Outcome Association::OnAsconf(const wire::Chunk& chunk, Reading& reading) {
  if (!reading.authenticated) {  // RFC 5061, 4.1
    ++context_.counters.authentication_failures;
    context_.Complain("authentication_failed", "an ASCONF without an AUTH chunk", reading.incoming.route);
    return std::nullopt;
  }
  const auto asconf = wire::Asconf::Parse(chunk);
  if (!asconf) return DropMalformed(reading);
  if (chunk.type() == ChunkType::kAsconfAck) return steerer_.OnAck(*asconf);
  const bool behind_another = std::exchange(reading.had_asconf, true);
  if (AnswerAsconf(context_, tcb_, *asconf, reading.incoming.route, behind_another, reading.replies)) {
    if (paths_.FollowAddresses()) sender_.OnPathsRenumbered();
    reading.from_known_address = tcb_.addresses.IndexOf(reading.incoming.route.remote).has_value();
  }
  return std::nullopt;
}

void Association::OnError(const wire::Chunk& chunk, Reading& reading) {
  const auto causes = wire::Causes::Parse(chunk.value());
  if (!causes) {
    DropMalformed(reading);
    return;
  }
  context_.Complain("peer_error", "an ERROR chunk", reading.incoming.route);
  const auto unrecognized = causes->Find(CauseCode::kUnrecognizedChunk);
  if (!unrecognized || unrecognized->value().empty()) return;
  const ChunkType type{unrecognized->value()[0]};
  if (type == ChunkType::kAsconf || type == ChunkType::kAuth) steerer_.OnUnrecognized();
}

// RFC 9260, 3.2.
void Association::OnUnrecognized(const wire::Chunk& chunk, Reading& reading) {
  ++context_.counters.unrecognized_chunks;
  context_.Complain("unrecognized_chunk", "a chunk of a type that we do not speak", reading.incoming.route);
  const wire::IfUnrecognized action = wire::ActionFor(chunk.type());
  reading.stopped = !action.carry_on;
  if (!action.report || std::exchange(reading.reported_unrecognized, true)) return;
  const ByteView echoed = chunk.whole.first(std::min(chunk.whole.size(), tcb_.max_fragment_size()));
  reading.replies.AddCause(ReplyRoute(reading), ChunkType::kError, CauseCode::kUnrecognizedChunk, echoed);
}

Outcome Association::DropMalformed(Reading& reading) {
  context_.NoteMalformed("a malformed chunk", reading.incoming.route);
  reading.stopped = true;
  return std::nullopt;
}

Route Association::ReplyRoute(const Reading& reading) const {
  const Route& came = reading.incoming.route;
  const auto source = tcb_.addresses.IndexOf(came.remote);
  const Path* const back = paths_.BestOf([&](const Path& path) {
    return path.destination == source && paths_.IsUsable(path) && paths_.IsConfirmed(path) &&
           paths_.IsOwn(path) != reading.incoming.through_mate();
  });
  const Path* const other = source && tcb_.addresses.list[*source].confirmed ? paths_.BestTo(*source) : nullptr;
  return paths_.RouteOf(back ? *back : other ? *other : paths_.Best());
}

}  // namespace hitless::sctp
