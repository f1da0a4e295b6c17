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

}  // namespace
}  // namespace hitless::cli
