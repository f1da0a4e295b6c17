#include "replication/feed.h"

#include <gtest/gtest.h>

namespace hitless::replication {
namespace {

constexpr AwakeTime kOpenedAt{100s};

// Each step of this snapshot is sixteen times a turn's live facts, and nothing is acknowledged.
TEST(Pacer, SnapshotThatIsGuaranteedTakesAThirdOfAFullLinkAndNoMore) {
  for (const bool guaranteed : {false, true}) {
    constexpr size_t kLive = 500, kStep = 8000;
    constexpr int kTurns = 10'000;
    Pacer pacer;
    pacer.SetGuaranteed(guaranteed);
    pacer.OnSent(16 * kMiB);
    size_t sent = 0;
    for (int turn = 0; turn < kTurns; ++turn) {
      const size_t snapshot = pacer.allowance() > 0 ? kStep : 0;
      pacer.OnSealed(kLive, snapshot);
      sent += snapshot;
    }
    EXPECT_NEAR(sent, guaranteed ? kTurns * kLive / 2 : 0, kStep);
  }
}

TEST(Pacer, LimitHoldsThoughEveryBatchIsPrompt) {
  Pacer pacer;
  pacer.Limit(200 * kKiB);
  for (int round = 0; round < 100; ++round) {
    size_t sent = 0;
    for (size_t size; (size = pacer.allowance()) > 0; sent += size) pacer.OnSent(size);
    EXPECT_EQ(sent, 200 * kKiB);
    pacer.OnAcknowledged(sent, 1ms, kOpenedAt);
  }
}

TEST(Feed, FollowerHoldsWhatPrecedesItsOldestUnacknowledgedBatch) {
  Feed feed;
  for (const uint64_t index : {4, 5}) {
    Append(feed.open(), AsBytes("fact"));
    feed.Seal(LogIndex{index}, 0, kOpenedAt);
  }
  EXPECT_EQ(feed.Holds(LogIndex{5}), LogIndex{3});
  EXPECT_FALSE(feed.OnAcknowledged(Position{3}, kOpenedAt));
  EXPECT_TRUE(feed.OnAcknowledged(Position{1}, kOpenedAt));
  EXPECT_EQ(feed.Holds(LogIndex{5}), LogIndex{4});
  EXPECT_TRUE(feed.OnAcknowledged(Position{2}, kOpenedAt));
  EXPECT_EQ(feed.Holds(LogIndex{5}), LogIndex{5});
  EXPECT_EQ(feed.backlog(), 0);
}

// Sends a snapshot for ten seconds through a first-in, first-out bottleneck.
struct Bottleneck {
  double bytes_per_second;
  Duration round_trip;
  double live_share = 0;
};
class PacerOnALink : public testing::TestWithParam<Bottleneck> {};

TEST_P(PacerOnALink, FillsWhatLiveTrafficLeavesWithoutBuildingAQueue) {
  const auto [bytes_per_second, round_trip, live_share] = GetParam();
  Feed feed;
  std::deque<AwakeTime> acknowledgements;
  AwakeTime link_free = kOpenedAt;
  Duration late_queue{};
  size_t sent = 0;
  for (AwakeTime now = kOpenedAt; now < kOpenedAt + 10s; now += 500us) {
    for (; !acknowledgements.empty() && acknowledgements.front() <= now; acknowledgements.pop_front()) {
      ASSERT_TRUE(feed.OnAcknowledged(feed.acknowledged().next(), now));
    }
    const size_t size = feed.snapshot_allowance();
    Append(feed.open(), AsBytes("x"));  // Only the delay tells the pacer of live traffic.
    feed.Seal(LogIndex{1}, size, now);
    sent += size;
    link_free =
        std::max(link_free, now) + Duration(static_cast<int64_t>(1e9 * size / bytes_per_second + live_share * 500e3));
    acknowledgements.push_back(link_free + round_trip);
    if (now > kOpenedAt + 5s) late_queue = std::max(late_queue, link_free - now);
  }
  EXPECT_GT(sent, 0.8 * 10 * bytes_per_second * (1 - live_share));
  // The window never closes, and the least one takes long to drain at a small spare rate.
  EXPECT_LT(late_queue, 12ms + live_share * 20ms);
}

INSTANTIATE_TEST_SUITE_P(ThinAndFatShortAndLong, PacerOnALink,
                         testing::Values(Bottleneck{12.5e6, 200us}, Bottleneck{125e6, 200us}, Bottleneck{125e6, 20ms},
                                         Bottleneck{12.5e6, 200us, 0.9}, Bottleneck{125e6, 20ms, 0.9}));

// A link of 1 Gbit/s, of which live traffic takes 60%.
class PacerBesideLiveTraffic : public testing::Test {
 protected:
  // Returns the share of the spare room that the snapshot used. `back` says when a batch that arrives is acknowledged.
  double RunFor(Duration duration, auto&& back) {
    constexpr double kRate = 125e6, kLive = 0.6;
    double sent = 0;
    for (const AwakeTime end = now_ + duration; now_ < end; now_ += 500us) {
      for (; !acknowledgements_.empty() && acknowledgements_.front() <= now_; acknowledgements_.pop_front()) {
        EXPECT_TRUE(feed_.OnAcknowledged(feed_.acknowledged().next(), now_));
      }
      const size_t size = feed_.snapshot_allowance();
      Append(feed_.open(), AsBytes("x"));
      feed_.Seal(LogIndex{1}, size, now_);
      sent += size;
      link_free_ = std::max(link_free_, now_) + Duration(static_cast<int64_t>(1e9 * size / kRate + kLive * 500e3));
      acknowledgements_.push_back(back(link_free_));
    }
    return sent / (kRate * (1 - kLive) * Milliseconds(duration) / 1000);
  }
  static AwakeTime AtOnce(AwakeTime arrival) { return arrival; }
  Duration queue() const { return link_free_ - now_; }

  Feed feed_;
  std::deque<AwakeTime> acknowledgements_;
  AwakeTime now_ = kOpenedAt;
  AwakeTime link_free_ = kOpenedAt;
};

TEST_F(PacerBesideLiveTraffic, UsesTheSpareRoomThoughTheMateReadsOnlyFor4MsIn24) {
  const auto when_it_reads = [](AwakeTime arrival) {
    return arrival + std::max<Duration>(20ms - (arrival - kOpenedAt) % 24ms, 0s);
  };
  EXPECT_GT(RunFor(10s, when_it_reads), 0.8);
  EXPECT_LT(queue(), 30ms);
}

TEST_F(PacerBesideLiveTraffic, UsesTheSpareRoomAgainAfterThePathHasBecomeLonger) {
  const auto later = [](AwakeTime arrival) { return arrival + 20ms; };
  RunFor(1s, AtOnce);
  RunFor(3s, later);
  EXPECT_GT(RunFor(5s, later), 0.8);
  EXPECT_LT(queue(), 12ms);
}

}  // namespace
}  // namespace hitless::replication
