#include "replication/refusals.h"

#include "wire/packet.h"

namespace hitless::replication {
namespace {

constexpr size_t kMostRefusals = 65'536;
// A peer that has missed its refusal waits so long, unless it draws a new tag.
constexpr Duration kNetworkDeliversWithin = 4s;

Refusals::Name NameOfInit(ByteView answer) { return uint64_t{wire::Load32(answer, 0)} << 32 | wire::Load32(answer, 4); }

}  // namespace

std::optional<Refusals::Name> Refusals::RefusedBy(ByteView packet) {
  const ByteView chunk = packet.subspan(wire::CommonHeader::kSize);
  if (wire::ChunkType{chunk[0]} != wire::ChunkType::kAbort || (chunk[1] & wire::kTagReflected) != 0)
    return std::nullopt;
  return NameOfInit(packet);
}

void Refusals::Note(Name init, Instant now) {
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
    if (in_order_.size() <= kMostRefusals && now < noted_at + kNetworkDeliversWithin) return;
    const auto latest = refused_at_.find(name);
    if (latest != refused_at_.end() && latest->second == noted_at) refused_at_.erase(latest);
  }
}

}  // namespace hitless::replication
