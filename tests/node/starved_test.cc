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

}  // namespace
}  // namespace hitless::node
