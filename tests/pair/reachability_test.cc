#include <gtest/gtest.h>

#include "pair/giving_way.h"
#include "pair/peer_checks.h"
#include "pair/reachability_probe.h"

namespace hitless::pair {
namespace {

// Two nodes that send small probes to one peer. A is the primary, and judges.
class Probing : public testing::Test {
 protected:
  struct Prober {
    ReachabilityProbe reachability;
    bool answered = true;
    size_t rounds = 0;
    Fitness fitness;
    ProbeCounts counts;
  };

  void Run(Duration duration, uint64_t packets_per_ms = 0) {
    for (const Instant end = watch_.now() + duration; watch_.now() < end; watch_.Advance(watch_.now() + 1ms)) {
      primary_.reachability.OnTraffic(packets_per_ms);
      Step(Side::kA, primary_, standby_);
      Step(Side::kB, standby_, primary_);
      checks_.Step({}, /*knows_all_peers=*/true);
    }
  }
  Verdict verdict() const {
    std::array<Findings, 2> findings;
    for (const Side side : kSides) checks_.NoteFindings(side, checks_.of(side), findings[Index(side)]);
    return {Side::kA, std::nullopt, findings};
  }
  bool GivesWay() const { return GivingWay(watch_).IsDue(verdict(), false, 0, 0); }

  Watch watch_{Instant{1000s}, 4ms};
  PeerChecks checks_{Side::kA, watch_};
  Prober primary_{ReachabilityProbe(watch_)};
  Prober standby_{ReachabilityProbe(watch_)};

 private:
  void Step(Side side, Prober& self, const Prober& mate) {
    if (self.reachability.Poll(mate.fitness, 0s, verdict().Fails(side, Check::kPeers)) > 0) {
      ++self.rounds;
      if (self.answered) self.reachability.OnAnswer(watch_.now());
    }
    self.reachability.FillIn(self.fitness, self.counts);
    checks_.Read(side, self.fitness, self.counts);
  }
};

// As when sixty peers are found silent, one after another.
TEST_F(Probing, ProbesOutOfTurnDoNotPutOffTheVerdict) {
  Run(1s, 10);
  primary_.answered = false;
  for (int count = 0; count < 12; ++count) {
    primary_.reachability.ProbeNow();
    Run(10ms, 10);
  }
  EXPECT_TRUE(GivesWay());
}

TEST_F(Probing, BusyPrimaryThatIsCutOffGivesWayInATenthOfASecond) {
  Run(1s, 10);
  primary_.answered = false;
  Run(110ms);
  EXPECT_TRUE(GivesWay());
}

TEST_F(Probing, IdlePairReportsAStandbyThatIsCutOffWithinTwoSecondsAndItsReturnSooner) {
  EXPECT_FALSE(verdict().AllowsSwitchover());
  Run(1ms);
  EXPECT_FALSE(verdict().has_flaw());
  standby_.answered = false;
  Run(2s);
  EXPECT_TRUE(verdict().Fails(Side::kB, Check::kPeers));
  standby_.answered = true;
  Run(300ms);
  EXPECT_FALSE(verdict().has_flaw());
}

TEST_F(Probing, SilentPeerIsNobodysFlawAndIsLeftInPeace) {
  Run(1s);
  primary_.answered = standby_.answered = false;
  for (int step = 0; step < 6000; ++step) {
    Run(10ms);
    ASSERT_FALSE(verdict().has_flaw());
  }
  primary_.rounds = standby_.rounds = 0;
  Run(60s);
  EXPECT_LE(primary_.rounds + standby_.rounds, 14U);
}

TEST_F(Probing, RepeatedAnswerProvesNothing) {
  Run(1s, 10);
  primary_.answered = false;
  for (int step = 0; step < 20; ++step) {
    primary_.reachability.OnAnswer(primary_.reachability.proven_at());
    Run(10ms, 10);
  }
  EXPECT_TRUE(GivesWay());
}

}  // namespace
}  // namespace hitless::pair
