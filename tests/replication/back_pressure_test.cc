#include "replication/back_pressure.h"

#include <gtest/gtest.h>

#include <deque>

#include "replication/link_capacity.h"

namespace hitless::replication {
namespace {

// A link of some rate and round trip, and two sources that offer what they have whenever they may.
class Pressure : public testing::Test {
 protected:
  void Run(Duration length) {
    for (const AwakeTime end = now_ + length; now_ < end; now_ += 1ms) {
      for (; !batches_.empty() && batches_.front().acknowledged_at <= now_; batches_.pop_front()) {
        backlog_ -= batches_.front().bytes;
        pressure_.OnAcknowledged(now_, batches_.front().bytes);
      }
      for (packets_ += packet_rate_; packets_ >= kMessage && !pressure_.HoldsPackets(backlog_);) Take(packets_);
      for (requests_ += request_rate_; requests_ >= commit_size_ && !pressure_.HoldsRequests(backlog_);) {
        Take(requests_, commit_size_);
        pressure_.OnRequestsRead(commit_size_);
      }
      const Duration delay = batches_.empty() ? 0s : now_ - batches_.front().sealed_at;
      longest_commit_ = std::max(longest_commit_, delay);
      if (!standby_is_limit_ && busy_until_ > now_) carried_ += link_rate_;
      capacity_.Note(now_, overrating_ * 1000 * link_rate_, on_fallback_);
      pressure_.Note(now_, {.backlog = backlog_,
                            .delay = delay,
                            .round_trip = round_trip_,
                            .requests_wait = std::min(RequestsWait(), longest_seen_),
                            .link_is_limit = !standby_is_limit_,
                            .carried = carried_,
                            .owed = capacity_.owed()});
    }
  }

  Duration RequestsWait() const { return Duration(1ms) * requests_ / std::max<size_t>(request_rate_, 1); }

  void Take(size_t& waiting, size_t bytes = kMessage) {
    waiting -= bytes;
    backlog_ += bytes;
    busy_until_ = std::max(busy_until_, now_) + Duration(1ms) * bytes / link_rate_;
    batches_.push_back({bytes, now_, busy_until_ + round_trip_});
  }

  static constexpr size_t kMessage = 1000;
  struct Batch {
    size_t bytes;
    AwakeTime sealed_at;
    AwakeTime acknowledged_at;
  };

  AwakeTime now_{1s};
  BackPressure pressure_{now_};
  LinkCapacity capacity_;
  size_t link_rate_ = 30'000;  // these three in bytes a millisecond
  size_t packet_rate_ = 0;
  size_t request_rate_ = 0;
  bool standby_is_limit_ = false;  // and so `link_rate_` is its rate
  double overrating_ = 0;          // of `link_rate_` by its measure; zero if there is none
  bool on_fallback_ = false;
  size_t commit_size_ = kMessage;
  Duration longest_seen_ = 300ms;  // The application keeps the rest to itself.
  Duration round_trip_ = 100us;
  size_t packets_ = 0, requests_ = 0;  // that wait
  size_t backlog_ = 0;
  uint64_t carried_ = 0;
  AwakeTime busy_until_;
  std::deque<Batch> batches_;
  Duration longest_commit_{};
};

TEST_F(Pressure, CommitsStayWithinAPeersTimeoutOnALinkOfAnyRate) {
  for (const size_t rate : {100'000, 30'000, 10'000, 3000}) {
    link_rate_ = packet_rate_ = request_rate_ = rate;
    Run(1s);
    longest_commit_ = 0s;
    Run(1s);
    EXPECT_LT(longest_commit_, 70ms) << rate;
  }
}

TEST_F(Pressure, RequestsWaitAndPeersDoNotWhileTheLinkCanCarryThePeers) {
  packet_rate_ = request_rate_ = 20'000;
  Run(3s);
  EXPECT_EQ(packets_, 0);
  EXPECT_FALSE(pressure_.window());
  EXPECT_NEAR(requests_, 3000 * 10'000, 1e6);
}

TEST_F(Pressure, WaitThatGrowsOutOfSightIsEstimatedAndFallsAgainOnceTheLinkHasRoom) {
  packet_rate_ = request_rate_ = 20'000;
  Run(1400ms);
  EXPECT_NEAR(Milliseconds(pressure_.HeldBack(now_)), Milliseconds(RequestsWait()), 200);
  packet_rate_ = 0;
  Run(1s);
  EXPECT_NEAR(Milliseconds(pressure_.HeldBack(now_)), Milliseconds(RequestsWait()), 300);
  Run(3s);
  EXPECT_EQ(pressure_.HeldBack(now_), 0s);
}

TEST_F(Pressure, QueueThatHasBeenDeepCountsAgainstTheStandbyUntilItIsEmpty) {
  packet_rate_ = request_rate_ = 20'000;
  Run(3s);
  packet_rate_ = 0;
  Run(1500ms);
  ASSERT_LT(RequestsWait(), 1s);
  EXPECT_GT(pressure_.HeldBack(now_), 2s);
}

TEST_F(Pressure, LoadThatGrowsIsToldFromALinkThatSlowsDownEvenInTheMiddleOfIt) {
  packet_rate_ = request_rate_ = 10'000;
  Run(1s);
  request_rate_ = 40'000;
  Run(10s);
  ASSERT_GT(pressure_.HeldBack(now_), 3s);
  EXPECT_TRUE(pressure_.link_is_as_fast_as_ever());
  link_rate_ = 15'000;
  Run(1500ms);
  EXPECT_FALSE(pressure_.link_is_as_fast_as_ever());
}

TEST_F(Pressure, StandbyThatIsALittleTooSlowFromTheStartIsNotExcused) {
  packet_rate_ = request_rate_ = 16'500;
  Run(5s);
  EXPECT_FALSE(pressure_.link_is_as_fast_as_ever());
}

TEST_F(Pressure, StandbyThatFellSickWhileThePairWasQuietIsNotExcusedByTheLoad) {
  request_rate_ = 100;
  Run(1s);
  standby_is_limit_ = true;
  link_rate_ = 3000;
  request_rate_ = 10'000;
  Run(2s);
  EXPECT_FALSE(pressure_.link_is_as_fast_as_ever());
}

TEST_F(Pressure, LoadThatIsThereFromTheStartIsNotBlamedOnASoundLink) {
  overrating_ = 1;
  request_rate_ = 40'000;
  Run(3s);
  EXPECT_TRUE(pressure_.link_is_as_fast_as_ever());
}

TEST_F(Pressure, LoadOnALinkWhoseCapacityWasOverratedIsStillExcused) {
  overrating_ = 3;
  request_rate_ = 100;
  Run(1s);
  request_rate_ = 40'000;
  Run(10s);
  EXPECT_TRUE(pressure_.link_is_as_fast_as_ever());
}

TEST_F(Pressure, LinkIsNotHeldToLuckyMeasuresNorToAFasterFallback) {
  overrating_ = 1;
  request_rate_ = 100;
  Run(1s);
  overrating_ = 10;
  Run(30s);
  on_fallback_ = true;
  Run(3min);
  overrating_ = 1;
  on_fallback_ = false;
  request_rate_ = 40'000;
  Run(10s);
  EXPECT_TRUE(pressure_.link_is_as_fast_as_ever());
}

TEST_F(Pressure, MeasureThatFallsDoesNotConvictALinkThatStillCarriesTheLog) {
  overrating_ = 1;
  Run(1s);
  overrating_ = 0.1;
  request_rate_ = 40'000;
  Run(10s);
  EXPECT_TRUE(pressure_.link_is_as_fast_as_ever());
}

// journal/bug-load-costs-the-standby.md
TEST_F(Pressure, KnownBugLinkThatLostAFifthWhileThePairWasQuietIsNotExcusedByTheLoad) {
  overrating_ = 1;
  request_rate_ = 100;
  Run(1s);
  link_rate_ = 24'000;
  request_rate_ = 29'000;
  Run(15s);
  EXPECT_FALSE(pressure_.link_is_as_fast_as_ever());
}

TEST_F(Pressure, LinkThatHalvedWhileThePairWasQuietIsNotExcusedByTheLoad) {
  overrating_ = 1;
  request_rate_ = 100;
  Run(1s);
  link_rate_ /= 2;
  request_rate_ = 25'000;
  Run(2s);
  EXPECT_FALSE(pressure_.link_is_as_fast_as_ever());
}

TEST_F(Pressure, LinkThatSlowedDownWhileThePairWasQuietIsNotExcusedByTheLoad) {
  overrating_ = 1;
  request_rate_ = 100;
  Run(1s);
  link_rate_ = 3000;
  request_rate_ = 10'000;
  Run(2s);
  EXPECT_FALSE(pressure_.link_is_as_fast_as_ever());
}

TEST_F(Pressure, LinkThatIsBusyWithLargeCommitsHasNotSlowedDown) {
  link_rate_ = 1000;
  request_rate_ = 100;
  Run(1s);
  request_rate_ = 2000;
  commit_size_ = 330 * kKiB;
  for (int look = 0; look < 100; ++look) {
    Run(30ms);
    ASSERT_TRUE(pressure_.link_is_as_fast_as_ever()) << look;
  }
}

TEST_F(Pressure, LargeCommitsCloseNoWindowsForLong) {
  packet_rate_ = request_rate_ = 20'000;
  commit_size_ = kMiB;
  Run(3s);
  EXPECT_GT(pressure_.window().value_or(kMiB), 256 * kKiB);
}

TEST_F(Pressure, WindowsCloseWhileThePeersAloneAreTooMuchAndOpenAfterwards) {
  packet_rate_ = 40'000;
  Run(2s);
  EXPECT_EQ(pressure_.window(), 4 * kKiB);
  EXPECT_GT(pressure_.HeldBack(now_), 1200ms);
  packet_rate_ = packets_ = 0;
  Run(1s);
  EXPECT_FALSE(pressure_.window());
  EXPECT_EQ(pressure_.HeldBack(now_), 0s);
}

TEST_F(Pressure, DistantLinkWithRoomHoldsNothingBackForLong) {
  round_trip_ = 20ms;
  link_rate_ = 125'000;
  packet_rate_ = request_rate_ = 40'000;
  Run(500ms);
  EXPECT_EQ(packets_ + requests_, 0);
}

TEST_F(Pressure, WaitThatIsNotTheLinksFaultDoesNotCountAgainstTheStandby) {
  for (int turn = 0; turn < 3000; ++turn) pressure_.Note(now_ += 1ms, {.requests_wait = 3s});
  EXPECT_EQ(pressure_.HeldBack(now_), 0s);
}

TEST_F(Pressure, LargeMessagesThatEachFillAThinLinkForAMomentAreNoOverload) {
  link_rate_ = 12'000;
  for (int message = 0; message < 30; ++message) {
    Take(requests_ += kMiB, kMiB);
    Run(300ms);
    EXPECT_LT(pressure_.HeldBack(now_), 500ms);
  }
}

}  // namespace
}  // namespace hitless::replication
