#include <gtest/gtest.h>

#include <deque>

#include "flow/policy.h"

namespace hitless::flow {
namespace {

// A node that serves so many messages in each millisecond, from one queue, and associations that obey its windows.
class Sharing : public ::testing::Test {
 protected:
  static constexpr size_t kMessage = 250;
  static constexpr size_t kCongestionWindow = 64 * kKiB;

  struct Flow {
    size_t peer = 0;
    double rate = 0;  // messages a millisecond
    Duration distance{};
    double waiting = 0;
    size_t flight = 0;
    size_t window = SIZE_MAX;
    size_t delivered = 0;
    Meter meter;
  };
  struct Message {
    Flow* flow;
    Instant at;
  };

  void AddPeer(size_t associations, double rate_of_each, Duration distance = 1ms) {
    for (size_t count = 0; count < associations; ++count)
      flows_.push_back({.peer = peers_.size(), .rate = rate_of_each, .distance = distance});
    peers_.push_back(associations);
  }

  void Run(Duration length) {
    longest_wait_ = 0s;
    for (Flow& flow : flows_) flow.delivered = 0;
    for (const Instant end = now_ + length; now_ < end; now_ += 1ms) {
      for (Flow& flow : flows_) Send(flow);
      for (size_t left = capacity_; left > 0 && !queue_.empty(); --left, queue_.pop_front())
        Serve(*queue_.front().flow);
      std::erase_if(sacks_, [&](const Message& sack) {
        if (sack.at > now_) return false;
        sack.flow->flight -= kMessage;
        sack.flow->window = sack.flow->meter.Offer(now_, policy_.allowance(), kMessage,
                                                   [&] { return peers_.size() * peers_[sack.flow->peer]; });
        return true;
      });
      const Duration wait = queue_.empty() ? 0s : now_ - queue_.front().at;
      longest_wait_ = std::max(longest_wait_, wait);
      policy_.OnHostLoad({.packets_wait = wait, .threads_wait = round_});
      policy_.BeginTurn(now_);
    }
  }

  void Send(Flow& flow) {
    const size_t window = std::min(flow.window, kCongestionWindow);
    for (flow.waiting += flow.rate; flow.waiting >= 1 && (flow.flight == 0 || flow.flight + kMessage <= window);) {
      flow.waiting -= 1;
      flow.flight += kMessage;
      queue_.push_back({&flow, now_});
    }
  }

  void Serve(Flow& flow) {
    ++flow.delivered;
    policy_.OnPacketProcessed(kMessage);
    sacks_.push_back({&flow, now_ + flow.distance + policy_.pace().linger});
  }

  double DeliveredBy(size_t peer) const {
    double sum = 0;
    for (const Flow& flow : flows_) sum += flow.peer == peer ? flow.delivered : 0;
    return sum;
  }
  // Of the messages that have yet to be sent, in milliseconds.
  double LongestWaitAt(size_t peer) const {
    double longest = 0;
    for (const Flow& flow : flows_) longest = std::max(longest, flow.peer == peer ? flow.waiting / flow.rate : 0);
    return longest;
  }
  bool limits() const { return policy_.allowance().limits(); }

  Instant now_ = Instant() + 1h;
  size_t capacity_ = 100;
  Duration round_{};
  Policy policy_;
  std::vector<size_t> peers_;  // the associations of each
  std::deque<Flow> flows_;
  std::deque<Message> queue_;
  std::deque<Message> sacks_;
  Duration longest_wait_{};
};

TEST_F(Sharing, FiveTimesTheCapacityWaitsAtThePeersAndCostsLittleOfIt) {
  for (int peer = 0; peer < 10; ++peer) AddPeer(20, 2.5);
  Run(2s);
  Run(3s);
  EXPECT_LT(longest_wait_, 70ms);
  double delivered = 0;
  for (size_t peer = 0; peer < 10; ++peer) delivered += DeliveredBy(peer);
  EXPECT_GT(delivered, 0.95 * 3000 * capacity_);
}

TEST_F(Sharing, PeerGainsNothingByHavingMoreAssociations) {
  AddPeer(2, 100);
  AddPeer(40, 5);
  capacity_ = 30;
  Run(3s);
  Run(3s);
  EXPECT_NEAR(DeliveredBy(0) / DeliveredBy(1), 1, 0.25);
}

TEST_F(Sharing, QuietPeerHasAllItsMessagesServed) {
  AddPeer(20, 25);
  AddPeer(20, 0.1);
  Run(2s);
  Run(3s);
  EXPECT_NEAR(DeliveredBy(1), 3000 * 20 * 0.1, 100);
}

TEST_F(Sharing, BurstThatEmptiesNowAndThenNarrowsNothing) {
  AddPeer(20, 1);
  for (int burst = 0; burst < 20; ++burst) {
    for (Flow& flow : flows_) flow.waiting += 90;
    for (int step = 0; step < 10; ++step, Run(10ms)) ASSERT_FALSE(limits());
  }
}

TEST_F(Sharing, WindowsAreWholeAgainSoonAfterTheLoadHasGone) {
  AddPeer(200, 2.5);
  Run(2s);
  ASSERT_TRUE(limits());
  for (Flow& flow : flows_) flow.rate = flow.waiting = 0;
  Run(300ms);
  EXPECT_FALSE(limits());
}

TEST_F(Sharing, BacklogOfOneDistantPeerDrainsAtFullSpeedOnceTheOthersAreQuiet) {
  AddPeer(1, 2, 50ms);
  AddPeer(200, 2.5);
  Run(4s);
  for (size_t flow = 1; flow < flows_.size(); ++flow) flows_[flow].rate = flows_[flow].waiting = 0;
  flows_.front().waiting += 100'000;
  Run(700ms);
  Run(500ms);
  EXPECT_GT(DeliveredBy(0), 0.9 * 10 * kCongestionWindow / kMessage);
}

TEST_F(Sharing, SmallDeficitIsSharedByTheBusyAndTheQuiet) {
  AddPeer(4, 10);
  AddPeer(100, 0.5);
  Run(2s);
  capacity_ = 80;
  Run(3s);
  EXPECT_LT(LongestWaitAt(0), 1000);
}

TEST_F(Sharing, FloodWaitsAloneThoughAnotherAssociationIsAsBusy) {
  AddPeer(4, 10);
  AddPeer(40, 0.1);
  Run(4s);
  for (Flow& flow : flows_) flow.rate = flow.peer == 1 ? 10 : flow.rate;
  Run(2s);
  EXPECT_LT(LongestWaitAt(0), 300);
}

TEST_F(Sharing, BusiestCatchUpThoughEachRoundIsLong) {
  round_ = 17ms;
  AddPeer(4, 5);
  AddPeer(400, 0.1);
  Run(2s);
  capacity_ = 45;
  Run(1s);
  ASSERT_TRUE(limits());
  capacity_ = 80;
  Run(1500ms);
  EXPECT_LT(LongestWaitAt(0), 20);
}

TEST_F(Sharing, BacklogThatDrainsIsNoOverload) {
  AddPeer(200, 0.25);
  Run(1s);
  for (int count = 0; count < 10'000; ++count) {
    queue_.push_back({&flows_[count % flows_.size()], now_ - 200ms + count * 20us});
    queue_.back().flow->flight += kMessage;
  }
  for (int step = 0; step < 40; ++step, Run(10ms)) ASSERT_FALSE(limits());
}

TEST_F(Sharing, SuccessorLetsWhatThePeersHaveKeptQueueUp) {
  AddPeer(200, 0.25);
  Run(1s);
  policy_.OnRoleChanged();
  for (Flow& flow : flows_) flow.waiting += 30;
  for (int step = 0; step < 40; ++step, Run(10ms)) ASSERT_FALSE(limits());
}

TEST_F(Sharing, SacksAreDelayedWhereOneChunkOfEachAssociationIsTooMuch) {
  AddPeer(5000, 0.1);
  Run(3s);
  Run(2s);
  EXPECT_GT(policy_.pace().linger, 10ms);
  EXPECT_LT(longest_wait_, 40ms);
  for (Flow& flow : flows_) flow.rate = flow.waiting = 0;
  Run(500ms);
  EXPECT_FALSE(limits());
}

}  // namespace
}  // namespace hitless::flow
