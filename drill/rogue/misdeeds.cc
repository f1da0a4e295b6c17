#include "misdeeds.h"

#include "wire/data.h"
#include "wire/sack.h"

namespace hitless::rogue {
namespace {

using wire::ChunkType;
using wire::Writer;

constexpr size_t kFullPacket = 1400;
constexpr uint32_t kCrumbsInAPacket = kFullPacket / wire::Padded(wire::Data::kHeaderSize + 1);
constexpr uint32_t kMostOutstanding = 4096;
constexpr uint32_t kOpenWindow = 1 << 30;

wire::VerificationTag GuessedTag(uint64_t count) { return {static_cast<uint32_t>(count * 2654435761u) | 1}; }

void WriteData(Writer& writer, uint32_t tsn, size_t size, uint32_t protocol = 0) {
  static constexpr std::array<uint8_t, kFullPacket> kZeros{};
  wire::Data{.tsn = {tsn},
             .ssn = {static_cast<uint16_t>(tsn - 1)},
             .payload_protocol = protocol,
             .payload = ByteView(kZeros).first(size)}
      .Write(writer);
}

// One-byte messages in order, whatever the window says. It starts again from the last SACK when that stands still.
void SendCrumbs(Caller& caller, Instant now, uint32_t protocol) {
  Caller::Counts& counts = caller.counts;
  if (std::exchange(counts.acknowledged_then, counts.acknowledged) != counts.acknowledged) counts.advanced_at = now;
  if (now - counts.advanced_at > 20ms || counts.sent < counts.acknowledged) {
    counts.advanced_at = now;
    counts.sent = counts.acknowledged;
  }
  caller.Send([&](Writer& writer) {
    for (uint32_t crumb = 0; crumb < kCrumbsInAPacket; ++crumb) WriteData(writer, ++counts.sent, 1, protocol);
  });
}

// Has echoes sent, and acknowledges them until the congestion window is wide. Then lets as many as may be outstanding
// pile up. Returns whether they have.
bool PileUp(Caller& caller, uint64_t count, Instant now) {
  constexpr uint32_t kToWidenTheWindow = 4 * kMostOutstanding;
  Caller::Counts& counts = caller.counts;
  if (counts.highest_received - counts.confirmed >= kMostOutstanding * 9 / 10) return true;
  if (count % 2 == 0 && counts.acknowledged < counts.confirmed + 2 * kMostOutstanding) {
    SendCrumbs(caller, now, kEchoPlease);
    return false;
  }
  if (counts.confirmed < kToWidenTheWindow) counts.confirmed = std::min(counts.confirmed + 64, counts.highest_received);
  caller.Send([&](Writer& writer) { wire::Sack{caller.GatewayTsn(counts.confirmed), kOpenWindow}.Write(writer); });
  return false;
}

void Renege(Caller& caller, uint64_t count, Instant now) {
  if (!PileUp(caller, count, now)) return;
  wire::Sack sack{caller.GatewayTsn(caller.counts.confirmed), kOpenWindow};
  sack.gaps.push_back({2, static_cast<uint16_t>(count % 2 == 0 ? kMostOutstanding : 2)});
  caller.Send([&](Writer& writer) { sack.Write(writer); });
}

void ListGaps(Caller& caller, uint64_t count, Instant now) {
  if (!PileUp(caller, count, now)) return;
  wire::Sack sack{caller.GatewayTsn(caller.counts.confirmed), kOpenWindow};
  for (auto start = static_cast<uint16_t>(2 + count % 2 * 6); sack.size() < kFullPacket; start += 12) {
    sack.gaps.push_back({start, static_cast<uint16_t>(start + 5)});
  }
  caller.Send([&](Writer& writer) { sack.Write(writer); });
}

// Never sends the first TSN. It works down from a high one, so that every other chunk seems to fill a hole.
void Hoard(Caller& caller, uint64_t, Instant) {
  constexpr uint32_t kChunks = 4000;  // just under what gets an association aborted
  caller.Send([&](Writer& writer) { WriteData(writer, 1 + kChunks - caller.counts.sent++ % kChunks, kFullPacket); });
}

void Ping(Caller& caller, uint64_t, Instant) {
  caller.Send([](Writer& writer) {
    writer.NestChunk(ChunkType::kHeartbeat, 0, [&] { writer.PutParameter(wire::ParameterType::kHeartbeatInfo, {}); });
  });
}

void Stray(Caller& caller, uint64_t count, Instant) {
  caller.SendWithTag(GuessedTag(count), [](Writer& writer) { WriteData(writer, 1, 1); });
}

void ForgeAnswers(Caller& caller, uint64_t count, Instant) {
  caller.SendWithTag(GuessedTag(count), [&](Writer& writer) {
    count % 2 == 0 ? writer.PutChunk(ChunkType::kHeartbeatAck, Bytes(wire::Sack::kHeaderSize - wire::kTlvHeaderSize))
                   : wire::Sack{}.Write(writer);
  });
}

}  // namespace

const std::map<std::string, Misdeed>& Misdeeds() {
  static const std::map<std::string, Misdeed> misdeeds = {
      {"renege", {1, Renege}},
      {"gaps", {1, ListGaps}},
      {"crumbs", {8, [](Caller& caller, uint64_t, Instant now) { SendCrumbs(caller, now, 0); }}},
      {"hoard", {42, Hoard}},
      {"ping", {1, Ping}},
      {"stray", {0, Stray}},
      {"forge", {0, ForgeAnswers}},
      {"init", {0, [](Caller& caller, uint64_t count, Instant) { caller.SendInit(GuessedTag(count)); }}},
  };
  return misdeeds;
}

}  // namespace hitless::rogue
