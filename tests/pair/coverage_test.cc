#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "pair/fitness.h"
#include "pair/loss_trial.h"
#include "pair/route_health.h"

namespace hitless::pair {
namespace {

const IpAddress kPeerAddress = *IpAddress::Parse("192.0.2.9");

// Two nodes that probe one address, as node::RouteMonitor does.
class Covering : public testing::Test {
 protected:
  struct Tester {
    explicit Tester(const Watch& watch) : trial(watch) {}

    std::function<bool(bool full_size)> is_answered = [](bool) { return true; };
    RouteHealth health;
    Comparison comparison{Comparison::Subject::kAddress, kPeerAddress};
    LossTrial trial;
    AwakeTime probed_at = kLongAgoAwake;
    Coverage coverage;
    int rounds = 0;
    int probes = 0;
    int changes_of_verdict = 0;
  };

  void Run(Duration duration) {
    for (const Instant end = watch_.now() + duration; watch_.now() < end; watch_.Advance(watch_.now() + 4ms)) {
      Step(ours_, mates_.coverage);
      if (mate_probes_) Step(mates_, ours_.coverage);
    }
  }

  Watch watch_{Instant{} + 1h, 4ms};
  Tester ours_{watch_};
  Tester mates_{watch_};
  bool mate_probes_ = true;

 private:
  void Step(Tester& tester, const Coverage& mate) {
    const Health health = tester.health.At(watch_);
    if (tester.comparison.IsDue(health, mate, watch_.AwakeSince(tester.probed_at))) {
      tester.probed_at = watch_.awake();
      ++tester.rounds;
      tester.comparison.OnRound(health, mate);
      Probe(tester, /*full_size=*/true);
      if (health != Health::kSound) Probe(tester, /*full_size=*/false);
    }
    if (tester.trial.Step(mate)) {
      tester.trial.OnSent({{}, kPeerAddress}, tester.health.timeout());
      Probe(tester, /*full_size=*/true);
    }
    Coverage coverage{.half_works = tester.trial.lossy(), .testing = true};
    tester.trial.FillIn(coverage);
    tester.comparison.FillIn(tester.health.At(watch_), coverage);
    coverage.misses_peers = tester.comparison.worse();
    tester.changes_of_verdict += coverage.misses_peers != tester.coverage.misses_peers;
    tester.coverage = coverage;
  }

  void Probe(Tester& tester, bool full_size) {
    ++tester.probes;
    tester.health.OnSent(watch_, 0s, full_size);
    if (!tester.is_answered(full_size)) return;
    tester.health.OnAnswer(watch_, watch_.now(), full_size);
    tester.comparison.OnAnswer(tester.health.At(watch_));
    tester.trial.OnAnswer({{}, kPeerAddress}, watch_.now(), full_size);
  }
};

auto LosesOneIn(int period) {
  return [period, count = 0](bool) mutable { return ++count % period != 0; };
}

TEST_F(Covering, PeerThatAnswersGetsOneRoundASecondAndTenProbesForLoss) {
  Run(500ms);
  ours_.rounds = ours_.probes = 0;
  Run(10s);
  EXPECT_EQ(ours_.rounds, 10);
  EXPECT_LE(ours_.probes, 10 * 11);
}

TEST(MomentInSecond, SpreadsPeersThatWereProbedTogetherAndAddsNoProbes) {
  for (const Duration offset : {200ms, 500ms, 800ms}) {
    const MomentInSecond moment(offset.count());
    std::vector<Duration> probes;
    for (AwakeTime probed_at(10s), now = probed_at; now < AwakeTime(13s); now += 10ms) {
      if (moment.HasPassed(probed_at, now)) probes.push_back((probed_at = now) - AwakeTime(10s));
    }
    EXPECT_EQ(probes, (std::vector<Duration>{1s - offset, 2s - offset, 3s - offset}));
  }
}

TEST_F(Covering, PeerThatOnlyTheMateReachesIsMissedWithinTwoSecondsAndSteadily) {
  Run(10ms);
  ours_.is_answered = [](bool) { return false; };
  mates_.is_answered = LosesOneIn(5);
  Run(2s);
  EXPECT_TRUE(ours_.coverage.misses_peers);
  Run(60s);
  EXPECT_EQ(ours_.changes_of_verdict, 1);
  EXPECT_EQ(mates_.changes_of_verdict, 0);
  ours_.is_answered = [](bool) { return true; };
  Run(600ms);
  EXPECT_FALSE(ours_.coverage.misses_peers);
}

TEST_F(Covering, PortThatLosesAFifthIsReported) {
  ours_.is_answered = LosesOneIn(5);
  bool reported = false;
  for (int second = 0; second < 60; ++second) {
    ours_.trial.Suspect();
    Run(1s);
    reported |= ours_.coverage.has_fault();
  }
  EXPECT_TRUE(reported);
}

// Its routine probe of an idle peer gets through three times in a row, as one time in eight it does.
TEST_F(Covering, PortThatLosesHalfIsReportedWithinTwoSeconds) {
  ours_.is_answered = [count = 0](bool) mutable { return ++count <= 3 || count % 2 != 0; };
  Run(2s);
  EXPECT_TRUE(ours_.coverage.has_fault());
}

TEST(Comparison, PeersThatAreDownHideNoOtherThatOnlyTheMateReaches) {
  const auto peer = [](int number) { return *IpAddress::Parse("10.0." + std::to_string(number) + ".7"); };
  Coverage mate{.testing = true};
  for (int down = 0; down < 40; ++down)
    Comparison(Comparison::Subject::kPeer, peer(down)).FillIn(Health::kSilent, mate);
  int hidden = 0;
  for (int missed = 40; missed < 250; ++missed) {
    Comparison comparison(Comparison::Subject::kPeer, peer(missed));
    for (int round = 0; round < 20; ++round) comparison.OnRound(Health::kSilent, mate);
    hidden += !comparison.worse();
  }
  EXPECT_EQ(hidden, 0);
}

TEST(Comparison, MorePeersAreDownThanAHeartbeatCanList) {
  const auto peer = [](int number) { return *IpAddress::Parse("10.1." + std::to_string(number) + ".7"); };
  std::vector<Comparison> comparisons;
  for (int number = 0; number < 250; ++number) comparisons.emplace_back(Comparison::Subject::kPeer, peer(number));
  std::mt19937 dice;
  for (int round = 0; round < 100; ++round) {
    Coverage mate{.testing = true, .listed = HealthList(dice())};
    for (int down = 0; down < 200; ++down) comparisons[down].FillIn(Health::kSilent, mate);
    for (Comparison& comparison : comparisons) comparison.OnRound(Health::kSilent, mate);
  }
  for (int number = 0; number < 250; ++number) EXPECT_EQ(comparisons[number].worse(), number >= 200) << number;
}

TEST(RouteHealth, FailureBySizeOutlastsAPauseInTheProbing) {
  Watch watch(Instant{1000s}, 10s);
  RouteHealth health;
  const auto ask = [&](Duration after, bool full_size_is_answered) {
    watch.Advance(watch.now() + after);
    health.OnSent(watch, 0s, /*full_size=*/true);
    health.OnAnswer(watch, watch.now(), full_size_is_answered);
  };
  ask(0s, false);
  ask(100ms, false);
  EXPECT_FALSE(health.has_failed_by_size()) << "the peer may just have returned";
  ask(100ms, false);
  ask(100ms, false);
  ask(4s, false);
  EXPECT_TRUE(health.has_failed_by_size());
  ask(100ms, true);
  EXPECT_FALSE(health.has_failed_by_size());
}

TEST(Comparison, ListThatWasHeardBetweenTwoRoundsCounts) {
  Comparison comparison(Comparison::Subject::kPeer, kPeerAddress);
  Coverage covers{.testing = true, .listed = HealthList()}, covers_others = covers;
  for (uint32_t key = 0; key < 65'536; ++key) covers_others.failing.Add(key);
  for (uint32_t key = 0; key < 100; ++key) covers_others.listed->Add(key, Health::kSilent);
  for (int round = 0; round < 10; ++round) {
    comparison.Hear(covers);
    comparison.OnRound(Health::kSilent, covers_others);
  }
  EXPECT_TRUE(comparison.worse());
}

TEST(Comparison, PeerThatHasLeftCountsOnlyIfTheMateSaysThatItIsAnswered) {
  Comparison ours(Comparison::Subject::kPeer, kPeerAddress), mates = ours;
  ours.SetRemembered(true);
  Coverage our_coverage{.testing = true}, mate{.testing = true, .listed = HealthList()};
  ours.FillIn(Health::kSilent, our_coverage);
  for (int round = 0; round < 20; ++round) ours.OnRound(Health::kSilent, mate);
  EXPECT_FALSE(ours.worse());
  mates.Vouch(Health::kSound, our_coverage, mate);
  for (int round = 0; round < 20; ++round) ours.OnRound(Health::kSilent, mate);
  EXPECT_TRUE(ours.worse());
}

TEST(Comparison, PathThatIsNarrowForBothRaisesNoDoubtThoughEachFindsItSilentInTurn) {
  Comparison ours(Comparison::Subject::kPeer, kPeerAddress);
  Coverage narrow{.testing = true}, silent = narrow;
  ours.FillIn(Health::kOnlySmall, narrow);
  ours.FillIn(Health::kSilent, silent);
  ours.OnRound(Health::kSilent, narrow);
  ours.Hear(silent);
  EXPECT_FALSE(ours.is_losing_by_size(silent));
  ours.OnRound(Health::kOnlySmall, {.testing = true});
  EXPECT_TRUE(ours.is_losing_by_size(silent)) << "the mate's large probes have been answered since";
}

TEST(Comparison, VerdictOnADeadPeerEndsThoughTheMachineProbesOnlyInShortTrials) {
  Comparison ours(Comparison::Subject::kPeer, kPeerAddress);
  Coverage mate{.testing = true};
  for (int round = 0; round < 10; ++round) ours.OnRound(Health::kSilent, mate);
  ours.FillIn(Health::kSilent, mate);
  const auto is_worse_after_trial = [&](Duration withheld) {
    for (int round = 0; round < 6; ++round) ours.OnRound(Health::kSilent, mate, round == 0 ? withheld : 250ms);
    return ours.worse();
  };
  EXPECT_TRUE(is_worse_after_trial(30s)) << "the peer may only just have fallen silent";
  EXPECT_FALSE(is_worse_after_trial(10s));
}

// journal/bug-verdict-outlives-a-dead-peer.md
TEST(Comparison, VerdictOnADeadPeerEndsInTheFirstTrialAfterTenSeconds) {
  Comparison ours(Comparison::Subject::kPeer, kPeerAddress);
  Coverage mate{.testing = true};
  for (int round = 0; round < 10; ++round) ours.OnRound(Health::kSilent, mate);
  ours.FillIn(Health::kSilent, mate);
  for (const Duration since : {Duration(4s), Duration(250ms), Duration(10s), Duration(250ms)}) {
    ours.OnRound(Health::kSilent, mate, since);
  }
  EXPECT_FALSE(ours.worse());
}

TEST_F(Covering, VerdictOutlastsASilenceThatBothShareByTenSeconds) {
  ours_.is_answered = [](bool) { return false; };
  Run(2s);
  mates_.is_answered = ours_.is_answered;
  Run(9s);
  EXPECT_TRUE(ours_.coverage.misses_peers);
  Run(3s);
  EXPECT_FALSE(ours_.coverage.misses_peers);
}

TEST_F(Covering, RandomLossThatBothShareIsBlamedOnNeither) {
  std::mt19937 dice;
  for (const unsigned percent : {4, 15, 30}) {
    ours_.is_answered = mates_.is_answered = [&](bool) { return dice() % 100 >= percent; };
    for (int turn = 0; turn < 1200; ++turn) {
      Run(100ms);
      ASSERT_FALSE(ours_.coverage.has_fault() || mates_.coverage.has_fault()) << percent;
    }
  }
}

TEST_F(Covering, LightLossIsReportedSteadilyAndMovesNoRole) {
  std::mt19937 dice;
  ours_.is_answered = [&](bool) { return dice() % 8 != 0; };
  Run(15s);
  for (int turn = 0; turn < 300; ++turn, Run(100ms)) ASSERT_TRUE(ours_.coverage.loses_some);
  ours_.is_answered = [](bool) { return true; };
  Run(2s);
  EXPECT_FALSE(ours_.coverage.has_fault());
}

// journal/bug-forgotten-verdicts.md
TEST_F(Covering, KnownBugLossOfOneProbeInThirtyIsReported) {
  ours_.is_answered = LosesOneIn(30);
  Run(10min);
  EXPECT_TRUE(ours_.coverage.loses_some);
}

// The standby cannot probe while the primary keeps its address, so it has no counts to show.
TEST_F(Covering, LossIsReportedWhileTheMateIsHeldDown) {
  ours_.is_answered = LosesOneIn(2);
  mate_probes_ = false;
  ours_.trial.Suspect();
  Run(5s);
  EXPECT_TRUE(ours_.coverage.has_fault());
}

TEST_F(Covering, OneLostProbeDoesNotBringBackAVerdictThatAnAnswerHasEnded) {
  ours_.is_answered = [](bool) { return false; };
  Run(3s);
  ours_.is_answered = [](bool) { return true; };
  while (ours_.health.At(watch_) != Health::kSound) Run(4ms);
  ours_.health.OnSent(watch_, 0s, /*full_size=*/true);
  Run(100ms);
  EXPECT_FALSE(ours_.coverage.misses_peers);
}

TEST_F(Covering, PeerThatMayStillShunTheMateIsMissedBeforeItsFirstRepeat) {
  for (Duration later = 100ms; later < 5s; later += 170ms) {
    mates_.is_answered = [](bool) { return false; };
    Run(5s);
    mates_.is_answered = [](bool) { return true; };
    Run(300ms + later);
    ours_.is_answered = [](bool) { return false; };
    Run(800ms);
    EXPECT_TRUE(ours_.coverage.misses_peers);
    ours_.is_answered = [](bool) { return true; };
    Run(1min);
  }
  ours_.rounds = mates_.rounds = ours_.probes = mates_.probes = 0;
  Run(10s);
  EXPECT_EQ(ours_.rounds + mates_.rounds, 20);
  EXPECT_LE(ours_.probes + mates_.probes, 20 * 11);
}

TEST_F(Covering, AnswerEndsTheVerdictAtOnce) {
  ours_.is_answered = [](bool) { return false; };
  Run(2s);
  ASSERT_TRUE(ours_.comparison.worse());
  ours_.health.OnAnswer(watch_, watch_.now(), /*full_size=*/true);
  Run(4ms);
  EXPECT_FALSE(ours_.comparison.worse());
}

TEST_F(Covering, PeerThatFailsAndReturnsCountsAgainstNeitherWheneverEachNotices) {
  for (Duration length = 100ms; length < 4s; length += 130ms) {
    ours_.is_answered = mates_.is_answered = [](bool) { return false; };
    Run(length);
    ours_.is_answered = mates_.is_answered = [](bool) { return true; };
    Run(length);
  }
  EXPECT_EQ(ours_.changes_of_verdict + mates_.changes_of_verdict, 0);
}

TEST_F(Covering, LossOfOnlyLargePacketsIsToldFromSilence) {
  ours_.is_answered = [](bool full_size) { return !full_size; };
  Run(2s);
  EXPECT_TRUE(ours_.comparison.worse());
  EXPECT_EQ(ours_.health.At(watch_), Health::kOnlySmall);
}

TEST_F(Covering, SmallAnswerAtTheEndOfACutIsNoSignThatSizeMatters) {
  ours_.is_answered = [](bool) { return false; };
  Run(3s);
  ours_.health.OnAnswer(watch_, watch_.now(), /*full_size=*/false);
  EXPECT_EQ(ours_.health.At(watch_), Health::kSilent);
}

TEST_F(Covering, LossCountsOnlyIfTheMateDoesNotShareIt) {
  ours_.is_answered = mates_.is_answered = LosesOneIn(2);
  ours_.trial.Suspect();
  Run(3s);
  EXPECT_FALSE(ours_.trial.lossy());
  mates_.is_answered = [](bool) { return true; };
  ours_.trial.Suspect();
  Run(1s);
  EXPECT_TRUE(ours_.trial.lossy());
  ours_.is_answered = [](bool) { return true; };
  Run(2s);
  EXPECT_FALSE(ours_.trial.lossy());
}

TEST_F(Covering, TrialThatIsUndecidedKeepsItsEvidence) {
  ours_.is_answered = LosesOneIn(3);
  ours_.trial.Suspect();
  Run(1500ms);
  EXPECT_TRUE(ours_.trial.lossy());
}

// It loses a fifth each way, and so 36% of the probes. See journal/bug-trials-of-a-bad-port.md.
class LossyPort : public Covering {
 protected:
  int VerdictsAfterThePeersTimeout(int faults) {
    std::mt19937 dice;
    int late = 0;
    for (; faults > 0; --faults) {
      ours_.is_answered = [&](bool) { return dice() % 100 >= 36; };
      ours_.trial.Suspect();
      Run(1s);
      late += !ours_.trial.lossy();
      ours_.is_answered = [](bool) { return true; };
      Run(5s);
    }
    return late;
  }
};

TEST_F(LossyPort, IsSeldomConvictedLate) { EXPECT_LE(VerdictsAfterThePeersTimeout(200), 10); }

TEST_F(LossyPort, KnownBugIsNeverConvictedLate) { EXPECT_EQ(VerdictsAfterThePeersTimeout(1000), 0); }

// Each machine may send 70 packets a second, in bursts of 10. Only this one has traffic, which takes 30 of them.
class RateLimit : public Covering {
 protected:
  int StepsConvicted(const std::function<bool()>& is_lost_anyway) {
    const auto limit = [&] {
      return [&, full_at = watch_.now()](bool) mutable {
        constexpr Duration kEach = Duration(1s) / 70;
        if (full_at > watch_.now() + 9 * kEach) return false;
        full_at = std::max(full_at, watch_.now()) + kEach;
        return !is_lost_anyway();
      };
    };
    ours_.is_answered = limit();
    mates_.is_answered = limit();
    std::mt19937 dice;
    int convicted = 0;
    for (int step = 0; step < 250 * 120; ++step) {
      if (step % 250 == 0) ours_.trial.Suspect();
      if (dice() % 250 < 30) ours_.is_answered(true);
      Run(4ms);
      convicted += ours_.coverage.has_fault();
    }
    return convicted;
  }
};

TEST_F(RateLimit, ProbesAloneConvictNoMachine) {
  EXPECT_EQ(StepsConvicted([] { return false; }), 0);
}

// journal/bug-trials-of-a-bad-port.md
TEST_F(RateLimit, KnownBugProbesConvictNoMachineAfterAChanceLoss) {
  EXPECT_EQ(StepsConvicted([count = 0]() mutable { return ++count % 200 == 0; }), 0);
}

TEST_F(Covering, CutThatBeginsDuringATrialIsNotLoss) {
  ours_.trial.Suspect();
  ours_.is_answered = [count = 0](bool) mutable { return ++count < 6; };
  Run(2s);
  EXPECT_FALSE(ours_.trial.lossy());
}

TEST_F(Covering, ShortOutageIsNotLoss) {
  ours_.trial.Suspect();
  ours_.is_answered = [](bool) { return false; };
  Run(250ms);
  ours_.is_answered = [](bool) { return true; };
  Run(250ms);
  EXPECT_FALSE(ours_.trial.lossy());
}

}  // namespace
}  // namespace hitless::pair
