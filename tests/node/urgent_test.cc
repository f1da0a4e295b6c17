// What is worth a turn of its own, or a sync.

#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

namespace frame = mailbox::frame;
using Input = Node::Input;

class Urgent : public testing::Test {
 protected:
  Urgent() {
    pair.suspect_after = 28ms;  // The lease then lasts, whichever node's heartbeat comes first.
    pair.wal_slack = kMiB;
    pair.configure = [](pair::Config& config) { config.heartbeat_interval = 4ms; };
    pair.Form();
    pair.tick = 500us;
    pair.Bid(Side::kA, kInstance, 65536);
    pair.Greet(Side::kB, "echo");
    for (int pings = 0; pings < 30; ++pings) Idle(10ms);
  }

  void Idle(Duration duration) {
    for (const Side side : kSides) pair.BeforeNextTurn(side, kPing);
    pair.RunFor(duration);
  }

  // Returns whether the turn seals a batch.
  bool Commit(bool hurries) {
    const uint64_t before = pair.node(Side::kA).counters().link_batches;
    pair.BeforeNextTurn(Side::kA, frame::Commit{.first = {++requests}, .checkpoint = Bytes(4)});
    if (hurries) pair.BeforeNextTurn(Side::kA, frame::Hurry{});
    pair.RunFor(pair.tick);
    return pair.node(Side::kA).counters().link_batches > before;
  }

  static constexpr mailbox::InstanceId kInstance{1};
  static constexpr frame::Ping kPing{.instance = kInstance};
  fuzz::SmallPair pair;
  uint64_t requests = 0;
};

TEST_F(Urgent, PingNeedsATurnOnlyIfItDiffersFromTheLast) {
  ASSERT_TRUE(pair.node(Side::kA).is_calm());
  EXPECT_EQ(pair.BeforeNextTurn(Side::kA, kPing), Input::kRoutine);
  EXPECT_EQ(pair.BeforeNextTurn(Side::kA, frame::Credit{1}), Input::kNews);
  frame::Ping ping = kPing;
  ping.outlived = {1};
  EXPECT_EQ(pair.BeforeNextTurn(Side::kA, ping), Input::kNews);
  ping.occupation = frame::Occupation::kAtRest;
  EXPECT_EQ(pair.BeforeNextTurn(Side::kA, ping), Input::kNews);
  EXPECT_EQ(pair.BeforeNextTurn(Side::kA, ping), Input::kRoutine);
}

TEST_F(Urgent, EveryPingNeedsATurnWhileTheMateIsSilent) {
  pair.paused = Side::kB;
  Idle(15ms);
  EXPECT_EQ(pair.BeforeNextTurn(Side::kA, kPing), Input::kNews);
}

TEST_F(Urgent, HeartbeatNeedsATurnIfItSaysSomethingNew) {
  pair.heartbeats_with_news = 0;
  Idle(20ms);
  EXPECT_EQ(pair.heartbeats_with_news, 0);
  pair.SetMaintenance(Side::kB, true);
  Idle(2 * pair.tick);
  EXPECT_GT(pair.heartbeats_with_news, 0);
}

TEST_F(Urgent, HeartbeatNeedsNoTurnForTheOutcomesOfProbes) {
  uint32_t probes = 0;
  pair.on_heartbeat = [&](Bytes& bytes) {
    ByteView rest = bytes;
    pair::Heartbeat heartbeat = *DecodeRecordAs<pair::Heartbeat>(*TakeRecord(rest));
    heartbeat.node_status.samples.count = heartbeat.node_status.fitness.answers = ++probes;
    bytes.clear();
    AppendRecord(bytes, heartbeat);
  };
  pair.heartbeats_with_news = 0;
  Idle(20ms);
  EXPECT_GT(probes, 0);
  EXPECT_EQ(pair.heartbeats_with_news, 0);
}

TEST_F(Urgent, HeartbeatNeedsATurnIfTheLeaseRunsLow) {
  pair.carries_heartbeats = [](pair::Network) { return false; };
  Idle(8ms);
  pair.carries_heartbeats = [](pair::Network) { return true; };
  pair.heartbeats_with_news = 0;
  Idle(5ms);
  EXPECT_GT(pair.heartbeats_with_news, 0);
}

TEST_F(Urgent, CommitThatAThreadWaitsForGathersNoOthers) {
  if (!fuzz::SmallPair::kAsShipped) GTEST_SKIP() << "Without a WAL nothing gathers.";
  EXPECT_TRUE(Commit(/*hurries=*/false));
  EXPECT_FALSE(Commit(/*hurries=*/false));
  EXPECT_TRUE(Commit(/*hurries=*/true));
  EXPECT_FALSE(Commit(/*hurries=*/false));
}

// The primary has a turn only when it expects to release output, as between two rounds.
class BetweenRounds : public Urgent {
 protected:
  // Returns how long a commit waits.
  Duration TimeCommit() {
    pair.disk_stalls.reset();
    Idle(5ms);
    pair.disk_stalls = late_disk;
    Commit(/*hurries=*/true);
    const auto released = [&] { return pair.node(Side::kA).counters().commit.counts; };
    const auto before = released();
    if (!has_every_turn) {
      pair.skips_turn = [&](Node& node, Instant now) {
        const bool skips = node.NextRelease(now) > now;
        turns += !skips && node.role() == Role::kPrimary;
        return skips;
      };
    }
    Duration waited{};
    for (; released() == before && waited < 10ms; waited += pair.tick) pair.RunFor(pair.tick);
    return waited;
  }

  void ExpectOneTurnToBeAsQuickAsAll() {
    const Duration with_every_turn = TimeCommit();
    ASSERT_GT(with_every_turn, pair.tick);
    has_every_turn = false;
    EXPECT_EQ(TimeCommit(), with_every_turn);
    EXPECT_EQ(turns, 1);
  }

  std::optional<Side> late_disk;
  bool has_every_turn = true;
  int turns = 0;
};

TEST_F(BetweenRounds, OnlyTheLastReportOfACommitNeedsATurn) {
  pair.sync_takes = 1ms;
  ExpectOneTurnToBeAsQuickAsAll();
}

TEST_F(BetweenRounds, OutputLeavesWhenTheGraceOfALateDiskEnds) {
  late_disk = Side::kB;
  ExpectOneTurnToBeAsQuickAsAll();
}

class DealtBetweenRounds : public testing::Test {
 protected:
  void SetUp() override {
    pair.forks = true;
    pair.Form();
    const std::optional<uint32_t> tag = pair.Open(Side::kA);
    ASSERT_TRUE(tag);
    pair.RunFor(100ms);
    pair.gathers = true;
    held_before = pair.node(Side::kA).store().inbound_bytes();
    pair.FromPeer(Side::kA, *tag, fuzz::DataChunk(1, fuzz::kWholeMessage, 10));
    pair.RunFor(2 * pair.tick);
    ASSERT_FALSE(HasMessage(Side::kA));
  }

  bool HasMessage(Side side) const { return pair.node(side).store().inbound_bytes() > held_before; }

  fuzz::SmallPair pair;
  size_t held_before = 0;
};

TEST_F(DealtBetweenRounds, PacketWaitsForTheRoundsFork) {
  pair.gathers = false;
  pair.RunFor(pair.tick);
  EXPECT_TRUE(HasMessage(Side::kA));
}

TEST_F(DealtBetweenRounds, PacketIsHandedOverInASwitchover) {
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  pair.RunFor(100ms);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  EXPECT_TRUE(HasMessage(Side::kB));
}

}  // namespace
}  // namespace hitless::node
