#include "sidecar/expiry.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace hitless::exec {
namespace {

// A program at the rated load, which is never seen without a doubt unless the test says so.
class ExpiryTest : public testing::Test {
 protected:
  static constexpr size_t kRate = 30'000, kSize = 250;

  ExpiryTest() { expiry.Review(0s, signs); }

  // In each second it leaves so many unanswered, and keeps so many in its memory. Fewer than none make up for earlier.
  void RunFor(Duration time, int64_t unanswered, int64_t kept, size_t rate = kRate) {
    for (; time > 0s; time -= 1s) {
      expiry.OnCopied(second, {rate, rate * mean_size, kSize});
      signs.unanswered += unanswered;
      signs.memory += kept * kSize;
      released_before = expiry.Review(++second * 1s, signs);
    }
  }
  Duration Reach() const { return (second - released_before) * 1s; }

  Expiry expiry{60s};
  Expiry::Signs signs{.memory = 20 * kMiB};
  size_t mean_size = kSize;
  uint32_t second = 0;
  uint32_t released_before = 0;
};

TEST_F(ExpiryTest, ADoubtKeepsCopiesUntilItHasGone) {
  RunFor(1h, 0, 0, /*rate=*/100);
  EXPECT_EQ(Reach(), 1h);
  expiry.OnNoDoubt(second);
  RunFor(1s, 0, 0);
  EXPECT_EQ(Reach(), 60s);
}

TEST_F(ExpiryTest, ADoubtKeepsMoreThanTheProgramsMemoryCouldHold) {
  signs.memory = 1024 * kMiB;
  RunFor(1h, 0, 0);
  EXPECT_GT(Reach() / 1s * kRate * kSize, 2 * signs.memory);
  EXPECT_LT(Reach() / 1s * kRate * kSize, 3 * signs.memory);
}

TEST_F(ExpiryTest, NothingExpiresBehindOneOfTenBackendsThatHangsUntilItHasCaughtUp) {
  RunFor(24h, 3'000, 3'000);
  EXPECT_EQ(Reach(), 24h);
  RunFor(1h, int64_t{-24} * 3'000, /*kept=*/0);
  EXPECT_LT(Reach(), 5h);
}

TEST_F(ExpiryTest, AProgramThatIgnoresMessagesFillsNoDisk) {
  RunFor(1min, 3'000, 3'000);
  RunFor(1h, 3'000, 0);
  EXPECT_EQ(Reach(), 60s);
}

TEST_F(ExpiryTest, NorDoesOneThatLeaksALittleAndOwesAFewAnswers) {
  RunFor(1h, 1, 10);
  EXPECT_EQ(Reach(), 60s);
}

TEST_F(ExpiryTest, NorDoesOneThatIgnoresMessagesAndMakesATable) {
  signs.memory += 100 * kMiB;
  RunFor(2min, 3'000, 0);
  EXPECT_EQ(Reach(), 60s);
}

TEST_F(ExpiryTest, AQueueOfTheSmallerMessagesCountsToo) {
  mean_size = 15 * kSize;
  RunFor(1h, 3'000, 3'000);
  EXPECT_EQ(Reach(), 1h);
}

TEST_F(ExpiryTest, WithoutRoomOnlyWhatTheMemoryCouldHoldStopsTheProgram) {
  signs.lacks_room = true;
  RunFor(1h, kRate, kRate);
  EXPECT_EQ(Reach(), 1h);
  RunFor(10h, 3'000, 3'000);
  EXPECT_LT(Reach(), 5h);
}

// Fails with: the oldest of the queue
TEST_F(ExpiryTest, KnownBugAQueueOfAPartOfTheReadsOutlastsAFullDisk) {
  signs.lacks_room = true;
  RunFor(1h, 3'000, 3'000);
  EXPECT_EQ(released_before, 0U) << "the oldest of the queue";
}

TEST_F(ExpiryTest, ANewRunHasReleasedNothing) {
  RunFor(1h, 0, 0);
  expiry.KeepAll();
  RunFor(59s, 0, 0);
  EXPECT_EQ(released_before, 0U);
}

// Fails with: the copy of a held request
TEST_F(ExpiryTest, KnownBugOneRequestThatIsHeldAmongMillionsKeepsItsCopy) {
  RunFor(1s, 1, 1);
  RunFor(2min, 0, 0);
  EXPECT_EQ(released_before, 0U) << "the copy of a held request";
}

}  // namespace
}  // namespace hitless::exec
