#include "wire/gso_batch.h"

#include <gtest/gtest.h>

#include "wire/packet.h"

namespace hitless::wire {
namespace {

Bytes PacketWith(uint32_t tag, std::initializer_list<size_t> chunk_sizes) {
  Bytes packet;
  Writer writer = BeginPacket(packet, {2905, 10000, {tag}});
  for (const size_t size : chunk_sizes) writer.PutChunk(ChunkType::kHeartbeat, Bytes(size, 7));
  SealPacket(packet);
  return packet;
}

Bytes FrameOf(bool ipv4, std::initializer_list<Bytes> packets) {
  Bytes frame(14 + (ipv4 ? 20 : 40) + 8);
  frame[14] = ipv4 ? 0x45 : 0x60;
  frame[14 + (ipv4 ? 9 : 6)] = 17;
  for (const Bytes& packet : packets) Append(frame, packet);
  return frame;
}

TEST(GsoBatch, IsCutIntoItsPacketsWithHeadersOfTheirOwn) {
  const std::vector<Bytes> packets = {PacketWith(1, {12, 41}), PacketWith(2, {60}), PacketWith(3, {12})};
  for (const bool ipv4 : {true, false}) {
    const std::vector<Bytes> frames = UncoupleGsoBatch(FrameOf(ipv4, {packets[0], packets[1], packets[2]}), 14);
    ASSERT_EQ(frames.size(), 3);
    for (size_t i = 0; i < frames.size(); ++i) {
      const ByteView ip = ByteView(frames[i]).subspan(14), udp = ip.subspan(ipv4 ? 20 : 40);
      EXPECT_EQ(Bytes(udp.begin() + 8, udp.end()), packets[i]);
      EXPECT_EQ(Load16(udp, 4), udp.size());
      EXPECT_EQ(Load16(ip, ipv4 ? 2 : 4), ipv4 ? ip.size() : udp.size());
      uint32_t sum = 0;
      for (size_t at = 0; at < 20; at += 2) sum += Load16(ip, at);
      EXPECT_TRUE(!ipv4 || sum % 0xffff == 0);
    }
  }
}

TEST(GsoBatch, OnePacketOfSeveralChunksIsLeftAlone) {
  EXPECT_TRUE(UncoupleGsoBatch(FrameOf(true, {PacketWith(1, {12, 40, 40})}), 14).empty());
}

}  // namespace
}  // namespace hitless::wire
