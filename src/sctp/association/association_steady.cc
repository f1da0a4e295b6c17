// The way of nearly every message. It makes no decision of its own: it only leaves out what cannot apply.

#include "sctp/association/association.h"

namespace hitless::sctp {
namespace {

// Upkeep is done this often anyway if there is traffic, so that a change which failed to end the steady state would be
// noticed late, and not never.
constexpr Duration kLongestSteady = 1s;

bool IsSackWithoutGaps(const wire::Chunk& chunk) {
  return chunk.type() == wire::ChunkType::kSack && chunk.whole.size() == wire::Sack::kHeaderSize &&
         wire::Load32(chunk.value(), 8) == 0;
}

bool IsDataWithPayload(const wire::Chunk& chunk) {
  return chunk.type() == wire::ChunkType::kData && chunk.whole.size() > wire::Data::kHeaderSize;
}

}  // namespace

void Association::CheckSteady() {
  if (tcb_.state != State::kEstablished) return;
  paths_.CheckSteady();
  upkeep_at_ = UpkeepDeadline();
  steady_since_ = context_.now;
  changes_seen_ = context_.common.changes;
}

bool Association::IsSteady() const {
  return paths_.steady() && changes_seen_ == context_.common.changes &&
         context_.now < std::min(upkeep_at_, steady_since_ + kLongestSteady);
}

// A SACK without gaps, or DATA, or the one and then the other. DATA comes the way that the last did.
bool Association::IsPredicted(const Incoming& incoming) const {
  if (!paths_.steady() || incoming.replayed() || incoming.arrival == Arrival::kAnsweredByStandby) return false;
  const auto source = tcb_.addresses.IndexOf(incoming.route.remote);
  if (!source || tcb_.UdpPortOf(incoming.route.local, incoming.route.remote) != incoming.route.remote_udp_port)
    return false;
  const wire::Chunks& chunks = incoming.chunks;
  const wire::Chunks data = IsSackWithoutGaps(chunks.front()) ? chunks.without_front() : chunks;
  for (const wire::Chunk chunk : data) {
    if (!IsDataWithPayload(chunk)) return false;
  }
  return data.empty() || receiver_.CameAsUsual(incoming, *source);
}

Outcome Association::OnPredictedPacket(const Incoming& incoming) {
  peer_has_spoken_ = true;
  wire::Chunks data = incoming.chunks;
  if (const wire::Chunk first = data.front(); first.type() == wire::ChunkType::kSack) {
    context_.work += work::kChunk;
    if (Outcome outcome = sender_.OnSackWithoutGaps({wire::Load32(first.value(), 0)}, wire::Load32(first.value(), 4))) {
      return outcome;
    }
    data = data.without_front();
    if (data.empty()) return std::nullopt;
  }
  Bundler replies(context_, tcb_);
  for (const wire::Chunk chunk : data) {
    context_.work += work::kChunk;
    const wire::Data parsed = *wire::Data::Parse(chunk);
    if (receiver_.TakeIfNextMessage(parsed)) continue;
    if (Outcome outcome = receiver_.OnData(parsed, incoming, replies)) return outcome;
  }
  receiver_.OnPacketEnd(replies);
  return std::nullopt;
}

bool Association::CanSkipFlush() { return IsSteady() && receiver_.CanSkipFlush(); }

Outcome Association::FlushSteady() {
  if (Outcome outcome = receiver_.TakeKeptProbe()) return outcome;
  Bundler bundler(context_, tcb_);
  receiver_.Flush(bundler, sender_.has_unsent());
  more_to_send_ = sender_.Flush(bundler);
  if (receiver_.PollRefusal()) ReassureBehindSack(bundler);
  return std::nullopt;
}

}  // namespace hitless::sctp
