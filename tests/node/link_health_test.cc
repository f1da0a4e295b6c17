#include "node/link_health.h"

#include <gmock/gmock.h>

namespace hitless::node {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST(LinkHealth, WarnsWhileTheLinkStillCarriesTheLoad) {
  EXPECT_FALSE(WarnOfLink({.loss = 0.005, .load = 19e6, .capacity = 125e6}, false));
  EXPECT_THAT(WarnOfLink({.load = 19e6, .capacity = 31e6}, false), Optional(HasSubstr("61%")));
  EXPECT_THAT(WarnOfLink({.loss = 0.02, .load = 19e6, .capacity = 125e6}, false), Optional(HasSubstr("2.0%")));
  EXPECT_THAT(WarnOfLink({.capacity = 125e6}, true), Optional(HasSubstr("had to wait")));
}

TEST(LinkHealth, SaysNothingOfACapacityThatItHasNotMeasured) {
  EXPECT_FALSE(SpareShare({.load = 19e6}));
  EXPECT_FALSE(WarnOfLink({.load = 19e6}, false));
}

}  // namespace
}  // namespace hitless::node
