#include "node/input_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "small_pair.h"

namespace hitless::node {
namespace {

class WaitingPackets : public testing::Test {
 protected:
  // Each is known by its time of arrival.
  AwakeTime Push(InputQueue& queue, uint8_t tag, size_t size) {
    Bytes packet(size);
    packet[7] = tag;
    queue.Push(now_ += 1us, {{}, packet}, sctp::Arrival::kDirect);
    return now_;
  }
  static size_t PacketsBefore(InputQueue& queue, AwakeTime packet) {
    size_t count = 0;
    for (; queue.front().arrived_at != packet; queue.Pop()) ++count;
    return count;
  }

  AwakeTime now_;
};

TEST_F(WaitingPackets, NoneOvertakesOneOfItsOwnAssociation) {
  InputQueue queue({});
  std::mt19937 dice;
  std::map<uint8_t, AwakeTime> latest;
  for (int step = 0; step < 100'000; ++step) {
    if (queue.size() <= dice() % 60) {
      Push(queue, dice() % (1 + dice() % 30), 12 + dice() % 1400);
      continue;
    }
    const PacketQueue::Entry& entry = queue.front();
    ASSERT_LT(std::exchange(latest[entry.packet[7]], entry.arrived_at), entry.arrived_at);
    queue.Pop();
  }
}

TEST_F(WaitingPackets, QuietAssociationsTakeAtMostEveryOtherTurn) {
  InputQueue queue({});
  for (int count = 0; count < 9; ++count) Push(queue, 1, 5000);
  const AwakeTime last = Push(queue, 1, 5000);
  for (uint8_t tag = 2; tag < 200; ++tag) Push(queue, tag, 100);
  EXPECT_EQ(PacketsBefore(queue, last), 19);
}

TEST_F(WaitingPackets, InitOvertakesNothing) {
  InputQueue queue({});
  for (int count = 0; count < 10; ++count) Push(queue, 1, 5000);
  EXPECT_EQ(PacketsBefore(queue, Push(queue, 0, 100)), 10);
}

TEST_F(WaitingPackets, NothingOvertakesAReplay) {
  PacketQueue replay;
  for (int count = 0; count < 10; ++count) replay.Push(now_, {{}, Bytes(100)}, sctp::Arrival::kReplayed);
  InputQueue queue(std::move(replay));
  EXPECT_EQ(PacketsBefore(queue, Push(queue, 1, 100)), 10);
}

TEST(Primary, CloseDoesNotWaitBehindAnotherAssociationsBurst) {
  constexpr uint32_t kMessages = 1000;
  fuzz::SmallPair pair;
  pair.Form();
  const uint16_t closing_port = pair.peer_port;
  const uint32_t closing = pair.Open(Side::kA).value();
  const Bytes acknowledged = sim::Writer{}.U32(pair.initial_tsn() - 1).bytes;
  ++pair.peer_port;
  const uint32_t bursting = pair.Open(Side::kA).value();
  pair.RunFor(100ms);

  pair.connection_backlog = 16 * kMiB;  // The log is held up.
  for (uint32_t tsn = 1; tsn <= kMessages; ++tsn) {
    pair.FromPeer(Side::kA, bursting, fuzz::DataChunk(tsn, sim::kUnordered | fuzz::kWholeMessage, 1000));
    if (tsn % 50 == 0) pair.RunFor(1ms);
  }
  pair.peer_port = closing_port;
  pair.FromPeer(Side::kA, closing, {sim::ChunkType::kShutdown, 0, acknowledged});
  pair.connection_backlog = 0;

  const uint64_t& received = pair.node(Side::kA).counters().sctp.messages_received;
  uint64_t received_by_answer = kMessages;
  pair.on_packet = [&](Side, const sim::Packet& packet) {
    const bool answers = packet.tag == 1 && packet.Has(sim::ChunkType::kShutdownAck);  // A stateless probe has another.
    if (answers) received_by_answer = std::min(received_by_answer, received);
  };
  pair.RunFor(100ms);
  EXPECT_EQ(received, kMessages);
  EXPECT_LT(received_by_answer, kMessages / 2);
}

TEST(Primary, PassesThePacketsThatWaitOnToItsSuccessorInASwitchover) {
  constexpr uint32_t kMessages = 3000;
  fuzz::SmallPair pair;
  pair.Form();
  const uint32_t tag = pair.Open(Side::kA).value();
  pair.RunFor(3s);
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  for (uint32_t tsn = 1; tsn <= kMessages; ++tsn)
    pair.FromPeer(Side::kA, tag, fuzz::DataChunk(tsn, sim::kUnordered | fuzz::kWholeMessage, 400));
  const auto received = [&](Side side) { return pair.node(side).counters().sctp.messages_received; };
  pair.RunFor(500ms);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  ASSERT_LT(received(Side::kA), kMessages);
  EXPECT_EQ(received(Side::kA) + received(Side::kB), kMessages);
}

TEST(Primary, PassesOnWhatItsShardsHaveLeftInASwitchoverBetweenRounds) {
  fuzz::SmallPair pair;
  pair.forks = true;
  pair.Form();
  const uint32_t tag = pair.Open(Side::kA).value();
  const Bytes acknowledged = sim::Writer{}.U32(pair.initial_tsn() - 1).bytes;
  pair.RunFor(3s);
  bool is_answered = false;
  pair.on_packet = [&](Side, const sim::Packet& packet) {
    is_answered |= packet.tag == 1 && packet.Has(sim::ChunkType::kShutdownAck);
  };
  pair.gathers = true;
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  pair.FromPeer(Side::kA, tag, {sim::ChunkType::kShutdown, 0, acknowledged});
  pair.RunFor(20ms);
  pair.gathers = false;
  pair.RunFor(50ms);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  EXPECT_TRUE(is_answered);
}

}  // namespace
}  // namespace hitless::node
