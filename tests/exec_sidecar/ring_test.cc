#include "sidecar/ring.h"

#include <gtest/gtest.h>

namespace hitless::exec {
namespace {

// Each second has 100 bytes, and one read without a receipt.
Ring RingOf(uint32_t seconds) {
  Ring ring;
  for (uint32_t second = 0; second < seconds; ++second) {
    ring.OnCopied(second, {60, 1});
    ring.OnCopied(second, {40, 0});
  }
  return ring;
}

TEST(Ring, KeepsTheLastCopyOfASecondForTheWholeTime) {
  Ring ring = RingOf(10);
  EXPECT_EQ(ring.Release(10s, 9500ms, 0), 0U);
  EXPECT_EQ(ring.Release(11s, 9500ms, 0), 1U);
  EXPECT_EQ(ring.released_before(), 1U);
}

TEST(Ring, KeepsAtLeastItsBytesHoweverOldTheyAre) {
  Ring ring = RingOf(10);
  EXPECT_EQ(ring.Release(100h, 1s, 301), 6U);
  EXPECT_EQ(ring.Release(100h, 1s, 300), 1U);
  EXPECT_EQ(ring.released_before(), 7U);
}

TEST(Ring, WithoutBytesEmptiesItself) {
  Ring ring = RingOf(3);
  EXPECT_EQ(ring.Release(3s, 0s, 0), 3U);
  EXPECT_TRUE(ring.empty());
}

TEST(Ring, OfManyDaysLosesNoCount) {
  Ring ring = RingOf(250'000);
  EXPECT_EQ(ring.Release(100h, 1s, UINT64_MAX), 0U);
  EXPECT_EQ(ring.Release(100h, 1s, 0), 250'000U);
}

}  // namespace
}  // namespace hitless::exec
