#include <gtest/gtest.h>

#include <algorithm>

#include "cli/fleet.h"
#include "host/system/clock.h"

namespace hitless::cli {
namespace {

// Each question costs etcd a read, and sets the time of that node's routine reads.
TEST(FleetCommands, SpreadTheirQuestionsOverTheTimeBetweenTwoRoutineReads) {
  std::vector<Instant> asked_at(300, kLongAgo);
  AskEachPair(asked_at.size(), [&](size_t index) { asked_at[index] = host::Now(); });
  std::ranges::sort(asked_at);
  ASSERT_NE(asked_at.front(), kLongAgo);
  EXPECT_GE(asked_at.back() - asked_at.front(), 900ms);
}

}  // namespace
}  // namespace hitless::cli
