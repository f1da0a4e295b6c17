#include "node/doubt.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace hitless::node
