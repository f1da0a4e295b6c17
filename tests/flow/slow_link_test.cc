#include <gtest/gtest.h>

#include <deque>

#include "flow/link_gauge.h"
#include "flow/policy.h"

namespace hitless::flow {
namespace {

// A link of some rate and round trip, and two sources that offer what they have whenever they may.
class Pressure : public testing::Test {
 protected:
  void Run(Duration length) {
    for (const AwakeTime end = now_ + length; now_ < end; now_ += 1ms) {
      for (; !batches_.empty() && batches_.front().acknowledged_at <= now_; batches_.pop_front()) {
        backlog_ -= batches_.front().bytes;
        gauge_.OnAcknowledged(now_, batches_.front().bytes);
      }
      work_.applications_wait = applications_wait_;
      policy_.OnWorkLoad(work_);
      pace();
      policy_.BeginTurn(Instant() + now_.time_since_epoch());
      for (packets_ += packet_rate_; packets_ >= kMessage && pace().processes_packets; ++work_.messages) {
        Take(packets_);
        policy_.OnPacketProcessed(kMessage);
      }
      for (requests_ += request_rate_; requests_ >= commit_size_ && !HoldsRequests(); ++work_.sends) {
        Take(requests_, commit_size_);
        policy_.OnRequestsRead(commit_size_);
      }
      const Duration delay = batches_.empty() ? 0s : now_ - batches_.front().sealed_at;
      longest_commit_ = std::max(longest_commit_, delay);
      longest_excess_ = std::max(longest_excess_, PeersExcess());
      gauge_.Note(now_, {.backlog = backlog_, .delay = delay, .round_trip = round_trip_});
    }
  }

  const Pace& pace() {
    policy_.OnCommitLoad({.link_fill = gauge_.Fill(backlog_), .packets_yield = true});
    return policy_.pace();
  }
  bool HoldsRequests() { return pace().requests == Pace::Requests::kOneReadNowAndThen; }
  Duration PeersExcess() const { return policy_.allowance().wait; }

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
  LinkGauge gauge_{now_};
  Policy policy_;
  WorkLoad work_;
  size_t link_rate_ = 30'000;  // these three in bytes a millisecond
  size_t packet_rate_ = 0;
  size_t request_rate_ = 0;
  size_t commit_size_ = kMessage;
  Duration applications_wait_ = 150ms;
  Duration round_trip_ = 100us;
  size_t packets_ = 0, requests_ = 0;  // that wait
  size_t backlog_ = 0;
  AwakeTime busy_until_;
  std::deque<Batch> batches_;
  Duration longest_commit_{};
  Duration longest_excess_{};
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
  Run(1s);
  longest_excess_ = 0s;
  Run(2s);
  EXPECT_EQ(packets_, 0);
  EXPECT_EQ(longest_excess_, 0s);
  EXPECT_NEAR(requests_, 3000 * 10'000, 1e6);
}

TEST_F(Pressure, RequestsWaitAndPeersDoNotWhileThePeersNeedLittleOfTheLink) {
  packet_rate_ = 5000;
  request_rate_ = 40'000;
  Run(1s);
  longest_excess_ = 0s;
  Run(2s);
  EXPECT_EQ(packets_, 0);
  EXPECT_EQ(longest_excess_, 0s);
  EXPECT_NEAR(requests_, 3000 * 15'000, 1e6);
}

// journal/sharing-a-slow-link.md
TEST_F(Pressure, PeersDoNotWaitForSendsWhileTheyAloneFitTheLink) {
  link_rate_ = 8000;
  packet_rate_ = request_rate_ = 6000;
  Run(1s);
  longest_excess_ = 0s;
  Run(14s);
  EXPECT_EQ(packets_, 0);
  EXPECT_LT(longest_excess_, 5ms);
}

TEST_F(Pressure, RequestsKeepASeventhHoweverMuchThePeersSend) {
  packet_rate_ = request_rate_ = 60'000;
  Run(3s);
  EXPECT_NEAR(3000 * request_rate_ - requests_, 3000 * link_rate_ / 7.0, 3000 * 0.02 * link_rate_);
}

TEST_F(Pressure, RequestsKeepTwoThirdsWhileWorkThatWasTakenOnWaitsLongForThem) {
  applications_wait_ = 500ms;
  packet_rate_ = request_rate_ = 60'000;
  Run(3s);
  EXPECT_NEAR(3000 * request_rate_ - requests_, 3000 * 0.65 * link_rate_, 3000 * 0.05 * link_rate_);
  EXPECT_GT(PeersExcess(), 25ms);
}

TEST_F(Pressure, LargeCommitsAreNotHeldAgainstThePeers) {
  packet_rate_ = 5000;
  request_rate_ = 40'000;
  commit_size_ = kMiB;
  Run(1s);
  int turns_against_peers = 0;
  for (int turn = 0; turn < 2000; ++turn, Run(1ms)) turns_against_peers += PeersExcess() > 20ms;
  EXPECT_EQ(turns_against_peers, 0);
}

TEST_F(Pressure, LargeCommitsCloseNoWindowsForLong) {
  packet_rate_ = request_rate_ = 20'000;
  commit_size_ = kMiB;
  Run(1s);
  int turns_against_peers = 0;
  for (int turn = 0; turn < 2000; ++turn, Run(1ms)) turns_against_peers += PeersExcess() > 20ms;
  EXPECT_EQ(turns_against_peers, 0);
}

TEST_F(Pressure, PeersAnswerForTheBacklogWhileTheyAloneAreTooMuchAndNoLonger) {
  packet_rate_ = 40'000;
  Run(2s);
  EXPECT_GT(PeersExcess(), 25ms);
  EXPECT_GT(gauge_.full_for(), 1200ms);
  packet_rate_ = packets_ = 0;
  Run(1s);
  EXPECT_EQ(PeersExcess(), 0s);
  EXPECT_EQ(gauge_.full_for(), 0s);
  EXPECT_EQ(gauge_.pressed_for(), 0s);
}

TEST_F(Pressure, OneLargeCommitDoesNotPassForALinkThatCannotCarryThePeers) {
  link_rate_ = 1000;
  Take(requests_ += 500'000, 500'000);
  for (int step = 0; step < 600; ++step, Run(1ms)) ASSERT_LT(gauge_.full_for(), 150ms);
}

TEST_F(Pressure, NorDoesOneThatComesWhileThePeersFillTheLink) {
  link_rate_ = 2500;
  packet_rate_ = 3000;
  Run(2s);
  EXPECT_GT(gauge_.Blame(450ms), 400ms);
  Take(requests_ += kMiB, kMiB);
  Run(500ms);
  EXPECT_LT(gauge_.Blame(550ms), 200ms);
}

TEST_F(Pressure, RequestsAreNotStoppedForAMateThatIsFarBehind) {
  Take(packets_ += 60 * kMiB, 60 * kMiB);
  policy_.OnPacketProcessed(128 * kKiB);
  EXPECT_FALSE(HoldsRequests());
  policy_.OnRequestsRead(32 * kKiB);
  EXPECT_TRUE(HoldsRequests());
}

TEST_F(Pressure, DistantLinkWithRoomHoldsNothingBackForLong) {
  round_trip_ = 20ms;
  link_rate_ = 125'000;
  packet_rate_ = request_rate_ = 40'000;
  Run(500ms);
  EXPECT_EQ(packets_ + requests_, 0);
}

TEST_F(Pressure, LargeMessagesThatEachFillAThinLinkForAMomentAreNoOverload) {
  link_rate_ = 12'000;
  for (int message = 0; message < 30; ++message) {
    Take(requests_ += kMiB, kMiB);
    Run(400ms);
    EXPECT_LT(gauge_.pressed_for(), 500ms);
  }
}

TEST(LinkGauge, ThinLinkIsFullOnceItsDelayKeepsAMateOut) {
  for (const bool awaits_admission : {false, true}) {
    LinkGauge gauge(AwakeTime{});
    gauge.Note(AwakeTime(1ms), {.delay = 70ms, .awaits_admission = awaits_admission});
    EXPECT_EQ(gauge.Fill(50 * kKiB) >= 1, awaits_admission);
  }
}

// journal/bug-burst-costs-a-starved-standby.md
class UsualLoad : public Pressure {
 protected:
  // The rates are in bytes a millisecond.
  bool IsCarriedAfter(size_t usual, size_t offered, size_t taken) {
    link_rate_ = 1'000'000;
    packet_rate_ = usual;
    Run(6s);
    link_rate_ = taken;
    packet_rate_ = offered;
    Run(2500ms);
    EXPECT_GT(gauge_.pressed_for(), 2s);
    return gauge_.carries_usual_load();
  }
};

TEST_F(UsualLoad, IsCarriedThroughABurstByAMateThatTakesMoreThanBefore) {
  EXPECT_TRUE(IsCarriedAfter(20'000, 120'000, 55'000));
}

TEST_F(UsualLoad, IsNotCarriedByAMateThatHasSlowedDown) { EXPECT_FALSE(IsCarriedAfter(100'000, 100'000, 55'000)); }

TEST_F(UsualLoad, IsAtLeastTheRatedOne) { EXPECT_FALSE(IsCarriedAfter(0, 20'000, 10'000)); }

}  // namespace
}  // namespace hitless::flow
