#include "sctp/state/tcb_table.h"

#include <gtest/gtest.h>

namespace hitless::sctp {
namespace {

using Ids = std::vector<AssociationId>;

void Put(TcbTable& table, uint64_t id) {
  Image image;
  image.control.id = {id};
  image.control.identity.local_tag = {static_cast<uint32_t>(id)};
  table.Put(image);
}

TEST(TcbTable, IdsThatShareAShortcutAreToldApart) {
  constexpr uint64_t kApart = 1 << 20;
  TcbTable table;
  Put(table, 1);
  Put(table, 1 + kApart);
  EXPECT_EQ(table.Find({1})->id, AssociationId{1});
  EXPECT_EQ(table.Find({1 + kApart})->id, AssociationId{1 + kApart});
  EXPECT_EQ(table.Find({1 + 2 * kApart}), nullptr);
  EXPECT_EQ(table.Find({}), nullptr);
  table.Erase({1 + kApart});
  EXPECT_EQ(table.Find({1 + kApart}), nullptr);
  EXPECT_EQ(table.Find({1})->id, AssociationId{1});
}

TEST(TcbTable, IdFindsTheShardOfItsTagThoughAnotherSharesItsSlot) {
  constexpr uint64_t kOther = 1 + (3 << 20) + (1 << 17);
  constexpr size_t kShards = 12;
  ASSERT_NE(ShardOfTag({1}, kShards), ShardOfTag({kOther}, kShards));
  TcbTable table;
  Put(table, kOther);
  EXPECT_EQ(table.ShardOf({kOther}, kShards), ShardOfTag({kOther}, kShards));
  Put(table, 1);
  for (const uint32_t id : {uint64_t{1}, kOther}) EXPECT_EQ(table.ShardOf({id}, kShards), ShardOfTag({id}, kShards));
  table.Erase({kOther});
  EXPECT_EQ(table.ShardOf({1}, kShards), ShardOfTag({1}, kShards));
  table.Erase({1});
  Put(table, kOther);
  EXPECT_EQ(table.ShardOf({kOther}, kShards), ShardOfTag({kOther}, kShards));
}

Ids MostUrgent(const TcbTable& table, size_t limit) {
  Ids ids;
  for (const TcbTable::Urgency& each : table.MostUrgent(limit)) ids.push_back(each.id);
  return ids;
}

TEST(TcbTable, RecencySurvivesTheErasingOfOthers) {
  TcbTable table;
  for (uint64_t id = 1; id <= 5; ++id) Put(table, id);
  for (const uint64_t id : {4, 2, 5}) table.Touch(*table.Find({id}));
  table.Erase({2});
  EXPECT_EQ(MostUrgent(table, 9), (Ids{{5}, {4}, {1}, {3}}));
  table.Touch(*table.Find({4}));
  table.Erase({5});
  table.Touch(*table.Find({3}));
  EXPECT_EQ(MostUrgent(table, 2), (Ids{{3}, {4}}));
}

}  // namespace
}  // namespace hitless::sctp
