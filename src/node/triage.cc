#include "node/triage.h"

#include "sctp/standby.h"
#include "wire/data.h"
#include "wire/packet.h"

namespace hitless::node {
namespace {

// Under PacketQueue's own limit, which would drop the oldest packets unseen.
constexpr size_t kMostSorted = 30 * kMiB;

uint64_t PortsAndTag(ByteView packet) { return uint64_t{wire::Load32(packet, 0)} << 32 | wire::Load32(packet, 4); }

}  // namespace

void Triage::OnInputWait(Duration wait) {
  if (wait >= kSortsIfInputWaits) state_ = State::kSorting;
  if (wait < kSortsIfInputWaits / 2 && empty()) state_ = State::kOpen;
  HITLESS_ASSERT(backlogs_.empty() == empty());
}

Triage::Contents Triage::Read(ByteView bytes) {
  using enum wire::ChunkType;
  Contents contents;
  const auto packet = wire::Packet::Parse(bytes);
  if (!packet) return contents;
  for (const wire::Chunk& chunk : packet->chunks) {
    const auto data = chunk.type() == kData ? wire::Data::Parse(chunk) : std::nullopt;
    if (data && contents.data.count == 0) contents.data.first = data->tsn.value;
    if (data && data->tsn.value == contents.data.end()) {
      ++contents.data.count;
    } else if (chunk.type() == kSack || chunk.type() == kHeartbeat || chunk.type() == kHeartbeatAck) {
      contents.has_urgent = true;
    } else {
      contents.has_other = true;
    }
  }
  return contents;
}

Triage::Verdict Triage::Examine(AwakeTime awake, const sctp::Datagram& datagram, sctp::Arrival arrival) {
  const auto [data, has_urgent, has_other] = Read(datagram.packet);
  if (data.count == 0 && !has_other) return Verdict::kGoes;
  const uint64_t key = PortsAndTag(datagram.packet);
  const auto found = backlogs_.find(key);
  if (found == backlogs_.end()) {
    // The SACK for DATA that we have already taken may be about to leave, and will then do for this copy too.
    const bool is_new_data = data.count > 0 && sctp::AddresseeOf(store_, datagram) && !sctp::IsStale(store_, datagram);
    if (!is_new_data) return Verdict::kGoes;
  } else if (!has_urgent && !has_other && found->second.data.Covers(data)) {
    return Verdict::kIsCopy;
  }
  if (waiting_.bytes() >= kMostSorted) return Verdict::kFindsNoRoom;
  Backlog& backlog = found == backlogs_.end() ? backlogs_[key] : found->second;
  ++backlog.packets;
  if (backlog.data.count == 0) backlog.data.first = data.first;
  if (backlog.data.end() == data.first) backlog.data.count += data.count;
  waiting_.Push(awake, datagram, arrival);
  return Verdict::kWaits;
}

void Triage::Pop() {
  const ByteView packet = waiting_.front().packet;
  const auto found = backlogs_.find(PortsAndTag(packet));
  HITLESS_ASSERT(found != backlogs_.end());
  if (Backlog& backlog = found->second; --backlog.packets == 0) {
    backlogs_.erase(found);
  } else if (const Run gone = Read(packet).data; gone.count > 0 && backlog.data.Covers(gone)) {
    backlog.data = {gone.end(), backlog.data.end() - gone.end()};
  }
  waiting_.Pop();
}

}  // namespace hitless::node
