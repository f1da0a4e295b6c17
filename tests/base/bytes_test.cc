#include "base/bytes.h"

#include <gtest/gtest.h>

#include "base/byte_buffer.h"
#include "base/payload.h"

namespace hitless {
namespace {

TEST(Crc32c, MatchesTheCheckValueWholeOrInParts) {
  EXPECT_EQ(Crc32c(AsBytes("123456789")), 0xe3069283);
  EXPECT_EQ(Crc32c(AsBytes("56789"), Crc32c(AsBytes("1234"))), 0xe3069283);
}

TEST(ByteBuffer, KeepsItsContentAsItGrowsAndCopiesToTheExactSize) {
  ByteBuffer buffer;
  Bytes expected;
  for (uint8_t round = 0; round < 100; ++round) {
    std::fill_n(Extend(buffer, round), round, round);
    expected.resize(expected.size() + round, round);
  }
  const ByteBuffer copy = buffer;
  EXPECT_EQ(Bytes(copy.begin(), copy.end()), expected);
  EXPECT_EQ(copy.capacity(), expected.size());
}

TEST(Payload, HasOneChecksumHoweverItIsCutAndWheneverItIsTaken) {
  const Payload whole(AsBytes("123456789"));
  const Payload cut_before = whole.Cut(4);
  constexpr uint32_t kChecksum =
      0x67a17dff;  // The low half of its XXH3. Two versions reuse payloads only if they agree.
  EXPECT_EQ(whole.checksum(), kChecksum);
  EXPECT_EQ(cut_before.checksum(), kChecksum);
  EXPECT_EQ(whole.Cut(2).checksum(), kChecksum);
  EXPECT_EQ(Payload::Join({Payload(AsBytes("1234")), Payload(AsBytes("56789"))}).checksum(), kChecksum);
}

}  // namespace
}  // namespace hitless
