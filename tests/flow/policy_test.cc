#include "flow/policy.h"

#include <gtest/gtest.h>

namespace hitless::flow {
namespace {

class Load : public testing::Test {
 protected:
  // Takes a turn in every millisecond, and returns in how many of them the engine ran.
  int Run(Duration length, uint64_t packets_per_ms = 0) {
    int engine_turns = 0;
    for (const Instant end = now_ + length; now_ < end; now_ += 1ms) {
      host_.packets_received += packets_per_ms;
      policy_.OnHostLoad(host_);
      deadline_ = policy_.BeginTurn(now_);
      engine_turns += pace_.runs_engine;
    }
    return engine_turns;
  }

  Instant now_ = Instant() + 1h;
  Instant deadline_;
  HostLoad host_;
  Policy policy_;
  const Pace& pace_ = policy_.pace();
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
    EXPECT_FALSE(policy_.WasLateSince(before));
    *wait = 30ms;
    Run(1ms);
    EXPECT_TRUE(policy_.is_late());
    *wait = 0ms;
    Run(1ms);
    EXPECT_FALSE(policy_.is_late());
    EXPECT_TRUE(policy_.WasLateSince(before));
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
  policy_.OnCommitLoad({.wal_bytes = 3 * kMiB, .wal_wait = 10ms});
  EXPECT_TRUE(pace_.runs_engine && !pace_.congested && !pace_.defers_inits);
  policy_.OnCommitLoad({.wal_bytes = 9 * kMiB, .wal_wait = 30ms});
  EXPECT_TRUE(pace_.congested && pace_.processes_packets);
  policy_.OnCommitLoad({.wal_bytes = 50 * kMiB, .wal_wait = 170ms});
  EXPECT_FALSE(pace_.processes_packets);
}

TEST_F(Load, WhatPiledUpInATakeoverOrAHiccupHardlyLingers) {
  Duration longest{};
  for (host_.packets_wait = 20ms; host_.packets_wait > 0ms; host_.packets_wait -= 2ms, Run(1ms))
    longest = std::max(longest, pace_.linger);
  EXPECT_LE(longest, 1ms);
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

TEST_F(Load, SacksWaitLongerAtTheHighestRatesButLessByWhatTheirPacketsHaveWaited) {
  Run(1s, 170);
  EXPECT_EQ(pace_.extra_sack_delay, 0s);
  Run(1s, 300);
  EXPECT_EQ(pace_.extra_sack_delay, 15ms);
  host_.packets_wait = 6ms;
  Run(100ms, 300);
  EXPECT_EQ(pace_.extra_sack_delay, 9ms);
}

TEST_F(Load, SacksWaitAsLongAsOtherOutputLingers) {
  host_.packets_wait = 1s;
  Run(1s, 45);
  EXPECT_EQ(pace_.extra_sack_delay, pace_.linger - 3500us);
}

TEST_F(Load, SendsAreDelayedWhileInputIsBehindAndLeaveInNoBurst) {
  host_.requests_wait = 20ms;
  Run(100ms);
  EXPECT_NEAR(Milliseconds(pace_.extra_send_delay), 100, 5);
  EXPECT_EQ(pace_.linger, 0s);
  Run(1s);
  EXPECT_EQ(pace_.extra_send_delay, 150ms);
  EXPECT_EQ(pace_.linger, 0s);
  EXPECT_EQ(pace_.requests, Pace::Requests::kAll);
  host_.requests_wait = 0s;
  Run(50ms);
  EXPECT_NEAR(Milliseconds(pace_.extra_send_delay), 100, 5);
  Run(110ms);
  EXPECT_EQ(pace_.extra_send_delay, 0s);
}

TEST_F(Load, OutputLingersWhilePacketsStayBehindButNotUntilAPeerTimesOut) {
  host_.packets_wait = 20ms;
  Run(100ms);
  EXPECT_EQ(pace_.linger, 0s);
  Run(1s);
  EXPECT_NEAR(Milliseconds(pace_.linger), 15, 1);
  host_.packets_wait = 10s;
  Run(100ms);
  EXPECT_EQ(pace_.linger, 45ms);
  policy_.OnCommitLoad({.wal_wait = 40ms});
  Run(10ms);
  EXPECT_EQ(pace_.linger, 25ms);
}

TEST_F(Load, RequestsYieldToWaitingPacketsButKeepALittle) {
  host_.packets_wait = 30ms;
  Run(1ms);
  policy_.OnWorkLoad({.messages = 4000, .sends = 4000});
  policy_.OnPacketProcessed(kMiB);
  policy_.OnRequestsRead(kMiB / 8);
  Run(1ms);
  EXPECT_EQ(pace_.requests, Pace::Requests::kAll);
  policy_.OnRequestsRead(kMiB / 8);
  Run(1ms);
  EXPECT_EQ(pace_.requests, Pace::Requests::kOneReadNowAndThen);
  host_.packets_wait = 0ms;
  Run(1ms);
  EXPECT_EQ(pace_.requests, Pace::Requests::kAll);
}

TEST_F(Load, RequestsThatAreFarBehindGetASendForEachMessageUntilPeersAreAtRisk) {
  WorkLoad work;
  const auto count_sends = [&](int milliseconds) {
    const uint64_t before = work.sends;
    for (; milliseconds > 0; --milliseconds, Run(1ms)) {
      work.messages += 100;
      policy_.OnPacketProcessed(100 * 300);
      for (int count = 0; count < 200 && pace_.requests != Pace::Requests::kOneReadNowAndThen; ++count) {
        ++work.sends;
        policy_.OnRequestsRead(300);
        policy_.OnCommitLoad({});
      }
      policy_.OnWorkLoad(work);
    }
    return work.sends - before;
  };
  count_sends(1000);
  host_.packets_wait = 30ms;
  EXPECT_LT(count_sends(100), 100 * 20);
  count_sends(100);
  EXPECT_NEAR(count_sends(1000), 1000 * 90, 1000 * 10);
  host_.packets_wait = 60ms;
  count_sends(500);
  EXPECT_NEAR(count_sends(1000), 1000 * 50, 1000 * 5);
  host_.packets_wait = 500ms;
  count_sends(500);
  EXPECT_LT(count_sends(1000), 1000 * 20);
}

TEST_F(Load, WhatHasBeenMadeIsSentBeforeMoreIsRead) {
  host_.unsent_packets = 4000;
  host_.threads_wait = 20ms;
  Run(20ms);
  EXPECT_FALSE(pace_.reads_input);
  EXPECT_EQ(policy_.allowance().wait, 20ms);
}

TEST_F(Load, WhatOneSlowCommitReleasesStopsNeitherTheEngineNorTheInput) {
  host_ = {.unsent_packets = 2500, .threads_wait = 10ms};
  EXPECT_EQ(Run(20ms), 20);
  EXPECT_TRUE(pace_.reads_input);
}

TEST_F(Load, RelaysDoNotKeepTheOtherInputFromBeingRead) {
  host_ = {.unsent_packets = 4000, .threads_wait = 20ms};
  Run(90ms);
  EXPECT_TRUE(pace_.takes_relays);
  Run(20ms);
  EXPECT_FALSE(pace_.takes_relays || pace_.reads_input);
  host_ = {.packets_wait = 1s};
  Run(1ms);
  EXPECT_TRUE(pace_.takes_relays && pace_.reads_input);
}

TEST_F(Load, ApplicationsWaitBeforePeersDo) {
  host_.packets_wait = 10ms;
  policy_.OnRequestsRead(kKiB);
  Run(1ms);
  EXPECT_EQ(pace_.requests, Pace::Requests::kOneReadInTurn);
  policy_.OnCommitLoad({.link_fill = 0.5, .packets_yield = true});
  EXPECT_EQ(pace_.requests, Pace::Requests::kOneReadNowAndThen);
  EXPECT_TRUE(pace_.congested && pace_.processes_packets);
  policy_.OnCommitLoad({.link_fill = 1, .packets_yield = true});
  EXPECT_FALSE(pace_.processes_packets);
}

TEST_F(Load, LongRoundsOfItsOwnAreNotBlamedOnTheLink) {
  const auto requests_at_fill = [&](double fill) {
    policy_.OnRequestsRead(kKiB);
    policy_.OnCommitLoad({.link_fill = fill});
    return pace_.requests;
  };
  Run(1s, 300);
  EXPECT_EQ(requests_at_fill(0.6), Pace::Requests::kOneReadNowAndThen);
  for (int round = 0; round < 100; ++round, now_ += 4ms) Run(1ms, 1500);
  EXPECT_EQ(requests_at_fill(0.6), Pace::Requests::kAll);
  EXPECT_EQ(requests_at_fill(0.8), Pace::Requests::kOneReadNowAndThen);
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
}  // namespace hitless::flow
