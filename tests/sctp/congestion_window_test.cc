#include "sctp/multihoming/congestion_window.h"

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

CongestionWindow GrownTo20400() {
  CongestionWindow window(1000);
  window.set_limiting(true);
  for (int i = 0; i < 8; ++i) window.OnAcknowledged(2000);
  window.OnAcknowledged(400);
  return window;
}

TEST(CongestionWindow, SlowStartCountsUpToEightPacketsForOneSack) {
  CongestionWindow window = GrownTo20400();
  window.OnAcknowledged(5000);
  EXPECT_EQ(window.size(), 25'400u);
  window.OnAcknowledged(20'000);
  EXPECT_EQ(window.size(), 33'400u);
}

TEST(CongestionWindow, LossHalvesItAndThenItGrowsByOnePacketAWindow) {
  CongestionWindow window = GrownTo20400();
  window.OnLoss();
  EXPECT_EQ(window.size(), 10'200u);
  window.OnAcknowledged(800);  // At the threshold, slow start still applies.
  for (int i = 0; i < 10; ++i) window.OnAcknowledged(1000);
  EXPECT_EQ(window.size(), 11'000u);
  window.OnAcknowledged(1000);
  EXPECT_EQ(window.size(), 12'000u);
}

TEST(CongestionWindow, TimeoutLeavesOnePacket) {
  CongestionWindow window = GrownTo20400();
  window.OnTimeout();
  EXPECT_EQ(window.size(), 1000u);
}

TEST(CongestionWindow, IdlenessHalvesItDownToFourPackets) {
  CongestionWindow window = GrownTo20400();
  window.OnIdle(1);
  EXPECT_EQ(window.size(), 10'200u);
  window.OnIdle(1000);
  EXPECT_EQ(window.size(), 4000u);
}

}  // namespace
}  // namespace hitless::sctp::testing
