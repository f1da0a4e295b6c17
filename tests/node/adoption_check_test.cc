// Each machine must show that it could use its mate's address wherever it uses its own.

#include <gmock/gmock.h>

#include <random>

#include "probed_pair.h"

namespace hitless::node {
namespace {

using pair::Check;
using pair::Result;
using Probe = ProbedPair::Probe;

// The parameter is the machine at fault.
class MatesAddress : public testing::TestWithParam<Side> {
 protected:
  explicit MatesAddress(const std::function<void(sctp::Config&)>& configure = nullptr)
      : site_(0, /*adoption=*/true, std::nullopt, configure) {
    site_.pair.reaches_mate = [](Side, size_t) { return true; };
    site_.follows_announcements = true;
    site_.on_tick = [this] {
      for (const Side side : kSides) {
        const bool is_lent = site_.pair.announced_by[Index(Other(side))] == side;
        trials_[Index(side)] += is_lent && !std::exchange(was_lent_[Index(side)], is_lent) ? 1 : 0;
        was_lent_[Index(side)] = is_lent;
      }
    };
  }

  void AddPeers(int count) {
    for (; count > 0; --count) site_.AddPeerThatProbesBoth();
  }
  // As by a routing rule for its own address.
  void BreakWayOut(int peer) {
    site_.is_answered = [=](const Probe& probe) {
      return probe.peer != peer || probe.from != GetParam() || probe.address == GetParam();
    };
  }
  // As by a firewall that admits only its own address. Answers that the mate passes on still reach it.
  void BreakWayIn() {
    site_.is_answered = [this](const Probe& probe) {
      return probe.address == GetParam() || site_.pair.announced_by[Index(probe.address)] != GetParam();
    };
  }
  void Mend() {
    site_.is_answered = [](const Probe&) { return true; };
  }
  bool Says(std::string_view word, Duration within) {
    return site_.Ever([&] { return site_.verdict().Word() == word; }, within);
  }
  void ExpectFailure() {
    EXPECT_EQ(site_.verdict().FlawNames(),
              std::vector{health::Verdict::NameOf(Check::kAdoption, GetParam() == Side::kA)});
    EXPECT_FALSE(site_.verdict().AllowsStopping(Other(GetParam())));
    EXPECT_TRUE(site_.verdict().AllowsStopping(GetParam()));
  }

  ProbedPair site_;
  std::array<int, 2> trials_{};  // by the Side that has made them
  std::array<bool, 2> was_lent_{};
};
INSTANTIATE_TEST_SUITE_P(, MatesAddress, testing::ValuesIn(kSides));

// Their own timers would take them to the survivor's address.
class MatesAddressWithQuickPeers : public MatesAddress {
 protected:
  MatesAddressWithQuickPeers()
      : MatesAddress([](sctp::Config& config) { config.listeners.front().group.peer_failover = 1s; }) {}
};
INSTANTIATE_TEST_SUITE_P(, MatesAddressWithQuickPeers, testing::ValuesIn(kSides));

TEST_P(MatesAddressWithQuickPeers, IsTriedOnceOnASoundPairThoughMorePeersCome) {
  for (int peer = 0; peer < 5; ++peer) {
    AddPeers(1);
    EXPECT_FALSE(site_.Ever([&] { return !site_.verdict().is_redundant(); }, 3s)) << site_.verdict().WhyUnprotected();
    EXPECT_EQ(site_.verdict().Word(), "protected");
  }
  EXPECT_EQ(site_.verdict().of(GetParam())[Check::kAdoption].result(), Result::kPassed);
  EXPECT_THAT(trials_, testing::Each(1));
}

TEST_P(MatesAddress, WayOutToOnePeerOfManyIsTested) {
  BreakWayOut(7);
  AddPeers(100);
  site_.Run(3s);
  ExpectFailure();
}

TEST_P(MatesAddress, WayInIsTestedAndThePairIsNeverCalledProtectedBefore) {
  BreakWayIn();
  AddPeers(1);
  site_.Run(200ms);
  EXPECT_FALSE(Says("protected", 10s));
  ExpectFailure();
}

TEST_P(MatesAddress, WayOutToAPeerThatComesAfterTheTrialIsTestedToo) {
  BreakWayOut(1);
  AddPeers(1);
  site_.Run(5s);
  ASSERT_EQ(site_.verdict().Word(), "protected");
  AddPeers(1);
  site_.Run(2s);
  ExpectFailure();
}

TEST_P(MatesAddress, WayInFromAPeerThatComesAfterTheTrialIsTestedBeforeThePairIsCalledProtected) {
  site_.is_answered = [this](const Probe& probe) {
    return probe.peer == 0 || probe.address == GetParam() ||
           site_.pair.announced_by[Index(probe.address)] != GetParam();
  };
  AddPeers(1);
  site_.Run(5s);
  ASSERT_EQ(site_.verdict().Word(), "protected");
  AddPeers(1);
  site_.Run(300ms);
  EXPECT_FALSE(Says("protected", 5s));
  ExpectFailure();
}

TEST_P(MatesAddress, IsTriedAgainForAPeerThatHasFailedAndWasAwayForTheNextTrial) {
  AddPeers(2);
  site_.Run(5s);
  site_.is_answered = [this](const Probe& probe) {
    return probe.peer != 0 || probe.address == GetParam() ||
           site_.pair.announced_by[Index(probe.address)] != GetParam();
  };
  site_.pair.AskForTrials(GetParam());
  site_.Run(2s);
  ExpectFailure();
  const auto behind_the_rule = site_.is_answered;
  site_.is_answered = [](const Probe& probe) { return probe.peer != 0; };
  ASSERT_TRUE(Says("protected", 10s));
  site_.is_answered = behind_the_rule;
  site_.Run(1500ms);
  EXPECT_FALSE(Says("protected", 5s));
}

TEST_P(MatesAddress, IsTriedOnceForACrowdOfNewPeers) {
  for (int peer = 0; peer < 12; ++peer) {
    AddPeers(1);
    site_.Run(40ms);
  }
  EXPECT_TRUE(Says("protected", 2s));
  site_.Run(5s);
  EXPECT_THAT(trials_, testing::Each(1));
}

TEST_P(MatesAddress, IsTriedForNewPeersOnlyAsOftenAsAFabricAllows) {
  site_.pair.tick = 8ms;
  for (int peer = 0; peer < 5; ++peer) {
    AddPeers(1);
    EXPECT_FALSE(site_.Ever([&] { return !site_.verdict().is_redundant(); }, 2s)) << site_.verdict().WhyUnprotected();
    EXPECT_EQ(site_.verdict().Word(), peer < 3 ? "protected" : "partly-protected");
  }
  site_.Run(150s);
  EXPECT_THAT(trials_, testing::Each(3));
  site_.Run(15s);
  EXPECT_THAT(trials_, testing::Each(4));
  EXPECT_EQ(site_.verdict().Word(), "protected");
}

TEST_P(MatesAddress, OperatorsRequestShowsANewFaultAndItsRepairAtOnce) {
  AddPeers(2);
  site_.Run(5s);
  BreakWayIn();
  site_.pair.AskForTrials(GetParam());
  site_.Run(20ms);
  EXPECT_FALSE(site_.Ever([&] { return site_.verdict().is_redundant(); }, 2s));
  ExpectFailure();
  Mend();
  site_.pair.AskForTrials(GetParam());
  EXPECT_TRUE(Says("protected", 1s));
}

TEST_P(MatesAddress, OperatorsRequestStaysOpenWhenItsTrialIsBrokenOff) {
  AddPeers(1);
  site_.Run(3s);
  BreakWayIn();
  site_.pair.AskForTrials(GetParam());
  ASSERT_TRUE(site_.Ever([&] { return site_.pair.announced_by[Index(Other(GetParam()))] == GetParam(); }, 1s));
  site_.pair.PauseBoth(60ms);  // The loan of the address lapses.
  site_.Run(50ms);
  EXPECT_FALSE(site_.Ever([&] { return site_.verdict().AllowsStopping(Other(GetParam())); }, 2s));
  ExpectFailure();
}

TEST_P(MatesAddress, TrialsThatFailGrowRarerButFindTheRepair) {
  BreakWayIn();
  AddPeers(1);
  site_.Run(30s);
  EXPECT_EQ(trials_[Index(GetParam())], 4);
  Mend();
  EXPECT_TRUE(Says("protected", 30s));
}

TEST_P(MatesAddress, PeerThatGoesDuringATrialCountsAgainstNothing) {
  AddPeers(3);
  site_.Run(5s);
  site_.pair.AskForTrials(GetParam());
  site_.is_answered = [](const Probe& probe) { return probe.peer != 1; };
  EXPECT_FALSE(Says("unprotected", 3s));
  EXPECT_EQ(site_.verdict().Word(), "protected");
  EXPECT_EQ(trials_[Index(GetParam())], 2);
}

// The peers' host is overloaded, and drops most of each burst of probes.
TEST_P(MatesAddress, HeavyLossOfBothAddressesIsNoFailure) {
  AddPeers(60);
  site_.Run(5s);
  std::minstd_rand random(60);
  site_.is_answered = [&](const Probe& probe) {
    return probe.is_full_size || probe.from != GetParam() || random() % 10 == 0;
  };
  for (int trial = 0; trial < 5; ++trial) {
    site_.pair.AskForTrials(GetParam());
    EXPECT_FALSE(site_.Ever([&] { return site_.verdict().Fails(GetParam(), Check::kAdoption); }, 2s));
  }
  EXPECT_GE(trials_[Index(GetParam())], 6);
}

TEST(MatesAddressUnasked, NewFaultShowsWithinTheStatedAge) {
  ProbedPair site(1, /*adoption=*/true);
  site.pair.tick = 8ms;
  const pair::Finding finding = site.verdict().of(Side::kB)[Check::kAdoption];
  ASSERT_EQ(finding.result(), Result::kPassed);
  site.is_answered = [](const Probe& probe) { return probe.from == Side::kA || probe.address == Side::kB; };
  for (Duration passed{}; passed < finding.lasts() && !site.verdict().is_unprotected(); passed += 1s) site.Run(1s);
  EXPECT_TRUE(site.verdict().Fails(Side::kB, Check::kAdoption));
}

}  // namespace
}  // namespace hitless::node
