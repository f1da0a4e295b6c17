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

}  // namespace
}  // namespace hitless::node
