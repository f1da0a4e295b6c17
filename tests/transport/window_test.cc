#include "transport/window.h"

#include <gtest/gtest.h>

namespace hitless::transport {
namespace {

class Congestion : public testing::Test {
 protected:
  static constexpr size_t kSegment = 1000;

  // Uses all of the window for that long, over a network with this round trip.
  void Use(Window& window, Duration length, Duration round_trip) {
    for (const Instant end = now_ + length; now_ < end; now_ += round_trip) {
      round_trip_.Add(now_, round_trip);
      for (size_t left = window.bytes() / kSegment; left > 0; --left) {
        window.OnArrived(now_, {now_ - round_trip}, kSegment, window.bytes(), round_trip_);
      }
    }
  }
  // Returns the share of the window that is left.
  double Lose(Window& window, size_t in_a_row) {
    const double before = window.bytes();
    for (size_t lost = 1; lost <= in_a_row; ++lost) window.OnLost(now_, {now_ - 10ms}, lost, round_trip_);
    return window.bytes() / before;
  }

  Instant now_{1s};
  RoundTrip round_trip_{10ms};
  Window ours_{kSegment, Sharing::kOurs};
  Window shared_{kSegment, Sharing::kShared};
};

TEST_F(Congestion, LossCountsOnlyBehindAQueueOrInARunAndOnceInARoundTrip) {
  Use(ours_, 30ms, 10ms);
  EXPECT_EQ(Lose(ours_, 2), 1);
  EXPECT_NEAR(Lose(ours_, 10), 0.7, 0.01);
  Use(ours_, 60ms, 15ms);
  EXPECT_NEAR(Lose(ours_, 1), 0.7, 0.01);
}

TEST_F(Congestion, LossesThatHaveShrunkTheWindowAreNotHeldAgainstTheSmallerOne) {
  for (int lost = 0; lost < 100; ++lost) Lose(ours_, 1);
  for (int arrived = 0; arrived < 30; ++arrived) ours_.OnArrived(now_, {}, kSegment, kSegment, round_trip_);
  now_ += 20ms;
  EXPECT_EQ(Lose(ours_, 1), 1);
}

TEST_F(Congestion, OneSampleThatIsTooShortIsNotTakenForTheFloor) {
  Use(shared_, 30ms, 10ms);
  round_trip_.Add(now_, 1ms);
  Use(shared_, 60ms, 10ms);
  EXPECT_EQ(Lose(shared_, 1), 1);
}

TEST_F(Congestion, OnASharedNetworkTheWindowLeavesToOthersWhatTheyGaveUp) {
  for (Window* window : {&ours_, &shared_}) {
    Lose(*window, 3);
    Use(*window, 1s, 10ms);
  }
  EXPECT_GT(ours_.bytes(), 4 * kMiB);
  EXPECT_LT(shared_.bytes(), 256 * kKiB);
}

}  // namespace
}  // namespace hitless::transport
