// Which machine gets the addresses and the role, where the peers' answers alone do not show whose port is at fault.

#include <gtest/gtest.h>

#include "probed_pair.h"

namespace hitless::node {
namespace {

using Probe = ProbedPair::Probe;

class AdoptingPair : public testing::Test {
 protected:
  AdoptingPair() {
    site_.pair.reaches_mate = [](Side, size_t) { return true; };
    site_.follows_announcements = true;
  }

  void AddPeerThatAnswers(const std::function<bool(const Probe&)>& answers) {
    site_.is_answered = answers;
    site_.AddPeer(Side::kA);
    site_.Run(3s);
    ASSERT_TRUE(site_.verdict().is_redundant()) << site_.verdict().WhyUnprotected();
  }
  // The standby no longer finds the primary on the segment, whichever of them it is.
  void CutOff(Side side, bool takes_one_address = false) {
    site_.pair.segment_is_silent = true;
    site_.pair.reaches_mate = [](Side, size_t) { return false; };
    site_.is_answered = [=, this](const Probe& probe) {
      return probe.from != side && HolderOf(probe.address) != side && (!takes_one_address || probe.address == Side::kA);
    };
  }
  Side HolderOf(Side address) const { return site_.pair.announced_by[Index(address)]; }
  bool DoesRoleMoveWithin(Duration limit) {
    return site_.Ever([&] { return site_.primary() == Side::kB; }, limit);
  }

  ProbedPair site_{0, /*adoption=*/true};
};

TEST_F(AdoptingPair, ThatIsIdleSoonMovesTheAddressOfAStandbyThatIsCutOff) {
  AddPeerThatAnswers([](const Probe&) { return true; });
  CutOff(Side::kB);
  EXPECT_TRUE(site_.Ever([&] { return HolderOf(Side::kB) == Side::kA; }, 250ms));
  EXPECT_FALSE(DoesRoleMoveWithin(3s));
}

TEST_F(AdoptingPair, ReturningMateGetsItsAddressOnlyOnceItHasTheAssociations) {
  site_.pair.snapshot_steps_per_turn = 1;
  AddPeerThatAnswers([](const Probe&) { return true; });
  for (int count = 0; count < 40; ++count) site_.AddAssociation(Side::kA);
  for (const Side side : {Side::kB, Side::kA}) {  // B then serves, with slow snapshots.
    site_.Run(2s);
    site_.pair.Kill(side);
    site_.Run(500ms);
    site_.pair.Start(side);
  }
  EXPECT_GT(site_.RunUntil([&] { return HolderOf(Side::kA) == Side::kA; }, 2s), 100ms);
  EXPECT_EQ(HolderOf(Side::kA), Side::kA);
  EXPECT_TRUE(site_.pair.node(Side::kA).copies().front()->whole);
}

TEST_F(AdoptingPair, UnderAHeavyLoadGivesAReturningMateASecondToWriteItsWalFirst) {
  if (!site_.pair.wal_always) GTEST_SKIP();
  AddPeerThatAnswers([](const Probe&) { return true; });
  flow::HostLoad load;
  site_.on_tick = [&] {
    load.packets_received += 2000;
    site_.pair.OnHostLoad(Side::kA, load);
  };
  const auto returns_after = [&](std::optional<Side> stalls) {
    site_.pair.PowerOff(Side::kB);
    site_.Run(500ms);
    site_.pair.disk_stalls = stalls;
    site_.pair.Start(Side::kB);
    return site_.RunUntil([&] { return HolderOf(Side::kB) == Side::kB; }, 3s);
  };
  EXPECT_LT(returns_after(std::nullopt), 300ms);
  const Duration with_stalled_disk = returns_after(Side::kB);
  EXPECT_GT(with_stalled_disk, 1s);
  EXPECT_LT(with_stalled_disk, 1300ms);
}

TEST_F(AdoptingPair, PrimaryThatIsCutOffGivesWayThoughThePeerTakesOnlyItsAddress) {
  AddPeerThatAnswers([](const Probe& probe) { return probe.address == Side::kA; });
  CutOff(Side::kA, /*takes_one_address=*/true);
  EXPECT_TRUE(DoesRoleMoveWithin(500ms));
}

TEST_F(AdoptingPair, PrimaryThatIsCutOffWithBothAddressesLetsTheStandbyShowThatItIsMended) {
  AddPeerThatAnswers([](const Probe&) { return true; });
  CutOff(Side::kB);
  site_.Run(2s);
  ASSERT_EQ(HolderOf(Side::kB), Side::kA);
  CutOff(Side::kA);
  EXPECT_TRUE(DoesRoleMoveWithin(1s));
}

// Its own probes all leave, and their answers go to the primary.
TEST_F(AdoptingPair, StandbyWhosePortLosesInboundPacketsIsReportedThoughNoPeerSendsItAny) {
  AddPeerThatAnswers([](const Probe& probe) { return probe.address == Side::kA; });
  site_.pair.reaches_mate = [count = 0](Side from, size_t) mutable { return from == Side::kB || ++count % 5 < 3; };
  site_.Run(3s);
  EXPECT_FALSE(site_.Ever([&] { return site_.verdict().is_redundant(); }, 5s));
}

TEST_F(AdoptingPair, StandbyWhosePortIsLossyHasItsAddressOnlyForBriefTrials) {
  AddPeerThatAnswers([](const Probe&) { return true; });
  site_.is_answered = [count = 0](const Probe& probe) mutable { return probe.from == Side::kA || ++count % 5 < 3; };
  site_.Run(2s);
  Duration lent{};
  site_.on_tick = [&] { lent += HolderOf(Side::kB) == Side::kB ? ProbedPair::kTick : 0s; };
  site_.Run(10s);
  EXPECT_GT(lent, 0s);
  EXPECT_LT(lent / 1ms, 1500);
}

}  // namespace
}  // namespace hitless::node
