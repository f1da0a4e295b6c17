#include "host/arbiter/record_json.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace hitless::host::arbiter {
namespace {

// Version 3.0.0 goes by the key "vacant" alone.
TEST(OfferOfASide, IsHiddenFromSparesOfVersion3OnceThePairIsUpgraded) {
  for (const FormatLevel level : {FormatLevel::k3_0, FormatLevel::k3_1}) {
    NamedRecord offer{.record = {.holders = {.vacant = true, .needed = {level}}}};
    offer.machines[0].name = "a";
    offer.machines[1].name = "b";
    const std::string text = ToJson(offer);
    EXPECT_EQ(nlohmann::json::parse(text).contains("vacant"), level == FormatLevel::k3_0);
    const pair::Holders read = RecordFromJson(text).value().record.holders;
    EXPECT_TRUE(read.vacant);
    EXPECT_EQ(read.needed.level, level);
  }
}

}  // namespace
}  // namespace hitless::host::arbiter
