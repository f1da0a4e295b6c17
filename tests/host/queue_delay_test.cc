#include "host/loop/queue_delay.h"

#include <gtest/gtest.h>

namespace hitless::host {
namespace {

TEST(QueueDelay, ShortQueueIsAShortWaitUnlessItLasts) {
  QueueDelay queue_delay;
  Instant now{1h};
  const auto stay_behind = [&](int turns) {
    while (turns-- > 0) queue_delay.Note(now += 1ms, /*taken=*/10, /*left=*/30);
  };
  stay_behind(22);
  EXPECT_EQ(queue_delay.wait(now), 3ms);
  EXPECT_EQ(queue_delay.wait(now + 50ms), 50ms) << "the loop has stopped reading";
  stay_behind(179);
  EXPECT_EQ(queue_delay.wait(now), 20ms);
  queue_delay.Note(now, 30, 0);
  EXPECT_EQ(queue_delay.wait(now + 50ms), 0ms);
}

}  // namespace
}  // namespace hitless::host
