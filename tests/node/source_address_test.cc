// From which of the pair's addresses a peer gets its DATA, and associations that have only one.

#include <gtest/gtest.h>

#include <set>

#include "probed_pair.h"

namespace hitless::node {
namespace {

const IpAddress kAddressOfA = *IpAddress::Parse("10.0.0.1"), kAddressOfB = *IpAddress::Parse("10.0.0.2");

// The peer has dialled A, and acknowledges no DATA.
class SourceOfData : public testing::Test {
 protected:
  void Form(bool adoption) {
    site_ = std::make_unique<ProbedPair>(1, adoption);
    site_->pair.on_packet = [this, answer = site_->pair.on_packet](Side from, const sim::Packet& packet) {
      if (packet.Has(sim::ChunkType::kData)) sources_.push_back(site_->pair.last_source);
      if (packet.Has(sim::ChunkType::kData)) senders_.push_back(from);
      answer(from, packet);
    };
  }
  void Send() {
    site_->Retransmit();
    site_->pair.Attach(site_->primary());
    AwaitData(1);
  }
  void AwaitData(size_t packets) {
    ASSERT_TRUE(site_->Ever([&] { return sources_.size() >= packets; }, 5s));
  }

  std::unique_ptr<ProbedPair> site_;
  std::vector<IpAddress> sources_;
  std::vector<Side> senders_;
};

TEST_F(SourceOfData, StaysThroughASwitchoverWhereAddressesMove) {
  for (const bool adoption : {true, false}) {
    for (const Duration later : {40ms, 2000ms}) {
      sources_.clear();
      Form(adoption);
      ASSERT_EQ(site_->pair.Switchover(Side::kA), std::nullopt);
      ASSERT_TRUE(site_->Ever([&] { return site_->pair.node(Side::kB).role() == Role::kPrimary; }, 1s));
      site_->Run(later);
      Send();
      EXPECT_EQ(sources_.at(0), adoption ? kAddressOfA : kAddressOfB);
    }
  }
}

TEST_F(SourceOfData, StaysUnderAHeavyLoadThoughNothingCrossesTheLink) {
  Form(/*adoption=*/true);
  site_->pair.forks = true;
  site_->pair.Kill(Side::kB);
  site_->pair.Start(Side::kB);
  site_->Run(3s);
  ASSERT_EQ(site_->pair.Switchover(Side::kA), std::nullopt);
  ASSERT_TRUE(site_->Ever([&] { return site_->pair.node(Side::kB).role() == Role::kPrimary; }, 1s));
  site_->Run(2s);
  Send();
  EXPECT_EQ(sources_.at(0), kAddressOfA);
  EXPECT_EQ(senders_.at(0), Side::kB);
}

// No check fails by such an association, since its peer may only be behind a wall.
TEST_F(SourceOfData, UnderAHeavyLoadIsTheMateIfThePrimaryHasNeverBeenAnswered) {
  Form(/*adoption=*/true);
  site_->pair.forks = true;
  site_->pair.Kill(Side::kB);
  site_->pair.Start(Side::kB);
  site_->Run(3s);
  ASSERT_EQ(site_->pair.Switchover(Side::kA), std::nullopt);
  site_->Run(2s);
  site_->is_answered = [](const ProbedPair::Probe& probe) { return probe.from == Side::kA; };
  site_->AbortFirstPeer();
  site_->Run(20ms);
  site_->RestartPeer(Side::kA);
  site_->Run(100ms);
  Send();
  ASSERT_TRUE(site_->verdict().ReachesAllPeers(Side::kB));
  EXPECT_EQ(sources_.at(0), kAddressOfA);
  EXPECT_EQ(senders_.at(0), Side::kA);
}

TEST_F(SourceOfData, StaysThroughATakeover) {
  Form(/*adoption=*/true);
  site_->pair.Kill(Side::kA);
  site_->Run(200ms);
  site_->pair.peer = *IpAddress::Parse("10.0.1.1");
  site_->pair.Attach(Side::kB);
  AwaitData(1);
  EXPECT_EQ(sources_.at(0), kAddressOfA);
}

TEST_F(SourceOfData, OutlastsOneTimeoutButNotTwo) {
  Form(/*adoption=*/true);
  site_->is_answered = [](const ProbedPair::Probe&) { return false; };
  Send();
  const auto has_moved = [&] { return sources_.back() == kAddressOfB; };
  EXPECT_FALSE(site_->Ever(has_moved, 600ms));
  EXPECT_GT(sources_.size(), 1);
  EXPECT_TRUE(site_->Ever(has_moved, 1s));
}

// The listener has only A's address.
class FloatingAddress : public testing::TestWithParam<Side> {
 protected:
  FloatingAddress() {
    site_.pair.reaches_mate = [](Side, size_t) { return true; };
    site_.follows_announcements = true;
    if (GetParam() != site_.primary()) site_.pair.Switchover(site_.primary());
    site_.Run(1s);
  }

  ProbedPair site_{0, /*adoption=*/true, std::nullopt,
                   [](sctp::Config& config) { config.listeners.front().local_addresses = {kAddressOfA}; }};
  const std::function<bool()> is_protected_ = [this] { return site_.verdict().Word() == "protected"; };
};
INSTANTIATE_TEST_SUITE_P(WithEitherPrimary, FloatingAddress, testing::ValuesIn(kSides));

TEST_P(FloatingAddress, IsProtectedOnlyOnceAMoveHasBeenTried) {
  ASSERT_EQ(site_.primary(), GetParam());
  bool has_moved = false;
  site_.on_tick = [&] { has_moved |= site_.pair.announced_by[Index(Side::kA)] == Side::kB; };
  site_.is_answered = [](const ProbedPair::Probe& probe) {
    EXPECT_EQ(probe.address, Side::kA);
    return true;
  };
  site_.AddPeer(Side::kA);
  ASSERT_TRUE(site_.Ever(std::not_fn(is_protected_), 100ms));
  ASSERT_TRUE(site_.Ever(is_protected_, 2s)) << site_.verdict().WhyUnprotected();
  EXPECT_TRUE(has_moved);
  EXPECT_FALSE(site_.Ever(std::not_fn(is_protected_), 5s));
}

TEST_P(FloatingAddress, IsNeverProtectedIfTheNetworkIgnoresTheMove) {
  site_.all_routes_lead_to = Side::kA;
  site_.AddPeer(Side::kA);
  site_.Run(1s);
  EXPECT_FALSE(site_.Ever(is_protected_, 8s));
  EXPECT_EQ(site_.verdict().Word(), "unprotected");
}

}  // namespace
}  // namespace hitless::node
