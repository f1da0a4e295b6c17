// What makes `status` and `fleet status` exit with 4.
#include <gmock/gmock.h>

#include "cli/pair.h"

namespace hitless::cli {
namespace {

std::optional<std::string> WhyUnservedWith(const Json& more) {
  Json status = {{"role", "primary"}, {"epoch", 1}, {"applications", Json::array()}};
  status.update(more);
  return Pair{{{"a", host::AdminClient::ForQueries({}, 0), status}}}.WhyUnserved();
}

TEST(Unserved, PairWithNothingThatWaitsIsNot) {
  EXPECT_EQ(WhyUnservedWith({{"spools_wait_for", Json::array()}, {"pools", {{{"name", "stp"}, {"accepts", true}}}}}),
            std::nullopt);
}

TEST(Unserved, PairWhoseSpoolWaitsForAMachineIs) {
  EXPECT_EQ(WhyUnservedWith({{"spools_wait_for", {"b"}}}), "a spool waits for the machine b");
}

TEST(Unserved, PairWhosePoolRefusesPeersIs) {
  EXPECT_EQ(WhyUnservedWith({{"pools", {{{"name", "stp"}, {"accepts", false}}}}}), "the pool stp refuses new peers");
}

TEST(Unserved, PairWhoseMessagesWaitForAnAbsentApplicationIs) {
  EXPECT_EQ(WhyUnservedWith({{"applications", {{{"name", "echo"}, {"attached", false}, {"uncommitted", 1}}}}}),
            "echo does not consume its messages");
}

}  // namespace
}  // namespace hitless::cli
