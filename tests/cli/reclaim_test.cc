#include <gmock/gmock.h>

#include "cli/pair.h"

namespace hitless::cli {
namespace {

TEST(Reclaim, RelievesNoSpareWhoseSpoolIsOnlyInMemoryEvenIfForced) {
  const auto relieve = [](const char* state) {
    const Json status = {{"role", "standby"}, {"spools", Json::array({Json{{"state", state}}})}};
    Pair pair{{{"b", host::AdminClient::ForQueries({}, 0), status}}};
    return RelieveSpare(pair, /*force=*/true);
  };
  EXPECT_EQ(relieve("on-disk"), absl::OkStatus());
  EXPECT_THAT(relieve("in-memory").ToString(), testing::HasSubstr("only in its memory"));
}

TEST(Reclaim, RelievesNoSpareThatFallsSilentWhileItWritesTheOnlyCopy) {
  const Json status = {{"role", "standby"}, {"spool_only_in_memory", true}};
  Pair pair{{{"b", host::AdminClient::ForQueries(IpAddress::Parse("127.0.0.1").value(), 0), status}}};
  EXPECT_THAT(pair.CostOfStopping(pair.nodes.front()).status().ToString(), testing::HasSubstr("only in its memory"));
  EXPECT_THAT(RelieveSpare(pair, /*force=*/true).ToString(), testing::HasSubstr("only in its memory"));
}

}  // namespace
}  // namespace hitless::cli
