#include "host/loop/event_loop.h"

#include <gtest/gtest.h>

namespace hitless::host {
namespace {

// The suite's time limit is far below this patience.
TEST(EventLoopThatHasEnded, KeepsNobodyWaiting) {
  EventLoop loop;
  const auto ask = [&] { return loop.Ask([] { return 1; }, 1h); };
  auto early = std::async(std::launch::async, ask);
  ASSERT_TRUE(loop.Wait(Now() + 1min, Urgency::kControl));
  loop.DropTasks();
  EXPECT_EQ(early.get(), std::nullopt);
  EXPECT_EQ(ask(), std::nullopt);
}

}  // namespace
}  // namespace hitless::host
