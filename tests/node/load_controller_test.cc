#include "node/load_controller.h"

#include <gtest/gtest.h>

namespace hitless::node {
namespace {

class Load : public testing::Test {
 protected:
  // Takes a turn in every millisecond, and returns in how many of them the engine ran.
  int Run(Duration length, uint64_t packets_per_ms = 0) {
    int engine_turns = 0;
    for (const Instant end = now_ + length; now_ < end; now_ += 1ms) {
      host_.packets_received += packets_per_ms;
      controller_.OnHostLoad(host_);
      deadline_ = controller_.BeginTurn(now_);
      engine_turns += pace_.runs_engine;
    }
    return engine_turns;
  }

  Instant now_ = Instant() + 1h;
  Instant deadline_;
  HostLoad host_;
  LoadController controller_;
  const Pace& pace_ = controller_.pace();
};

TEST_F(Load, InputGathersOnlyIfMoreIsLikelyToCome) {
  Run(1s, 1);
  EXPECT_EQ(pace_.gather, 0s);
  Run(1s, 45);
  EXPECT_GT(pace_.gather, 0s);
}

TEST_F(Load, NodeIsLateWhilePacketsWaitForItsLoopOrItsThreads) {
  for (Duration* const wait : {&host_.packets_wait, &host_.threads_wait}) {
    const Instant before = now_;
    Run(5ms);
    EXPECT_FALSE(controller_.WasLateSince(before));
    *wait = 30ms;
    Run(1ms);
    EXPECT_TRUE(controller_.is_late());
    *wait = 0ms;
    Run(1ms);
    EXPECT_FALSE(controller_.is_late());
    EXPECT_TRUE(controller_.WasLateSince(before));
  }
}

TEST_F(Load, AtTheRatedLoadNobodyWaits) {
  EXPECT_EQ(Run(1s, 45), 1000);
  EXPECT_FALSE(pace_.heavy || pace_.offloads_receiving || pace_.congested);
  EXPECT_EQ(pace_.linger, 0s);
  EXPECT_EQ(pace_.requests, Pace::Requests::kAll);
  EXPECT_EQ(deadline_, kNever);
}

TEST_F(Load, QueuesThatAreShortInTimeHoldNobodyBackAtHighRates) {
  host_.unsent_packets = 2000;
  for (int step = 0; step < 1000; ++step, Run(1ms, 500)) host_.packets_sent += 500;
  controller_.OnCommitLoad({.wal_bytes = 3 * kMiB, .wal_wait = 10ms});
  EXPECT_TRUE(pace_.runs_engine && !pace_.congested && !pace_.defers_inits);
  controller_.OnCommitLoad({.wal_bytes = 9 * kMiB, .wal_wait = 30ms});
  EXPECT_TRUE(pace_.congested && pace_.processes_packets);
  controller_.OnCommitLoad({.wal_bytes = 50 * kMiB, .wal_wait = 170ms});
  EXPECT_FALSE(pace_.processes_packets);
}

TEST_F(Load, WhatPiledUpInATakeoverDoesNotLinger) {
  host_.requests_wait = 20ms;
  controller_.OnTakeover(now_);
  Run(16ms);
  EXPECT_LE(pace_.linger, 1ms);
  Run(1s);
  EXPECT_EQ(pace_.linger, 20ms);
}

TEST_F(Load, ABurstIsReadByOtherThreadsAtOnceButOnlyALastingRateMakesOutputLinger) {
  Run(1s, 45);
  Run(10ms, 300);
  EXPECT_TRUE(pace_.offloads_receiving);
  EXPECT_EQ(pace_.linger, 0s);
  Run(1s, 300);
  EXPECT_TRUE(pace_.heavy);
  EXPECT_GT(pace_.linger, 0s);
  EXPECT_LT(pace_.linger, 5ms);
  Run(1s, 45);
  EXPECT_FALSE(pace_.heavy || pace_.offloads_receiving);
  EXPECT_EQ(pace_.linger, 0s);
}

TEST_F(Load, SacksWaitLongerOnlyAtTheHighestRatesAndNotOnTopOfTheLongestLinger) {
  Run(1s, 170);
  EXPECT_EQ(pace_.extra_sack_delay, 0s);
  Run(1s, 300);
  EXPECT_EQ(pace_.extra_sack_delay, 15ms);
  host_.requests_wait = 1s;
  Run(1ms, 300);
  EXPECT_EQ(pace_.linger + pace_.extra_sack_delay, 25ms);
}

TEST_F(Load, OutputLingersWhileInputIsBehindButNotForLong) {
  host_.requests_wait = 12ms;
  Run(1ms);
  EXPECT_EQ(pace_.linger, 12ms);
  host_.requests_wait = 10s;
  Run(1ms);
  EXPECT_EQ(pace_.linger, 25ms);
  EXPECT_EQ(pace_.requests, Pace::Requests::kAll);
}

TEST_F(Load, RequestsYieldToWaitingPacketsButKeepTheirShare) {
  host_.packets_wait = 30ms;
  Run(1ms);
  controller_.OnPacketProcessed(kMiB);
  controller_.OnRequestsRead(kMiB / 4);
  Run(1ms);
  EXPECT_EQ(pace_.requests, Pace::Requests::kAll);
  controller_.OnRequestsRead(kMiB / 2);
  Run(1ms);
  EXPECT_EQ(pace_.requests, Pace::Requests::kOneReadNowAndThen);
  host_.packets_wait = 0ms;
  Run(1ms);
  EXPECT_EQ(pace_.requests, Pace::Requests::kAll);
}

TEST_F(Load, CommitsLeaveASendForEachMessageUntilPeersAreAtRisk) {
  host_.packets_wait = 100ms;
  Run(1ms);
  controller_.OnPacketProcessed(kMiB);
  controller_.OnRequestsRead(kMiB / 2);
  controller_.OnMessages(4000, 1000);
  Run(1ms);
  EXPECT_EQ(pace_.requests, Pace::Requests::kAll);
  host_.packets_wait = 500ms;
  Run(1ms);
  EXPECT_EQ(pace_.requests, Pace::Requests::kOneReadNowAndThen);
  host_.packets_wait = 100ms;
  controller_.OnMessages(4000, 4100);
  Run(1ms);
  EXPECT_EQ(pace_.requests, Pace::Requests::kOneReadNowAndThen);
}

TEST_F(Load, WhatHasBeenMadeIsSentBeforeMoreIsRead) {
  host_.unsent_packets = 2000;
  host_.threads_wait = 10ms;
  Run(1ms);
  EXPECT_FALSE(pace_.reads_input);
  EXPECT_EQ(controller_.work_wait(), 10ms);
}

TEST_F(Load, ApplicationsWaitBeforePeersDo) {
  host_.packets_wait = 10ms;
  Run(1ms);
  EXPECT_EQ(pace_.requests, Pace::Requests::kOneReadInTurn);
  controller_.OnCommitLoad({.link_half_full = true, .link_holds_requests = true});
  EXPECT_EQ(pace_.requests, Pace::Requests::kOneReadNowAndThen);
  EXPECT_TRUE(pace_.congested && pace_.processes_packets);
  controller_.OnCommitLoad({.link_half_full = true, .link_full = true});
  EXPECT_FALSE(pace_.processes_packets);
}

TEST_F(Load, ABacklogOfOutputPausesTheEngineBeforeTheInputAndDoesNotStarveIt) {
  Run(1ms);
  host_.unsent_packets = 4000;
  EXPECT_EQ(Run(210ms), 10);
  EXPECT_TRUE(pace_.reads_input && pace_.defers_inits && pace_.rations_handshakes);
  EXPECT_LE(deadline_, now_);
  host_.unsent_packets = 100'000;
  EXPECT_EQ(Run(210ms), 0);
  EXPECT_FALSE(pace_.reads_input);
}

}  // namespace
}  // namespace hitless::node
