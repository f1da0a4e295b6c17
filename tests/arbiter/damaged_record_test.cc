#include <gtest/gtest.h>

#include "host/arbiter/record_json.h"
#include "servers.h"

namespace hitless::host::arbiter {
namespace {

TEST(StoredRecord, IsNeverMisreadForAFlippedBit) {
  const pair::Record record = RecordOfEpoch(7);
  const std::string text = ToJson({record, {{{"a", "127.0.0.1:1"}, {"b", "127.0.0.1:2"}}}});
  ASSERT_FALSE(IsDamagedRecord(text));
  for (size_t bit = 0; bit < 8 * text.size(); ++bit) {
    std::string flipped = text;
    flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ 1 << bit % 8);
    if (IsDamagedRecord(flipped)) continue;
    const absl::StatusOr<NamedRecord> read = RecordFromJson(flipped);
    ASSERT_TRUE(read.ok() && read->record == record) << flipped;
  }
}

TEST(StoredRecord, IsNotWhatSomebodyElseKeepsUnderItsKey) {
  EXPECT_FALSE(IsDamagedRecord("some text"));
  EXPECT_FALSE(IsDamagedRecord(R"({"some":"json"})"));
}

}  // namespace
}  // namespace hitless::host::arbiter
