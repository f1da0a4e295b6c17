// The verdict must not go back and forth while a port or a network returns. See journal/bug-verdict-flickers.md.

#include <gtest/gtest.h>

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
