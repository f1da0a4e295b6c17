// The verdict must not go back and forth while a port or a network returns. See journal/bug-verdict-flickers.md.

#include <gtest/gtest.h>

#include <random>

#include "probed_pair.h"

namespace hitless::node {
namespace {

std::string WhyUnprotected(const ProbedPair& site) { return site.pair.node(Side::kA).status().why_unprotected; }

// The kernel looks up each peer's link-layer address by itself, so they do not all answer again at the same moment.
TEST(MendedPort, IsNotCalledSoundUntilEveryPeerHasAnsweredIt) {
  ProbedPair site(8);
  const auto is_protected = [&] { return WhyUnprotected(site).empty(); };
  for (Duration length = 400ms; length < 1600ms; length += 56ms) {
    site.is_answered = [&, mended_at = site.now + length](const ProbedPair::Probe& probe) {
      return probe.from == Side::kA || site.now >= mended_at + probe.peer * 20ms;
    };
    site.Run(length);
    if (is_protected()) continue;
    ASSERT_TRUE(site.Ever(is_protected, 1s));
    ASSERT_FALSE(site.Ever(std::not_fn(is_protected), 2s))
        << WhyUnprotected(site) << ", for " << site.RunUntil(is_protected, 5s) / 1ms << " ms";
  }
}

// So much loss often begins with a run that passes for a cut, or for the loss of only the large packets.
class PortThatLosesThreeInFour : public testing::Test {
 protected:
  // Calls `check` after each of many onsets of that loss.
  void ForEachOnset(const std::function<void()>& check) {
    for (int onset = 0; onset < 150 && !HasFailure(); ++onset) {
      SCOPED_TRACE(onset);
      site_.is_answered = [&](const ProbedPair::Probe& probe) { return probe.from == Side::kA || dice_() % 4 == 0; };
      check();
      site_.is_answered = [](const ProbedPair::Probe&) { return true; };
      ASSERT_TRUE(site_.Ever(is_protected_, 3s));
      site_.Run(2s);
    }
  }

  ProbedPair site_;
  std::mt19937 dice_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): every run is to be the same
  const std::function<bool()> is_protected_ = [this] { return site_.verdict().is_redundant(); };
};

TEST_F(PortThatLosesThreeInFour, IsNotCalledSoundForOneLuckyAnswer) {
  ForEachOnset([&] {
    ASSERT_TRUE(site_.Ever(std::not_fn(is_protected_), 3s));
    EXPECT_FALSE(site_.Ever(is_protected_, 2s));
  });
}

TEST_F(PortThatLosesThreeInFour, StaysBlamedForLossOnceThatIsNamed) {
  const auto is_named = [&] { return site_.verdict().FlawNames() == std::vector<std::string>{"standby-loss"}; };
  ForEachOnset([&] {
    ASSERT_TRUE(site_.Ever(is_named, 5s));
    EXPECT_FALSE(site_.Ever(std::not_fn(is_named), 2s)) << site_.verdict().WhyUnprotected();
  });
}

class WayToOnePeerThatLosesThreeInFour : public testing::TestWithParam<std::pair<int, bool>> {};
INSTANTIATE_TEST_SUITE_P(RoundTripInMsAndAdoption, WayToOnePeerThatLosesThreeInFour,
                         testing::Values(std::pair(0, false), std::pair(40, false), std::pair(0, true)));

TEST_P(WayToOnePeerThatLosesThreeInFour, IsNotCalledSoundForOneLuckyAnswer) {
  ProbedPair site(8, /*adoption=*/GetParam().second);
  site.round_trip.fill(GetParam().first * 1ms);
  std::mt19937 dice;  // NOLINT(cert-msc32-c,cert-msc51-cpp): every run is to be the same
  const auto is_protected = [&] { return site.verdict().is_redundant(); };
  for (int onset = 0; onset < 10; ++onset) {
    site.is_answered = [&](const auto& probe) { return probe.from == Side::kA || probe.peer != 0 || dice() % 4 == 0; };
    ASSERT_TRUE(site.Ever(std::not_fn(is_protected), 60s));
    ASSERT_FALSE(site.Ever(is_protected, GetParam().second ? 10s : 2s)) << "The pair is called protected again.";
    site.is_answered = [](const auto&) { return true; };
    site.Run(30s);
  }
}

// Each machine's kernel repeats its lookup of the next hop once a second, at a moment of its own.
TEST(NetworkThatReturns, IsBlamedOnNeitherMachineThoughOneFindsItLater) {
  ProbedPair site(4);
  for (Duration lag = 200ms; lag <= 1s; lag += 200ms) {
    site.is_answered = [&, mended_at = site.now + 3s](const ProbedPair::Probe& probe) {
      return probe.peer < 2 || site.now >= mended_at + (probe.from == Side::kB ? lag : 0s);
    };
    ASSERT_FALSE(site.Ever([&] { return !WhyUnprotected(site).empty(); }, 6s)) << WhyUnprotected(site) << lag / 1ms;
  }
}

}  // namespace
}  // namespace hitless::node
