#include "core/stall.h"

#include <gtest/gtest.h>

namespace hitless::client {
namespace {

TEST(Stall, PeerThatConfirmsAllThatWaitsIsNotStalledHoweverLittleThatIs) {
  Stall stall;
  Instant now{1s};
  const auto answer_for_a_second = [&](sctp::Tsn first_unconfirmed, sctp::Tsn end) {
    for (int count = 0; count < 10; ++count)
      stall.OnAnswer(now += 100ms, {.first_unconfirmed = first_unconfirmed, .end = end});
  };
  answer_for_a_second({1}, {3});
  EXPECT_EQ(stall.length(), 900ms);
  answer_for_a_second({3}, {3});
  EXPECT_EQ(stall.length(), 0s);
}

}  // namespace
}  // namespace hitless::client
