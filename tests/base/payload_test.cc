#include "base/payload.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace hitless {
namespace {

constexpr std::string_view kText = "a message that has been confirmed, and is held";

// As a fault of the memory would. The checksum lies just before the bytes.
uint8_t* BytesOf(const Payload& piece) { return const_cast<uint8_t*>(piece.view().data()); }

Bytes Encoded(const auto& value) {
  Bytes bytes;
  Encoder{bytes}(value);
  return bytes;
}

TEST(HeldPayload, IsPutRightWhicheverBitOfItOrOfItsChecksumFlips) {
  const Payload payload(AsBytes(kText));
  uint8_t* const bytes = BytesOf(payload) - sizeof(uint32_t);
  for (size_t bit = 0; bit < 8 * (sizeof(uint32_t) + kText.size()); ++bit) {
    const uint64_t before = Payload::repairs();
    bytes[bit / 8] ^= 1 << bit % 8;
    ASSERT_EQ(Encoded(payload), Encoded(AsBytes(kText))) << bit;
    ASSERT_EQ(Payload::repairs(), before + 1);
  }
}

TEST(HeldPayload, PassesNoFlippedBitOnToACopyOrAChecksum) {
  const Payload whole(AsBytes(kText));
  const auto damaged = [&] {
    Payload joined = Payload::Join({Payload(AsBytes(kText.substr(0, 9))), Payload(AsBytes(kText.substr(9)))});
    *BytesOf(joined.pieces().back()) ^= 4;
    return joined;
  };
  EXPECT_EQ(damaged().Flat(), whole);
  EXPECT_EQ(damaged().Cut(5), whole);
  EXPECT_EQ(damaged().checksum(), whole.checksum());
}

TEST(HeldPayloadDeathTest, ThatCannotBePutRightEndsTheProcessAndNotJustItsAssociation) {
  const Payload payload(AsBytes(kText));
  *BytesOf(payload) ^= 3;
  const AssertionsThrow contained(true);
  EXPECT_DEATH(Encoded(payload), "test this machine's memory");
}

}  // namespace
}  // namespace hitless
