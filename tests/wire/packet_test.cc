#include "wire/packet.h"

#include <gtest/gtest.h>

#include "wire/asconf.h"
#include "wire/data.h"
#include "wire/init.h"
#include "wire/print.h"
#include "wire/sack.h"

namespace hitless::wire {
namespace {

Bytes PacketOf(auto&& write_chunks) {
  Bytes packet;
  Writer writer = BeginPacket(packet, {5000, 2905, {0xbeef}});
  write_chunks(writer);
  SealPacket(packet);
  return packet;
}

Bytes ChunksOf(const Bytes& packet) { return {packet.begin() + CommonHeader::kSize, packet.end()}; }

TEST(Checksum, IsCrc32cWithItsLowByteFirst) {
  Bytes zeros(32);  // RFC 3720, B.4
  SealPacket(zeros);
  EXPECT_EQ(Bytes(zeros.begin() + 8, zeros.begin() + 12), (Bytes{0xaa, 0x36, 0x91, 0x8a}));
}

TEST(Checksum, CatchesEveryFlippedBit) {
  Bytes packet = PacketOf([](Writer& writer) { Data{.payload = AsBytes("hello")}.Write(writer); });
  ASSERT_TRUE(HasValidChecksum(packet));
  for (size_t bit = 0; bit < 8 * packet.size(); ++bit) {
    packet[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(HasValidChecksum(packet));
    packet[bit / 8] ^= 1 << bit % 8;
  }
}

TEST(Layout, DataIsAsTheRfcDrawsIt) {
  const Data data{{0x01020304}, 5, {6}, 7, true, false, true, true, AsBytes("abcde")};
  const Bytes packet = PacketOf([&](Writer& writer) { data.Write(writer); });
  EXPECT_EQ(ChunksOf(packet),
            (Bytes{0, 0x0e, 0, 21, 1, 2, 3, 4, 0, 5, 0, 6, 0, 0, 0, 7, 'a', 'b', 'c', 'd', 'e', 0, 0, 0}));
  EXPECT_EQ(PrintPacket(packet), "5000>2905 tag=0000beef DATA(tsn=16909060 stream=5 ssn=6 bytes=5 IUB-)");
}

TEST(Layout, SackIsAsTheRfcDrawsIt) {
  const Bytes packet = PacketOf([](Writer& writer) { Sack{{12}, 4660, {{2, 3}}, {{9}}}.Write(writer); });
  EXPECT_EQ(ChunksOf(packet), (Bytes{3, 0, 0, 24, 0, 0, 0, 12, 0, 0, 0x12, 0x34, 0, 1, 0, 1, 0, 2, 0, 3, 0, 0, 0, 9}));
  EXPECT_EQ(PrintPacket(packet), "5000>2905 tag=0000beef SACK(cumulative=12 window=4660 2-3 duplicate=9)");
}

TEST(Layout, LengthCountsThePaddingOfAllButTheLastParameter) {
  const Bytes packet = PacketOf([](Writer& writer) {
    writer.NestChunk(ChunkType::kInit, 0, [&] {
      Init{{1}, 1500, 2, 3, {4}}.WriteFixedFields(writer);
      writer.PutParameter(ParameterType::kChunkList, Bytes(1));
      WriteAddress(writer, *IpAddress::Parse("2001:db8::1"));
      writer.PutParameter(ParameterType::kStateCookie, Bytes(2));
    });
  });
  EXPECT_EQ(Packet::Parse(packet)->chunks.front().whole.size(), Init::kHeaderSize + 8 + 20 + 6);
  EXPECT_EQ(PrintPacket(packet), "5000>2905 tag=0000beef INIT(tag=00000001 tsn=4 window=1500 streams=2/3 2001:db8::1)");
}

TEST(Parsing, LastPaddingMayBeMissing) { EXPECT_TRUE(Chunks::Parse(Bytes{11, 0, 0, 4, 10, 0, 0, 5, 1})); }

TEST(Parsing, LengthsThatDoNotAddUpAreRefused) {
  EXPECT_FALSE(Packet::Parse(Bytes(CommonHeader::kSize)));
  EXPECT_FALSE(Chunks::Parse(Bytes{11, 0, 0, 0}));
  EXPECT_FALSE(Chunks::Parse(Bytes{11, 0, 0, 5}));
  EXPECT_FALSE(Chunks::Parse(Bytes{11, 0, 0, 4, 0, 0}));
}

TEST(Parsing, TruncatedChunksAreRefused) {
  const Bytes bytes = {0, 0, 0, 7, 0, 0, 0};
  const Chunk chunk{bytes};
  EXPECT_FALSE(Data::Parse(chunk) || Sack::Parse(chunk) || Init::Parse(chunk) || Shutdown::Parse(chunk) ||
               Auth::Parse(chunk) || Asconf::Parse(chunk));
  EXPECT_FALSE(Sack::Parse({Bytes{3, 0, 0, 16, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0}}));
  EXPECT_FALSE(ParseAddress({Bytes{0, 6, 0, 8, 1, 2, 3, 4}}));
}

TEST(SerialNumbers, CompareAcrossTheWrap) {
  EXPECT_LT(Tsn{0xffffffff}, Tsn{0});
  EXPECT_LT(Ssn{0xffff}, Ssn{0});
  EXPECT_EQ(Tsn{1} - Tsn{0xffffffff}, 2);
}

}  // namespace
}  // namespace hitless::wire
