#include "flow/request_delay.h"

#include <gtest/gtest.h>

namespace hitless::flow {
namespace {

TEST(RequestDelay, GrowsWhileWeReadMoreSlowlyThanTheLibraryWritesAndEndsWhenWeCatchUp) {
  RequestDelay delay;
  Instant ours{5s}, theirs{900h};
  for (int stamp = 0; stamp <= 100; ++stamp) delay.OnStamp(ours += 30ms, theirs += 10ms);
  EXPECT_NEAR(Milliseconds(delay.At(ours)), 2000, 50);
  for (int stamp = 0; stamp < 400; ++stamp) delay.OnStamp(ours += 5ms, theirs += 10ms);
  EXPECT_EQ(delay.At(ours), 0s);
}

TEST(RequestDelay, NeitherAClockThatDriftsNorALibraryThatWasFrozenIsTakenForAWait) {
  RequestDelay delay;
  Instant ours{5s}, theirs{1s};
  for (int stamp = 0; stamp < 100'000; ++stamp) delay.OnStamp(ours += 10ms, theirs += 9990us);
  delay.OnStamp(ours += 5s, theirs += 5s);
  EXPECT_EQ(delay.At(ours), 0s);
}

}  // namespace
}  // namespace hitless::flow
