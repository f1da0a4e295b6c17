#include "sctp/types/ssn_by_stream.h"

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"

namespace hitless::sctp {
namespace {

using wire::Ssn;

Bytes Encoded(const auto&... values) {
  Bytes bytes;
  Encoder{bytes}(values...);
  return bytes;
}

SsnByStream Decoded(ByteView bytes) {
  SsnByStream numbers;
  EXPECT_TRUE(DecodeFields(bytes, numbers));
  return numbers;
}

TEST(SsnByStream, CountsLikeAListOfAllStreamsAndReadsOneThatAnEarlierVersionStored) {
  std::mt19937 random(1);
  SsnByStream numbers(UINT16_MAX);
  std::vector<Ssn> list(UINT16_MAX);
  for (int count = 0; count < 5000; ++count) {
    const auto stream = static_cast<uint16_t>(random() % (count % 2 == 0 ? 40 : UINT16_MAX));
    ASSERT_EQ(numbers.Advance(stream), std::exchange(list[stream], list[stream].next()));
  }
  EXPECT_TRUE(Decoded(Encoded(list)) == numbers);
  EXPECT_TRUE(Decoded(Encoded(numbers)) == numbers);
  EXPECT_TRUE(Decoded(Encoded(numbers)).IsValid());
}

TEST(SsnByStream, UnusedStreamsTakeNoRoom) {
  SsnByStream numbers(UINT16_MAX);
  for (const uint16_t stream : {0, 1, UINT16_MAX - 1}) numbers.Advance(stream);
  EXPECT_LT(EncodedSize(numbers), 100U);
}

TEST(SsnByStream, NumberThatHasWrappedEqualsOneThatWasNeverUsed) {
  SsnByStream numbers(100);
  numbers.Advance(50);
  EXPECT_FALSE(numbers == SsnByStream(100));
  for (int count = 0; count < UINT16_MAX; ++count) numbers.Advance(50);
  EXPECT_TRUE(numbers == SsnByStream(100));
}

TEST(SsnByStream, PagesOutOfOrderOrBeyondTheStreamsAreInvalid) {
  const auto with_pages = [](uint16_t first, uint16_t second) {
    const std::array<uint8_t, 38> ssns{};
    return Decoded(Encoded(uint32_t{1} << 31 | 100, uint32_t{2}, first, ssns, second, ssns));
  };
  EXPECT_TRUE(with_pages(0, 5).IsValid());
  EXPECT_FALSE(with_pages(1, 1).IsValid());
  EXPECT_FALSE(with_pages(0, 6).IsValid());
}

}  // namespace
}  // namespace hitless::sctp
