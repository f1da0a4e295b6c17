#include "node/tail.h"

#include <gtest/gtest.h>

#include "support/scripted_peer.h"

namespace hitless::node {
namespace {

class Overheard : public ::testing::Test {
 protected:
  Overheard() { peer.Connect(); }

  void Hear(uint32_t tsn, Duration at) {
    tail.Keep(AwakeTime(at), {peer.route, peer.Build(peer.gateway_tag, peer.Data(tsn, "x"))});
  }
  void Sift(AwakeTime time) {
    const size_t due = tail.BatchesBefore(time);
    for (size_t batch = 0; batch < due; ++batch) tail.Sift(batch);
    tail.EndSifting(due);
  }
  void Log(uint32_t tsn) { peer.Send(peer.Data(tsn, "x")); }

  sctp::testing::Gateway gateway{sctp::testing::ListeningConfig()};
  sctp::testing::ScriptedPeer peer{gateway};
  Tail tail{gateway.standby_store()};
};

TEST_F(Overheard, SuccessorGetsOnlyWhatTheLogLacksInTheOrderOfArrival) {
  for (const uint32_t tsn : {1, 2, 3, 4, 5}) Hear(tsn, tsn * 1ms);
  Log(1);
  Sift(AwakeTime(4ms));
  Log(3);  // late, after it was sifted
  Log(4);
  PacketQueue replay = tail.Take(AwakeTime(5ms), kLongAgoAwake);
  ASSERT_EQ(replay.size(), 2u);
  EXPECT_EQ(replay.front().arrived_at, AwakeTime(2ms));
  replay.Pop();
  EXPECT_EQ(replay.front().arrived_at, AwakeTime(5ms));
}

TEST_F(Overheard, HeartbeatIsReplayedOnlyIfThePrimaryMayNotHaveAnsweredIt) {
  const Bytes heartbeat = peer.Build(peer.gateway_tag, peer.Heartbeat());
  for (const Duration at : {1ms, 9ms}) tail.Keep(AwakeTime(at), {peer.route, heartbeat});
  const PacketQueue replay = tail.Take(AwakeTime(10ms), AwakeTime(5ms));
  ASSERT_EQ(replay.size(), 1u);
  EXPECT_EQ(replay.front().arrived_at, AwakeTime(9ms));
}

TEST_F(Overheard, OnlyWhatTheLogLackedIsLeftToExpire) {
  for (const uint32_t tsn : {1, 2}) Hear(tsn, tsn * 1ms);
  Log(2);
  Sift(AwakeTime(1s));
  int expired = 0;
  tail.Expire(AwakeTime(1s), [&](const sctp::Datagram&) { ++expired; });
  EXPECT_EQ(expired, 1);
}

// Each millisecond brings 100 packets, and the log has them 50 ms later.
TEST_F(Overheard, LogThatIsAlwaysLateLeavesFewPacketsToExpire) {
  constexpr uint32_t kPerMs = 100, kLagMs = 50, kForMs = 400;
  uint32_t expired = 0;
  for (uint32_t ms = 0; ms < kForMs; ++ms) {
    for (uint32_t count = 0; count < kPerMs; ++count) Hear(ms + 1, ms * 1ms);
    if (ms >= kLagMs) Log(ms + 1 - kLagMs);
    if (ms % 2 == 0) Sift(AwakeTime(ms * 1ms) - 20ms);
    tail.Expire(AwakeTime(ms * 1ms) - 40ms, [&](const sctp::Datagram&) { ++expired; });
  }
  EXPECT_LT(expired, kPerMs * kForMs / 4);
}

}  // namespace
}  // namespace hitless::node
