// A pair that knows of an exposed association, or of a way that it cannot test, is only partly protected.

#include <gmock/gmock.h>

#include "probed_pair.h"

namespace hitless::node {
namespace {

using Names = std::set<std::string_view>;

// Both nodes must say the same.
Names CaveatsOf(const fuzz::SmallPair& pair) {
  std::array<Names, 2> names;
  for (const Side side : kSides) {
    const health::Verdict verdict = pair.node(side).status().verdict;
    for (const health::Verdict::Caveat& caveat : verdict.Caveats()) names[Index(side)].insert(caveat.name);
    EXPECT_EQ(verdict.Word(), names[Index(side)].empty() ? "protected" : "partly-protected")
        << verdict.WhyUnprotected();
  }
  EXPECT_EQ(names[0], names[1]);
  return names[0];
}

TEST(Caveats, PeerThatNothingSteersIsOneThroughASwitchoverWhichItDoesNotBar) {
  ProbedPair site(70, /*adoption=*/false);
  EXPECT_EQ(CaveatsOf(site.pair), Names{"exposed"});
  EXPECT_EQ(site.verdict().exposed_associations(), 70U);
  EXPECT_TRUE(site.verdict().AllowsSwitchover());
  EXPECT_EQ(site.pair.Switchover(Side::kA), std::nullopt);
  EXPECT_FALSE(site.Ever([&] { return site.verdict().Word() == "protected"; }, 1s));
  EXPECT_EQ(site.primary(), Side::kB);
}

TEST(Caveats, AdoptionLeavesNone) { EXPECT_EQ(CaveatsOf(ProbedPair(1, /*adoption=*/true).pair), Names{}); }

TEST(Caveats, PortThatNeitherAPeerNorTheMateHasReachedIsOne) {
  ProbedPair site(0, /*adoption=*/true);
  EXPECT_EQ(CaveatsOf(site.pair), Names{"peers-untested"});
  site.pair.reaches_mate = [](Side, size_t) { return true; };
  site.Run(1s);
  EXPECT_EQ(CaveatsOf(site.pair), Names{});
}

TEST(Caveats, CheckThatIsUntestedIsOneAndOnlyAFailureMakesThePairUnprotected) {
  std::array<pair::Findings, 2> findings;
  findings[Index(Side::kB)].Set(pair::Check::kSomePeers, {pair::Result::kUntested, 3s, 2s});
  const health::Verdict untested({Side::kA, std::nullopt, findings});
  EXPECT_EQ(untested.Word(), "partly-protected");
  EXPECT_THAT(untested.Caveats(), testing::ElementsAre(testing::Field(&health::Verdict::Caveat::name, "untested")));
  EXPECT_FALSE(untested.AllowsStopping(Side::kA));
  findings[Index(Side::kB)].Note(pair::Check::kDisk, false);
  EXPECT_EQ(health::Verdict({Side::kA, std::nullopt, findings}).Word(), "unprotected");
}

TEST(Caveats, PeerThatIsOffForBothMachinesIsNone) {
  ProbedPair site(3, /*adoption=*/true);
  ASSERT_EQ(CaveatsOf(site.pair), Names{});
  site.is_answered = [](const ProbedPair::Probe& probe) { return probe.peer != 0; };
  EXPECT_FALSE(site.Ever([&] { return site.verdict().Word() != "protected"; }, 8s));
  site.is_answered = [](const ProbedPair::Probe& probe) { return probe.peer != 0 || probe.from == Side::kA; };
  EXPECT_TRUE(site.Ever([&] { return site.verdict().Word() == "unprotected"; }, 4s));
}

// Packets to the pair's own address never take a peer's way, so the standby's probes of it would go unanswered.
TEST(Caveats, AssociationBetweenTwoOfOurApplicationsIsOneOnlyWithoutAdoption) {
  for (const bool adoption : {true, false}) {
    ProbedPair site(0, adoption);
    site.pair.reaches_mate = [](Side, size_t) { return true; };
    site.is_answered = [](const ProbedPair::Probe& probe) { return probe.from == Side::kA; };
    site.pair.peer = *IpAddress::Parse("10.0.0.1");
    ASSERT_TRUE(site.pair.Open(Side::kA));
    site.Run(2s);
    EXPECT_FALSE(site.Ever([&] { return !site.verdict().is_redundant(); }, 6s)) << site.verdict().WhyUnprotected();
    EXPECT_EQ(site.pair.node(Side::kA).status().associations, 1U);
    EXPECT_EQ(CaveatsOf(site.pair), adoption ? Names{} : Names{"exposed"});
  }
}

TEST(Caveats, WayInThatCannotBeTriedIsOne) {
  std::array<pair::Findings, 2> findings;
  findings[Index(Side::kB)].Set(pair::Check::kWayIn, {pair::Result::kNothingToTest, 0s, 0s});
  const health::Verdict verdict({Side::kA, std::nullopt, findings});
  EXPECT_EQ(verdict.Word(), "partly-protected");
  EXPECT_TRUE(verdict.AllowsStopping(Side::kA));
}

}  // namespace
}  // namespace hitless::node
