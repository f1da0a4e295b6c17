#include "sctp/context/throttle.h"

#include <gtest/gtest.h>

#include <deque>

namespace hitless::sctp {
namespace {

// A node that serves so many messages in each millisecond, from one queue, and associations that obey its windows.
class Throttling : public ::testing::Test {
 protected:
  static constexpr size_t kMessage = 250;
  static constexpr size_t kCongestionWindow = 64 * kKiB;

  struct Flow {
    const PeerAccount* peer = nullptr;
    double rate = 0;  // messages a millisecond
    Duration distance{};
    double waiting = 0;
    size_t flight = 0;
    size_t window = SIZE_MAX;
    size_t delivered = 0;
    AssociationId id;
  };
  struct Message {
    Flow* flow;
    Instant at;
    size_t window = 0;  // once it is acknowledged
  };

  void AddPeer(size_t associations, double rate_of_each, Duration distance = 1ms) {
    const PeerAccount& peer = peers_.emplace_back(PeerAccount{.associations = associations});
    for (; associations > 0; --associations) {
      flows_.push_back({.peer = &peer, .rate = rate_of_each, .distance = distance, .id = {flows_.size() + 1}});
    }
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
        sack.flow->window = sack.window;
        return true;
      });
      const Duration wait = queue_.empty() ? 0s : now_ - queue_.front().at;
      longest_wait_ = std::max(longest_wait_, wait);
      throttle_.OnWait(now_, wait, is_for_link_);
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
    const size_t window = Offer({*flow.peer, flow.id, kMessage});
    sacks_.push_back({&flow, now_ + flow.distance + throttle_.sack_delay(), window});
  }

  double DeliveredBy(size_t peer) const {
    double sum = 0;
    for (const Flow& flow : flows_) sum += flow.peer == &peers_[peer] ? flow.delivered : 0;
    return sum;
  }

  Instant now_ = Instant() + 1h;
  size_t capacity_ = 100;
  bool is_for_link_ = false;
  size_t Offer(const Throttle::Sack& sack) {
    const size_t offer = throttle_.Offer(sack, part_);
    throttle_.Join(part_);
    return offer;
  }

  Throttle throttle_;
  Throttle::Part part_;
  std::deque<PeerAccount> peers_;
  std::deque<Flow> flows_;
  std::deque<Message> queue_;
  std::deque<Message> sacks_;
  Duration longest_wait_{};
};

TEST_F(Throttling, FiveTimesTheCapacityWaitsAtThePeersAndCostsLittleOfIt) {
  for (int peer = 0; peer < 10; ++peer) AddPeer(20, 2.5);
  Run(2s);
  Run(3s);
  EXPECT_LT(longest_wait_, 70ms);
  double delivered = 0;
  for (size_t peer = 0; peer < 10; ++peer) delivered += DeliveredBy(peer);
  EXPECT_GT(delivered, 0.95 * 3000 * capacity_);
}

TEST_F(Throttling, PeerGainsNothingByHavingMoreAssociations) {
  AddPeer(2, 100);
  AddPeer(40, 5);
  capacity_ = 30;
  Run(3s);
  Run(3s);
  EXPECT_NEAR(DeliveredBy(0) / DeliveredBy(1), 1, 0.25);
}

TEST_F(Throttling, QuietPeerHasAllItsMessagesServed) {
  AddPeer(20, 25);
  AddPeer(20, 0.1);
  Run(2s);
  Run(3s);
  EXPECT_NEAR(DeliveredBy(1), 3000 * 20 * 0.1, 100);
}

TEST_F(Throttling, BurstThatEmptiesNowAndThenNarrowsNothing) {
  AddPeer(20, 1);
  for (int burst = 0; burst < 20; ++burst) {
    for (Flow& flow : flows_) flow.waiting += 90;
    for (int step = 0; step < 10; ++step, Run(10ms)) ASSERT_FALSE(throttle_.limits());
  }
}

TEST_F(Throttling, BacklogOfAShortStallIsNotLeftToTheBusiestAssociation) {
  for (int peer = 0; peer < 10; ++peer) AddPeer(200, 0.04);
  AddPeer(1, 4);
  for (size_t index = 0; index < flows_.size(); ++index) flows_[index].waiting = static_cast<double>(index % 25) / 25;
  Run(200ms);
  capacity_ = 0;
  Run(50ms);
  capacity_ = 90;
  double most_waiting = 0;
  for (int step = 0; step < 100; ++step, Run(10ms)) most_waiting = std::max(most_waiting, flows_.back().waiting);
  EXPECT_LT(most_waiting / flows_.back().rate, 20) << "ms";
}

TEST_F(Throttling, WindowsAreWholeAgainSoonAfterTheLoadHasGone) {
  AddPeer(200, 2.5);
  Run(2s);
  ASSERT_TRUE(throttle_.limits());
  for (Flow& flow : flows_) flow.rate = flow.waiting = 0;
  Run(300ms);
  EXPECT_FALSE(throttle_.limits());
}

TEST_F(Throttling, BacklogOfOneDistantPeerDrainsAtFullSpeedOnceTheOthersAreQuiet) {
  AddPeer(1, 2, 50ms);
  AddPeer(200, 2.5);
  Run(4s);
  for (size_t flow = 1; flow < flows_.size(); ++flow) flows_[flow].rate = flows_[flow].waiting = 0;
  flows_.front().waiting += 100'000;
  Run(700ms);
  Run(500ms);
  EXPECT_GT(DeliveredBy(0), 0.9 * 10 * kCongestionWindow / kMessage);
}

TEST_F(Throttling, PeerThatLeavesOurDataUnansweredIsOfferedMoreUntilItAnswers) {
  AddPeer(2000, 0.25);
  Run(2s);
  const auto offer = [&](uint64_t tsn) { return Offer({peers_.front(), flows_.front().id, 0, Tsn{tsn}}); };
  EXPECT_LT(offer(1), 2 * kKiB);
  for (int sack = 0; sack < 3; ++sack) offer(1);
  EXPECT_GT(offer(1), 8 * kKiB);
  EXPECT_LT(offer(2), 2 * kKiB);
}

TEST_F(Throttling, WindowsStayAtOnePacketWhileDelayedSacksAreEnough) {
  AddPeer(800, 0.5);
  Run(3s);
  for (int look = 0; look < 20; ++look) {
    Run(100ms);
    ASSERT_GE(std::ranges::min(flows_, {}, &Flow::window).window, Throttle::kOnePacket);
    ASSERT_LT(longest_wait_, 50ms);
  }
}

TEST_F(Throttling, WindowsGoUnderOnePacketAtOnceForALink) {
  is_for_link_ = true;
  AddPeer(800, 0.5);
  Run(1s);
  EXPECT_LT(std::ranges::min(flows_, {}, &Flow::window).window, Throttle::kOnePacket);
}

TEST_F(Throttling, SacksAreDelayedWhereOneChunkOfEachAssociationIsTooMuch) {
  AddPeer(5000, 0.1);
  Run(3s);
  Run(2s);
  EXPECT_GT(throttle_.sack_delay(), 10ms);
  EXPECT_LT(longest_wait_, 40ms);
  for (Flow& flow : flows_) flow.rate = flow.waiting = 0;
  Run(500ms);
  EXPECT_FALSE(throttle_.limits());
}

}  // namespace
}  // namespace hitless::sctp
