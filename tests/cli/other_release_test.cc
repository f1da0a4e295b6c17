#include <gtest/gtest.h>

#include "cli/pair.h"
#include "host/version.h"

namespace hitless::cli {
namespace {

std::optional<std::string> OtherReleaseOf(const std::string& version) {
  return Node{"a", host::AdminClient::ForQueries({}, 0), Json{{"version", version}}}.OtherRelease();
}

TEST(OtherRelease, IsNamedWithoutItsCommit) { EXPECT_EQ(OtherReleaseOf("3.0.0+a88c4fc7"), "3.0.0"); }

TEST(OtherRelease, IsNotAnotherBuildOfThisOne) {
  EXPECT_EQ(OtherReleaseOf(host::Version() + "+0badf00d"), std::nullopt);
}

}  // namespace
}  // namespace hitless::cli
