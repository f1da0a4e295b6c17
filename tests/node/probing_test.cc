// How soon the small probes of two real nodes show that no peer answers a machine.

#include <gtest/gtest.h>

#include "probed_pair.h"

namespace hitless::node {
namespace {

class Probing : public testing::Test {
 protected:
  static void Cut(ProbedPair& site, std::optional<Side> side) {
    site.on_tick = [] {};
    site.is_answered = [=](const ProbedPair::Probe& probe) { return side && probe.from != side; };
  }
  static void RunUnderLoad(ProbedPair& site) {
    site.pair.tick = 1ms;
    site.on_tick = [&] { site.SendHeartbeat(); };
    site.Run(1s);
  }
  static bool GivesWayWithin(ProbedPair& site, Duration limit) {
    bool gives_way = false;
    site.pair.on_event = [&](std::string_view event) { gives_way |= event == "giving_way"; };
    site.Run(limit);
    site.pair.on_event = [](std::string_view) {};
    return gives_way;
  }

  ProbedPair site_;
};

// Each of them asks for a round at once when it is found silent.
TEST_F(Probing, ProbesOutOfTurnDoNotPutOffTheVerdict) {
  ProbedPair site(60);
  RunUnderLoad(site);
  Cut(site, Side::kA);
  site.on_tick = [&] {
    if (site.now % 10ms == 0ms) site.pair.Recheck(Side::kA);
  };
  EXPECT_TRUE(GivesWayWithin(site, 120ms));
}

TEST_F(Probing, BusyPrimaryThatIsCutOffGivesWayInATenthOfASecond) {
  RunUnderLoad(site_);
  Cut(site_, Side::kA);
  EXPECT_TRUE(GivesWayWithin(site_, 110ms));
}

TEST_F(Probing, IdlePairReportsAStandbyThatIsCutOffWithinTwoSecondsAndItsReturnSooner) {
  Cut(site_, Side::kB);
  site_.Run(2s);
  EXPECT_TRUE(site_.verdict().Fails(Side::kB, pair::Check::kPeers));
  site_.is_answered = [](const ProbedPair::Probe&) { return true; };
  site_.Run(300ms);
  EXPECT_FALSE(site_.verdict().has_flaw());
}

TEST_F(Probing, RoundOutOfTurnGoesToDifferentPeersFromOurOwnAddressAndIsNotStateless) {
  ProbedPair site(4);
  std::set<int> asked;
  site.is_answered = [&](const ProbedPair::Probe& probe) {
    if (probe.from == Side::kB && !probe.is_full_size) asked.insert(probe.peer);
    EXPECT_EQ(probe.address, probe.from);
    return true;
  };
  site.pair.on_packet = [answer = site.pair.on_packet](Side from, const sim::Packet& packet) {
    EXPECT_FALSE(packet.Has(sim::ChunkType::kShutdownAck));
    answer(from, packet);
  };
  site.pair.Recheck(Side::kB);
  site.Run(ProbedPair::kTick);
  EXPECT_EQ(asked.size(), 3U);
}

TEST_F(Probing, SilentPeerIsNobodysFlawAndIsLeftInPeace) {
  Cut(site_, std::nullopt);
  ASSERT_FALSE(site_.Ever([&] { return site_.verdict().has_flaw(); }, 60s));
  int small_rounds = 0;  // A small probe also goes beside each full-size one.
  site_.is_answered = [&](const ProbedPair::Probe& probe) {
    small_rounds += probe.is_full_size ? -1 : 1;
    return false;
  };
  site_.Run(60s);
  EXPECT_LE(small_rounds, 14);
}

TEST_F(Probing, RepeatedAnswerProvesNothing) {
  RunUnderLoad(site_);
  Cut(site_, Side::kA);
  site_.on_tick = [&] { site_.RepeatLastAnswer(Side::kA); };
  EXPECT_TRUE(GivesWayWithin(site_, 230ms));
}

TEST_F(Probing, RepeatedAnswerHoldsUpNoVerdictForOver200Ms) {
  RunUnderLoad(site_);
  Cut(site_, Side::kA);
  site_.on_tick = [&] { site_.RepeatLastAnswer(Side::kA); };
  EXPECT_TRUE(GivesWayWithin(site_, 200ms));
}

}  // namespace
}  // namespace hitless::node
