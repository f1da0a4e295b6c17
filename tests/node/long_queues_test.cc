// Many associations that hold much end at once, or have their holes filled.
#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

namespace frame = mailbox::frame;
using sim::ChunkType;

class LongQueues : public testing::Test {
 protected:
  static constexpr uint16_t kFirstPort = 6000;
  static constexpr uint16_t kCrowd = 40;
  static constexpr uint32_t kQueued = 100;
  static constexpr size_t kSize = 8 * kKiB;

  void Open() {
    pair.Form();
    pair.Bid(Side::kA, {1}, 0);
    for (pair.peer_port = kFirstPort; pair.peer_port <= kFirstPort + kCrowd; ++pair.peer_port)
      tags_.push_back(pair.Open(Side::kA).value());
    for (const sctp::AssociationStatus& each : pair.node(Side::kA).Describe({}, kCrowd)) ids_.push_back(each.id);
    pair.RunFor(500ms);
    pair.on_packet = [this](Side, const sim::Packet& packet) {
      const int index = packet.destination_port - kFirstPort;
      for (const sim::Chunk& chunk : packet.chunks) {
        ++heard[{index, chunk.type}];
        if (chunk.type == ChunkType::kSack) acknowledged[index] = sim::Reader(chunk.value).U32();
      }
    };
  }
  // The last association is a bystander.
  void Send(uint16_t index, const sim::Chunk& chunk) {
    pair.peer_port = kFirstPort + index;
    pair.FromPeer(Side::kA, tags_[index], chunk);
  }
  static sim::Chunk Message(uint32_t tsn, size_t size) {
    Bytes value = sim::Writer{}.U32(tsn).U16(0).U16(tsn - 1).U32(3).bytes;
    value.resize(value.size() + size);
    return {ChunkType::kData, fuzz::kWholeMessage, value};
  }
  void HoldBehindHoles() {
    for (uint16_t index = 0; index < kCrowd; ++index, pair.RunFor(100ms)) {
      for (uint32_t tsn = 2; tsn <= kQueued; ++tsn) Send(index, Message(tsn, kSize));
    }
    ASSERT_GT(store().held_bytes(), kCrowd * (kQueued - 1) * kSize);
    heard.clear();
  }
  void FillHoles() {
    for (uint16_t index = 0; index < kCrowd; ++index) Send(index, Message(1, 10));
  }
  void QueueSend(AssociationId id) {
    const Bytes payload(kSize);
    pair.BeforeNextTurn(Side::kA, frame::Send{request_ = request_.next(), {.association = id, .payload = payload}});
  }
  void FillSendQueues() {
    for (const AssociationId id : ids_) {
      for (uint32_t count = 0; count < kQueued; ++count) QueueSend(id);
      pair.RunFor(pair.tick);
    }
    ASSERT_GT(store().outbound_bytes(), kCrowd * kQueued * kSize);
  }
  void AbortAll() {
    for (const AssociationId id : ids_)
      pair.BeforeNextTurn(Side::kA, frame::Close{request_ = request_.next(), id, /*abort=*/true});
  }
  void ExpectThatTheBystanderIsServed() {
    for (const uint32_t tsn : {1, 2}) Send(kCrowd, Message(tsn, 10));
    pair.RunFor(8 * pair.tick);
    EXPECT_GT((heard[{kCrowd, ChunkType::kSack}]), 0);
  }
  const sctp::Store& store(Side side = Side::kA) const { return pair.node(side).store(); }
  AssociationId last_id() const { return ids_.back(); }

  fuzz::SmallPair pair;
  std::map<std::pair<int, ChunkType>, int> heard;
  std::map<int, uint32_t> acknowledged;

 private:
  std::vector<uint32_t> tags_;
  std::vector<AssociationId> ids_;
  RequestNumber request_;
};

TEST_F(LongQueues, BystanderOvertakesTheHolesThatFill) {
  Open();
  HoldBehindHoles();
  FillHoles();
  ExpectThatTheBystanderIsServed();
  EXPECT_GT(store().held_bytes(), 0U);
  pair.RunFor(1s);
  EXPECT_EQ(store().held_bytes(), 0U);
}

TEST_F(LongQueues, FillersAreAcknowledgedBeforeTheirQueuesAreDelivered) {
  Open();
  HoldBehindHoles();
  FillHoles();
  pair.RunFor(8 * pair.tick);
  EXPECT_GT(store().held_bytes(), kCrowd / 2 * kQueued * kSize);
  for (uint16_t index = 0; index < kCrowd; ++index) EXPECT_EQ(acknowledged[index], kQueued);
}

TEST_F(LongQueues, MessagesBehindABystandersHoleDoNotWaitForTheEndsOfOthers) {
  Open();
  FillSendQueues();
  for (uint32_t tsn = 2; tsn <= 10; ++tsn) Send(kCrowd, Message(tsn, kSize));
  AbortAll();
  Send(kCrowd, Message(1, 10));
  pair.RunFor(8 * pair.tick);
  EXPECT_GT(store().associations(), kCrowd / 2);
  EXPECT_EQ(store().held_bytes(), 0U);
}

TEST_F(LongQueues, SuccessorDeliversWhatWasOwed) {
  Open();
  HoldBehindHoles();
  FillHoles();
  pair.RunFor(8 * pair.tick);
  ASSERT_GT(store(Side::kB).held_bytes(), 0U);
  pair.Kill(Side::kA);
  pair.RunFor(2s);
  EXPECT_EQ(store(Side::kB).held_bytes(), 0U);
  EXPECT_EQ(store(Side::kB).associations(), kCrowd + 1U);
}

TEST_F(LongQueues, NothingIsOwedBesideAMateThatWouldNotDeliverIt) {
  pair.formats[Index(Side::kB)] = FormatLevel::k3_0;
  Open();
  HoldBehindHoles();
  FillHoles();
  for (int turns = 0; turns < 100; ++turns, pair.RunFor(pair.tick)) {
    const auto has_hole = [](const sctp::Tcb& tcb) { return !tcb.inbound.received.ranges().empty(); };
    const sctp::TcbTable& table = store().table();
    for (const sctp::Tcb* tcb = table.After({}); tcb; tcb = table.After(tcb->id))
      ASSERT_EQ(has_hole(*tcb), !tcb->held.empty());
  }
}

TEST_F(LongQueues, AbortsWaitWhileTheEarlierOnesAreNotCommitted) {
  Open();
  FillSendQueues();
  pair.connection_backlog = 16 * kMiB;  // The log is held up.
  AbortAll();
  pair.RunFor(150ms);
  EXPECT_GT(store().associations(), kCrowd / 2);
  pair.connection_backlog = 0;
  pair.RunFor(1s);
  EXPECT_EQ(store().associations(), 1U);
}

TEST_F(LongQueues, PeersAbortsAreTakenOverManyTurns) {
  Open();
  FillSendQueues();
  for (uint16_t index = 0; index < kCrowd; ++index) Send(index, {ChunkType::kAbort, 0, {}});
  ExpectThatTheBystanderIsServed();
  EXPECT_GT(store().associations(), kCrowd / 2);
  pair.RunFor(1s);
  EXPECT_EQ(store().associations(), 1U);
}

TEST_F(LongQueues, ApplicationsAbortsAreCarriedOutOverManyTurnsAndByASuccessor) {
  Open();
  FillSendQueues();
  AbortAll();
  ExpectThatTheBystanderIsServed();
  EXPECT_GT(store(Side::kB).associations(), kCrowd / 2);
  pair.Kill(Side::kA);
  pair.RunFor(2s);
  EXPECT_EQ(store(Side::kB).associations(), 1U);
  EXPECT_EQ(store(Side::kB).outbound_bytes(), 0U);
}

TEST_F(LongQueues, AssociationWhoseAbortWaitsTakesNoSend) {
  Open();
  FillSendQueues();
  AbortAll();
  QueueSend(last_id());
  pair.RunFor(pair.tick);
  EXPECT_EQ(pair.node(Side::kA).counters().mailbox.sends_returned, 1U);
}

TEST_F(LongQueues, AbortsDoNotWaitBesideAMateThatCouldNotFinishThem) {
  pair.formats[Index(Side::kB)] = FormatLevel::k3_0;
  Open();
  FillSendQueues();
  AbortAll();
  EXPECT_EQ(store().associations(), 1U);
}

}  // namespace
}  // namespace hitless::node
