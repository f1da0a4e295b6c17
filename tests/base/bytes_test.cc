#include "base/bytes.h"

#include <gtest/gtest.h>

namespace hitless {
namespace {

TEST(Crc32c, MatchesTheCheckValueWholeOrInParts) {
  EXPECT_EQ(Crc32c(AsBytes("123456789")), 0xe3069283);
  EXPECT_EQ(Crc32c(AsBytes("56789"), Crc32c(AsBytes("1234"))), 0xe3069283);
}

}  // namespace
}  // namespace hitless
