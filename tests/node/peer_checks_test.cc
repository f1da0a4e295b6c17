// What the probes of two real nodes show of each machine's way to the peers.

#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"
#include "probed_pair.h"

namespace hitless::node {
namespace {

using pair::Check;
using Probe = ProbedPair::Probe;

class Probes : public testing::Test {
 protected:
  void Form(int peers, bool adoption = false) {
    site_ = std::make_unique<ProbedPair>(peers, adoption);
    ASSERT_TRUE(site_->verdict().is_redundant());
  }
  void Lose(unsigned percent_of_a, unsigned percent_of_b) {
    site_->is_answered = [=, this](const Probe& probe) {
      return dice_() % 100 >= (probe.from == Side::kA ? percent_of_a : percent_of_b);
    };
  }
  void CutOffFromFirstPeer(std::optional<Side> side) {
    site_->is_answered = [=](const Probe& probe) { return probe.peer != 0 || probe.from != side.value_or(probe.from); };
  }
  std::function<bool()> Fails(Side side, Check check) {
    return [=, this] { return site_->verdict().Fails(side, check); };
  }

  std::unique_ptr<ProbedPair> site_;
  std::mt19937 dice_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): every run is to be the same
  const std::function<bool()> is_protected_ = [this] { return site_->verdict().is_redundant(); };
  const std::function<bool()> is_unprotected_ = [this] { return !is_protected_(); };
};

TEST_F(Probes, PeerThatAnswersGetsOneRoundASecondAndTenForLoss) {
  Form(1);
  site_->full_size_probes = {};
  site_->Run(10s);
  for (const int probes : site_->full_size_probes) EXPECT_LE(probes, 10 * 11);
}

TEST_F(Probes, PeersThatWereMetTogetherAreProbedApart) {
  Form(40);
  for (int tenth = 0; tenth < 10; ++tenth) {
    site_->full_size_probes = {};
    site_->Run(100ms);
    EXPECT_LE(site_->full_size_probes[0], 12);
  }
}

TEST_F(Probes, PeerThatOnlyTheMateReachesIsMissedWithinTwoSecondsAndSteadily) {
  Form(20);
  site_->is_answered = [count = 0](const Probe& probe) mutable {
    return probe.peer != 0 || (probe.from == Side::kA && ++count % 5 != 0);
  };
  ASSERT_TRUE(site_->Ever(Fails(Side::kB, Check::kSomePeers), 2s));
  EXPECT_FALSE(site_->Ever(std::not_fn(Fails(Side::kB, Check::kSomePeers)), 30s));
  EXPECT_FALSE(site_->verdict().Fails(Side::kA, Check::kSomePeers));
  Lose(0, 0);
  EXPECT_TRUE(site_->Ever(std::not_fn(Fails(Side::kB, Check::kSomePeers)), 300ms));
}

TEST_F(Probes, PairStaysProtectedOnceAPortHasBeenMended) {
  for (const int peers : {1, 3, 30}) {
    Form(peers);
    for (int fault = 0; fault < 12; ++fault) {
      site_->is_answered = [&, fault](const Probe& probe) {
        const std::array is_lost = {true, probe.is_full_size, probe.peer % 2 == 0, dice_() % 2 == 0};
        return probe.from == Side::kA || !is_lost[fault % 4];
      };
      site_->Run(2500ms + fault * 70ms);
      ASSERT_TRUE(is_unprotected_());
      Lose(0, 0);
      ASSERT_TRUE(site_->Ever(is_protected_, 2s)) << site_->verdict().WhyUnprotected();
      ASSERT_FALSE(site_->Ever(is_unprotected_, 2s)) << fault << ": " << site_->verdict().WhyUnprotected();
    }
  }
}

TEST_F(Probes, PeersThatFailAndReturnCountAgainstNeitherWheneverEachNotices) {
  for (const int peers : {1, 60}) {
    Form(peers);
    for (Duration length = 100ms; length < 4s; length += 390ms) {
      for (const unsigned percent : {100U, 0U}) {
        Lose(percent, percent);
        ASSERT_FALSE(site_->Ever(is_unprotected_, length)) << site_->verdict().WhyUnprotected();
      }
    }
  }
}

TEST_F(Probes, VerdictOutlastsASilenceThatBothShareByTenSecondsAndNoMore) {
  Form(2);
  CutOffFromFirstPeer(Side::kB);
  site_->Run(2s);
  CutOffFromFirstPeer(std::nullopt);
  EXPECT_FALSE(site_->Ever(is_protected_, 10s));
  EXPECT_TRUE(site_->Ever(is_protected_, 500ms));
}

TEST_F(Probes, PeerThatMayStillShunTheMateIsMissedBeforeItsFirstRepeat) {
  Form(20);
  for (Duration later = 100ms; later < 5s; later += 680ms) {
    CutOffFromFirstPeer(Side::kB);
    site_->Run(5s);
    Lose(0, 0);
    site_->Run(300ms + later);
    CutOffFromFirstPeer(Side::kA);
    EXPECT_TRUE(site_->Ever(Fails(Side::kA, Check::kSomePeers), 800ms));
    Lose(0, 0);
    site_->Run(15s);
  }
  site_->full_size_probes = {};
  site_->Run(10s);
  EXPECT_LE(site_->full_size_probes[0], 10 * 30);
}

TEST_F(Probes, LossOfOnlyLargePacketsIsToldFromSilence) {
  Form(3);
  site_->is_answered = [](const Probe& probe) { return probe.from == Side::kA || !probe.is_full_size; };
  EXPECT_TRUE(site_->Ever(Fails(Side::kB, Check::kLoss), 2s));
}

TEST_F(Probes, CutOrShortOutageIsNotLoss) {
  for (const int peers : {1, 60}) {
    Form(peers);
    for (Duration length = 50ms; length < 2s; length *= 2) {
      for (const unsigned percent : {100U, 0U}) {
        Lose(0, percent);
        ASSERT_FALSE(site_->Ever(Fails(Side::kB, Check::kLoss), percent == 0 ? 4s : length)) << length / 1ms;
      }
    }
  }
}

TEST_F(Probes, PortThatLosesHalfIsReportedWithinTwoSecondsAndGivesUpTheRole) {
  Form(1);
  site_->is_answered = [count = 0](const Probe& probe) mutable {
    return probe.from == Side::kB || !probe.is_full_size || ++count <= 3 || count % 2 != 0;
  };
  EXPECT_TRUE(site_->Ever([&] { return site_->primary() == Side::kB; }, 2s));
  EXPECT_FALSE(site_->Ever(is_protected_, 10s));
  Lose(0, 0);
  EXPECT_TRUE(site_->Ever(is_protected_, 2s));
}

// It loses a fifth each way, and so 36% of the probes. A peer with RFC 9260's timers repeats itself after a second.
class LossyPort : public Probes {
 protected:
  bool IsBlamedBeforeThePeersTimeout() {
    Lose(0, 36);
    site_->Retransmit();
    const bool is_blamed = site_->Ever(Fails(Side::kB, Check::kLoss), 1s);
    Lose(0, 0);
    site_->Run(5s);
    return is_blamed;
  }
};

TEST_F(LossyPort, IsSeldomBlamedLate) {
  Form(1);
  int late = 0;
  for (int fault = 0; fault < 200; ++fault) late += IsBlamedBeforeThePeersTimeout() ? 0 : 1;
  EXPECT_LE(late, 10);
}

// At the rated load such a port loses 12,000 messages a second. Here a twelfth of those show, after a fifth of a
// second.
TEST_F(LossyPort, UnderLoadIsBlamedInTimeThoughTheFirstProbesAreLucky) {
  Form(1);
  site_->is_answered = [count = 0](const Probe& probe) mutable {
    if (probe.from == Side::kA || !probe.is_full_size) return true;
    return ++count <= 24 ? count != 8 : count % 5 >= 2;
  };
  site_->Retransmit();
  site_->Run(200ms);
  site_->on_tick = [this] {
    for (Duration passed{}; passed < site_->pair.tick; passed += 2ms) site_->Retransmit();
  };
  EXPECT_TRUE(site_->Ever(Fails(Side::kB, Check::kLoss), 800ms));
}

// journal/bug-trials-of-a-bad-port.md
// Fails with: is blamed late
TEST_F(LossyPort, KnownBugIsNeverConvictedLate) {
  Form(1);
  for (int fault = 0; fault < 1000; ++fault) {
    ASSERT_TRUE(IsBlamedBeforeThePeersTimeout()) << "fault " << fault << " is blamed late";
  }
}

// It loses its address before enough rounds have counted against it with that peer.
TEST(MachineThatWasCutOff, IsNotClearedByAnotherPeerWhileTheOneThatItMissesIsBetweenAssociations) {
  ProbedPair site(2, /*adoption=*/true);
  site.on_tick = [&] { site.SendHeartbeat(); };
  site.is_answered = [](const Probe& probe) { return probe.peer == 0 && probe.from == Side::kB; };
  ASSERT_TRUE(site.Ever([&] { return site.pair.announced_by[Index(Side::kA)] == Side::kB; }, 1s));
  site.is_answered = [](const Probe& probe) { return probe.peer == 1 || probe.from == Side::kB; };
  ASSERT_TRUE(site.Ever([&] { return site.pair.announced_by[Index(Side::kA)] == Side::kA; }, 5s));
  site.AbortFirstPeer();
  EXPECT_FALSE(site.Ever([&] { return site.verdict().is_redundant(); }, 1s));
}

TEST_F(Probes, LightLossIsReportedSteadilyAndMovesNoRole) {
  Form(1);
  Lose(12, 0);
  site_->Run(15s);
  EXPECT_FALSE(site_->Ever(std::not_fn(Fails(Side::kA, Check::kLightLoss)), 30s));
  EXPECT_EQ(site_->primary(), Side::kA);
  Lose(0, 0);
  EXPECT_TRUE(site_->Ever(is_protected_, 4s));
}

TEST_F(Probes, LightLossIsClearedWithinTwoSeconds) {
  Form(1);
  Lose(12, 0);
  site_->Run(45s);
  ASSERT_TRUE(Fails(Side::kA, Check::kLightLoss)());
  Lose(0, 0);
  EXPECT_TRUE(site_->Ever(is_protected_, 2s));
}

TEST_F(Probes, LossOfOneProbeInThirtyIsReported) {
  Form(1);
  site_->is_answered = [count = 0](const Probe& probe) mutable {
    return probe.from == Side::kA || !probe.is_full_size || ++count % 30 != 0;
  };
  EXPECT_TRUE(site_->Ever(Fails(Side::kB, Check::kLightLoss), 2min));
}

TEST_F(Probes, LossOfOneProbeInTwoHundredIsMeasuredAndReported) {
  Form(1);
  site_->is_answered = [count = 0](const Probe& probe) mutable {
    return probe.from == Side::kA || !probe.is_full_size || ++count % 200 != 0;
  };
  for (int minutes = 0; minutes < 10 && is_protected_(); ++minutes) site_->Run(1min);
  EXPECT_TRUE(site_->verdict().Fails(Side::kB, Check::kLightLoss));
  for (const Side node : kSides) {
    const Status status = site_->pair.node(node).status();
    EXPECT_EQ(status.probe_loss[0], 0);
    EXPECT_NEAR(status.probe_loss[1], 0.005, 0.001);
  }
}

TEST_F(Probes, RandomLossThatBothShareIsBlamedOnNeither) {
  Form(1);
  for (const unsigned percent : {4U, 15U, 30U}) {
    Lose(percent, percent);
    ASSERT_FALSE(site_->Ever(is_unprotected_, 2min)) << percent << ": " << site_->verdict().WhyUnprotected();
  }
}

TEST_F(Probes, LossOfOneMachineIsFoundAfterLossThatBothShared) {
  Form(1);
  Lose(50, 50);
  site_->Run(3s);
  Lose(0, 50);
  EXPECT_TRUE(site_->Ever(Fails(Side::kB, Check::kLoss), 5s));
}

// The standby cannot probe while the primary keeps its address, so it must be lent that first.
TEST_F(Probes, LossOfThePrimaryIsFoundThoughTheStandbyIsHeldDown) {
  Form(2, /*adoption=*/true);
  CutOffFromFirstPeer(Side::kB);
  site_->Run(14s);
  site_->is_answered = [&](const Probe& probe) { return probe.from == Side::kA ? dice_() % 2 == 0 : probe.peer != 0; };
  EXPECT_TRUE(site_->Ever([&] { return site_->primary() == Side::kB; }, 5s));
}

// A peer that asks for the address while both machines have it may believe the primary.
TEST_F(Probes, AnswersThatGoToThePrimaryAsItLetsGoOfTheAddressAreNoLoss) {
  Form(30, /*adoption=*/true);
  site_->is_answered = [&](const Probe& probe) {
    return probe.from == Side::kA || !site_->pair.node(Side::kA).status().holds_addresses[1] || dice_() % 2 == 0;
  };
  site_->pair.Kill(Side::kB);
  site_->pair.RunFor(1s);
  site_->pair.Start(Side::kB);
  site_->Run(3s);
  EXPECT_TRUE(is_protected_());
  EXPECT_EQ(site_->pair.node(Side::kA).status().probe_loss[1], 0);
}

// Its probes of that peer are lost too, and must not end its trial.
TEST_F(Probes, HeldDownStandbyWhosePortIsMendedIsClearedThoughAPeerIsDead) {
  Form(4, /*adoption=*/true);
  site_->is_answered = [&](const Probe& probe) {
    return probe.peer > 1 && (probe.from == Side::kA || dice_() % 2 == 0);
  };
  ASSERT_TRUE(site_->Ever(Fails(Side::kB, Check::kLoss), 5s));
  site_->is_answered = [](const Probe& probe) { return probe.peer > 1; };
  EXPECT_TRUE(site_->Ever(is_protected_, 5s));
}

// Each machine may send 70 packets a second, in bursts of 10. Only the primary has traffic, which takes 30 of them.
class RateLimit : public Probes {
 protected:
  bool IsEverUnprotected(const std::function<bool()>& is_lost_anyway) {
    Form(1);
    full_at_ = {};
    site_->is_answered = [&](const Probe& probe) { return Passes(probe.from) && !is_lost_anyway(); };
    site_->on_tick = [&] {
      if (dice_() % 250 < 30) Passes(Side::kA);
      if (site_->now % 1s == 0s) site_->Retransmit();
    };
    return site_->Ever(is_unprotected_, 2min);
  }

  bool Passes(Side side) {
    if (side == unlimited_) return true;
    constexpr Duration kEach = Duration(1s) / 70;
    Duration& full_at = full_at_[Index(side)];
    if (full_at > site_->now + 9 * kEach) return false;
    full_at = std::max(full_at, site_->now) + kEach;
    return true;
  }

  std::optional<Side> unlimited_;
  std::array<Duration, 2> full_at_{};
};

TEST_F(RateLimit, ProbesAloneBlameNoMachine) {
  EXPECT_FALSE(IsEverUnprotected([] { return false; }));
}

TEST_F(RateLimit, ProbesBlameNoMachineAfterAChanceLoss) {
  const auto one_in_200 = [count = 0]() mutable { return ++count % 200 == 0; };
  EXPECT_FALSE(IsEverUnprotected(one_in_200));
  unlimited_ = Side::kB;
  EXPECT_FALSE(IsEverUnprotected(one_in_200));
}

TEST_F(RateLimit, KeepsNoMachineBlamedWhoseLightLossIsOver) {
  Form(1);
  site_->is_answered = [count = 0](const Probe& probe) mutable {
    return probe.from == Side::kA || !probe.is_full_size || ++count % 25 != 0;
  };
  ASSERT_TRUE(site_->Ever(Fails(Side::kB, Check::kLightLoss), 2min));
  site_->is_answered = [&](const Probe& probe) { return Passes(probe.from); };
  EXPECT_TRUE(site_->Ever(is_protected_, 15s));
  EXPECT_FALSE(site_->Ever(is_unprotected_, 15s));
}

// Its answers wait half a second to be read.
TEST_F(Probes, NodeThatIsLateBlamesNobodyAndIsNotBlamed) {
  for (const Side late : kSides) {
    Form(3);
    site_->round_trip[Index(late)] = 500ms;
    site_->pair.OnHostLoad(late, {.packets_wait = 500ms});
    EXPECT_FALSE(site_->Ever(is_unprotected_, 10s)) << site_->verdict().WhyUnprotected();
    EXPECT_EQ(site_->primary(), Side::kA);
  }
}

TEST_F(Probes, NodeThatIsTooLateToReadAnyAnswerIsUntestedAndKeepsItsRole) {
  Form(3);
  site_->pair.OnHostLoad(Side::kA, {.packets_wait = 500ms});
  Lose(100, 0);
  site_->Run(3s);
  EXPECT_EQ(site_->verdict().of(Side::kA)[Check::kSomePeers].result(), pair::Result::kUntested);
  EXPECT_EQ(site_->primary(), Side::kA);
  site_->pair.OnHostLoad(Side::kA, {});
  Lose(0, 0);
  EXPECT_TRUE(site_->Ever(is_protected_, 200ms));
}

TEST_F(Probes, StandbySaysWhatItsPrimarySays) {
  Form(3);
  CutOffFromFirstPeer(Side::kA);
  site_->Run(3s);
  const Status standbys = site_->pair.node(Side::kB).status();
  EXPECT_TRUE(standbys.verdict.Fails(Side::kA, Check::kSomePeers));
  EXPECT_EQ(standbys.why_unprotected, site_->verdict().WhyUnprotected());
}

// A firewall on the standby. The peers answer its address as soon as the primary has that, so they have no wall.
TEST_F(Probes, StandbyThatNoPeerHasEverAnsweredIsBlamedAndDoesNotKeepTheRole) {
  for (const int peers : {1, 3}) {
    site_ = std::make_unique<ProbedPair>(peers, /*adoption=*/true, /*never_answered=*/Side::kB);
    site_->Run(1s);
    EXPECT_FALSE(site_->Ever(is_protected_, 15s));
    EXPECT_FALSE(site_->verdict().AllowsSwitchover());
    ASSERT_EQ(site_->pair.Switchover(Side::kA), std::nullopt);
    site_->Run(100ms);
    EXPECT_FALSE(site_->Ever(is_protected_, 5s));
    EXPECT_EQ(site_->primary(), Side::kA);
    Lose(0, 0);
    site_->pair.Recheck(Side::kA);
    EXPECT_TRUE(site_->Ever(is_protected_, 2s));
  }
}

// It cannot be told from a peer to which each primary in turn has lost its way.
TEST_F(Probes, PeerThatIgnoresWhicheverIsPrimaryMovesTheRoleOnlyOnceEachWay) {
  Form(3, /*adoption=*/true);
  site_->is_answered = [&](const Probe& probe) { return probe.peer != 0 || probe.from != site_->primary(); };
  site_->Run(60s);
  EXPECT_EQ(site_->pair.arbiter().record->epoch.value, 3U);
}

}  // namespace
}  // namespace hitless::node
