#include "node/doubt.h"

#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

TEST(Doubt, BeginsWithEachResumptionOrRestorationAndEnds) {
  Doubt doubt;
  pair::Record record{.lineage = {.cluster_id = 1, .first_epoch = {1}}};
  AwakeTime now{};
  const auto doubts = [&](AssociationId first_since_wal) {
    doubt.Watch(now, first_since_wal, record);
    const bool at_first = doubt.At(now + Doubt::kLasts - 1s);
    now += Doubt::kLasts;
    return at_first;
  };
  EXPECT_FALSE(doubts({}));
  EXPECT_TRUE(doubts({7}));
  EXPECT_FALSE(doubts({})) << "while it catches up";
  EXPECT_FALSE(doubts({7}));
  record.CountRestoration();
  EXPECT_TRUE(doubts({7}));
  EXPECT_FALSE(doubts({7}));
  EXPECT_TRUE(doubts({9}));
}

TEST(Doubt, DoesNotPassToTheNextLineage) {
  Doubt doubt;
  doubt.Watch({}, {7}, {.lineage = {.cluster_id = 1, .first_epoch = {1}}});
  doubt.Watch({}, {}, {.lineage = {.cluster_id = 1, .first_epoch = {3}}});
  EXPECT_FALSE(doubt.At({}));
}

class OneOfTwoApplications : public testing::Test {
 protected:
  OneOfTwoApplications() {
    pair_.permits = {{.application = "other"}};
    pair_.Form();
    pair_.Open(Side::kA);
  }

  bool EndsTheLineageAt(Side side) {
    EXPECT_EQ(pair_.node(side).Describe({}, 1).size(), 1u);
    pair_.Dispute(side);
    pair_.RunFor(200ms);
    return pair_.node(side).Describe({}, 1).empty();
  }

  fuzz::SmallPair pair_;
};

TEST_F(OneOfTwoApplications, IsNotBelievedByAHealthyPair) { EXPECT_FALSE(EndsTheLineageAt(Side::kA)); }

TEST_F(OneOfTwoApplications, IsBelievedByTheSuccessorOfAPrimaryThatResumed) {
  for (const Side side : {Side::kB, Side::kA}) {
    pair_.Kill(side);
    pair_.RunFor(1s);
  }
  pair_.Form();
  ASSERT_EQ(pair_.Switchover(Side::kA), std::nullopt);
  pair_.RunFor(200ms);
  EXPECT_TRUE(EndsTheLineageAt(Side::kB));
}

// It is the only witness of a forgotten commit, and nothing can yet end just its own mailbox.
TEST_F(OneOfTwoApplications, KnownBugDoesNotEndTheOthersAssociationsAfterAResumption) {
  for (const Side side : {Side::kB, Side::kA}) {
    pair_.Kill(side);
    pair_.RunFor(1s);
  }
  pair_.Form();
  EXPECT_FALSE(EndsTheLineageAt(Side::kA));
}

}  // namespace
}  // namespace hitless::node
