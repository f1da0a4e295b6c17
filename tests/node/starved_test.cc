#include <gtest/gtest.h>

#include "probed_pair.h"

namespace hitless::node {
namespace {

class StarvedPrimary : public testing::Test {
 protected:
  bool HandsOverWithAFlawOf(Side flawed) {
    site_.Run(1s);
    site_.pair.OnHostFaults(flawed, {.fence = true});
    site_.Run(200ms);
    EXPECT_EQ(site_.primary(), Side::kA);
    site_.pair.OnHostLoad(Side::kB, {.processor = pair::Processor::kFree});
    site_.pair.OnHostLoad(Side::kA, {.processor = pair::Processor::kStarved});
    return site_.Ever([&] { return site_.primary() == Side::kB; }, 200ms);
  }

  ProbedPair site_{1, /*adoption=*/true};
};

TEST_F(StarvedPrimary, HandsOverThoughItHasAFlawOfItsOwn) { EXPECT_TRUE(HandsOverWithAFlawOf(Side::kA)); }

TEST_F(StarvedPrimary, KeepsItsRoleBesideAStandbyWithAFlaw) { EXPECT_FALSE(HandsOverWithAFlawOf(Side::kB)); }

// The log gets through once in 70 ms, and the standby applies it at once.
bool IsKeptBehindASlowLink(pair::Processor standbys) {
  fuzz::SmallPair pair;
  pair.Form();
  const uint32_t tag = pair.Open(Side::kA).value();
  pair.RunFor(1s);
  pair.OnHostLoad(Side::kB, {.processor = standbys});
  for (uint32_t tsn = 1, round = 0; round < 60; ++round) {
    pair.connection_backlog = 16 * kMiB;
    for (const uint32_t end = tsn + (round < 10 ? 10 * round : 100); tsn < end; ++tsn)
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(tsn, sim::kUnordered | fuzz::kWholeMessage, 300));
    pair.RunFor(65ms);
    pair.connection_backlog = 0;
    pair.RunFor(5ms);
    if (pair.node(Side::kB).role() != Role::kStandby) return false;
  }
  return true;
}

TEST(StandbyBehindASlowLink, IsKeptIfItsCoresAreFree) { EXPECT_TRUE(IsKeptBehindASlowLink(pair::Processor::kFree)); }

// journal/bug-burst-costs-a-starved-standby.md
// Fails with: is blamed for the link
TEST(StandbyBehindASlowLink, KnownBugIsKeptThoughOtherProgramsFillItsCores) {
  EXPECT_TRUE(IsKeptBehindASlowLink(pair::Processor::kStarved)) << "the standby is blamed for the link";
}

}  // namespace
}  // namespace hitless::node
