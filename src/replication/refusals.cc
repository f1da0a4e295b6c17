#include "replication/refusals.h"

#include "wire/packet.h"
#include "wire/writer.h"

namespace hitless::replication {
namespace {

constexpr size_t kMostRefusals = 65'536;
constexpr Duration kNetworkDeliversWithin = 30s;  // as Linux's TCP assumes
// Refusals within this time of the first do not prolong it, or a peer that always has the same tag would never get in.
constexpr Duration kRepeatedFor = 30s;

Refusals::Name NameOfInit(ByteView answer) { return uint64_t{wire::Load32(answer, 0)} << 32 | wire::Load32(answer, 4); }

}  // namespace

std::optional<Refusals::Name> Refusals::RefusedBy(ByteView packet) {
  const ByteView chunk = packet.subspan(wire::CommonHeader::kSize);
  if (wire::ChunkType{chunk[0]} != wire::ChunkType::kAbort || (chunk[1] & wire::kTagReflected) != 0)
    return std::nullopt;
  return NameOfInit(packet);
}

bool Refusals::IsFresh(Name init, Instant now) const {
  const auto refused = refused_at_.find(init);
  return refused != refused_at_.end() && now < refused->second + kRepeatedFor;
}

std::optional<Bytes> Refusals::InPlaceOf(ByteView init_ack, Instant now) const {
  constexpr Duration kLongestAtTheBarrier = 5s;
  if (!IsFresh(NameOfInit(init_ack), now + kLongestAtTheBarrier)) return std::nullopt;
  Bytes refusal;
  wire::Writer writer = wire::BeginPacket(refusal, wire::CommonHeader::Read(init_ack));
  writer.NestChunk(wire::ChunkType::kAbort, 0, [&] { writer.PutCause(wire::CauseCode::kOutOfResource); });
  wire::SealPacket(refusal);
  return refusal;
}

void Refusals::Note(Name init, Instant now) {
  if (IsFresh(init, now)) return;
  in_order_.emplace_back(init, now);
  refused_at_[init] = now;
  Forget(now);
}

bool Refusals::Contradicts(ByteView packet, Instant now) {
  Forget(now);
  return wire::ChunkType{packet[wire::CommonHeader::kSize]} == wire::ChunkType::kInitAck &&
         refused_at_.contains(NameOfInit(packet));
}

void Refusals::Forget(Instant now) {
  for (; !in_order_.empty(); in_order_.pop_front()) {
    const auto [name, noted_at] = in_order_.front();
    if (in_order_.size() <= kMostRefusals && now < noted_at + kRepeatedFor + kNetworkDeliversWithin) return;
    const auto latest = refused_at_.find(name);
    if (latest != refused_at_.end() && latest->second == noted_at) refused_at_.erase(latest);
  }
}

}  // namespace hitless::replication
