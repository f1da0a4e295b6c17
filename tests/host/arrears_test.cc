#include "host/loop/arrears.h"

#include <gtest/gtest.h>

namespace hitless::host {
namespace {

TEST(Arrears, ShortQueueIsAShortWaitUnlessItLasts) {
  Arrears arrears;
  Instant now{1h};
  const auto stay_behind = [&](int turns) {
    while (turns-- > 0) arrears.Note(now += 1ms, /*taken=*/10, /*left=*/30);
  };
  stay_behind(22);
  EXPECT_EQ(arrears.wait(now), 3ms);
  EXPECT_EQ(arrears.wait(now + 50ms), 50ms) << "the loop has stopped reading";
  stay_behind(179);
  EXPECT_EQ(arrears.wait(now), 20ms);
  arrears.Note(now, 30, 0);
  EXPECT_EQ(arrears.wait(now + 50ms), 0ms);
}

}  // namespace
}  // namespace hitless::host
