// A radio network has more peers than can each be probed once a second.

#include <gtest/gtest.h>

#include "probed_pair.h"

namespace hitless::node {
namespace {

TEST(ThousandsOfPeers, OneTrialOfTheStandbysAddressShowsThatACutIsOver) {
  ProbedPair site(3000, /*adoption=*/true);
  const auto is_protected = [&] { return site.verdict().Word() == "protected"; };
  ASSERT_TRUE(site.Ever(is_protected, 10s));
  site.is_answered = [](const ProbedPair::Probe& probe) { return probe.from == Side::kB || probe.peer >= 1400; };
  site.Run(4s);
  ASSERT_EQ(site.primary(), Side::kB);
  site.is_answered = [](const ProbedPair::Probe&) { return true; };
  EXPECT_TRUE(site.Ever(is_protected, 6s)) << site.verdict().WhyUnprotected();
}

// Some peers are always away, and some leave while the standby is blamed for them.
TEST(ThousandsOfPeers, ThatKeepLeavingDoNotPutOffTheProtectionAfterARepair) {
  constexpr int kPeers = 2200;
  ProbedPair site(kPeers, /*adoption=*/true);
  const auto is_protected = [&] { return site.verdict().Word() == "protected"; };
  bool is_cut = false;
  site.is_answered = [&, began = site.now](const ProbedPair::Probe& probe) {
    const Duration away_for = site.now - began - probe.peer * 250ms;
    return (away_for < 0s || away_for > 10s) && !(is_cut && probe.from == Side::kB && probe.peer < 100);
  };
  ASSERT_TRUE(site.Ever(is_protected, 10s));
  is_cut = true;
  ASSERT_TRUE(site.Ever([&] { return site.pair.announced_by[Index(Side::kB)] == Side::kA; }, 3s));
  is_cut = false;
  EXPECT_TRUE(site.Ever(is_protected, 5s)) << site.verdict().WhyUnprotected();
}

}  // namespace
}  // namespace hitless::node
