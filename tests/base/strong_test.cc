#include "base/strong.h"

#include <gtest/gtest.h>

namespace hitless {
namespace {

TEST(Serial, OrderSurvivesWrapAround) {
  using Number = Serial<struct NumberTag, uint16_t>;
  EXPECT_LT(Number{65535}, Number{0});
  EXPECT_EQ(Number{2} - Number{65534}, 4);
  EXPECT_EQ(Number{65535}.next(), Number{0});
}

}  // namespace
}  // namespace hitless
