// A primary whose packets wait for longer than the peers' timers; see journal/triage.md.

#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

class SwampedPrimary : public testing::Test {
 protected:
  static constexpr uint32_t kFlood = 3000;

  // One association's flood is waiting, and the answers to what has been taken are slow to leave.
  void SetUp() override {
    pair_.tick = 1ms;
    pair_.Form();
    const uint32_t flooding = pair_.Open(Side::kA).value_or(0);
    ++pair_.peer_port;
    tag_ = pair_.Open(Side::kA).value_or(0);
    pair_.RunFor(100ms);
    pair_.OnHostLoad(Side::kA, {.packets_wait = 100ms, .threads_wait = 8ms});
    pair_.RunFor(2ms);
    --pair_.peer_port;
    for (uint32_t tsn = 1; tsn <= kFlood; ++tsn) pair_.FromPeer(Side::kA, flooding, Message(tsn));
    ++pair_.peer_port;
    pair_.on_packet = [this](Side, const sim::Packet& packet) {
      if (packet.tag != 1) return;  // A stateless probe has another.
      for (const sim::Chunk& chunk : packet.chunks) taken_before_.try_emplace(chunk.type, taken());
    };
  }

  static sim::Chunk Message(uint32_t tsn) { return fuzz::DataChunk(tsn, sim::kUnordered | fuzz::kWholeMessage, 10); }
  void Send(sim::Chunk chunk) { pair_.FromPeer(Side::kA, tag_, std::move(chunk)); }
  const sctp::Counters& counters() const { return pair_.node(Side::kA).counters().sctp; }
  uint64_t taken() const { return counters().messages_received; }

  fuzz::SmallPair pair_;
  uint32_t tag_ = 0;
  std::map<sim::ChunkType, uint64_t> taken_before_;  // the first such chunk left
};

TEST_F(SwampedPrimary, AnswersAHeartbeatBeforeItTakesNewData) {
  Send({sim::ChunkType::kHeartbeat, 0, {0, 1, 0, 8, 1, 2, 3, 4}});
  pair_.RunFor(300ms);
  EXPECT_LT(taken_before_.at(sim::ChunkType::kHeartbeatAck), kFlood / 2);
  EXPECT_EQ(taken(), kFlood);
}

TEST_F(SwampedPrimary, FinishesACloseBeforeItTakesNewData) {
  Send({sim::ChunkType::kShutdown, 0, sim::Writer{}.U32(pair_.initial_tsn() - 1).bytes});
  pair_.RunFor(300ms);
  EXPECT_LT(taken_before_.at(sim::ChunkType::kShutdownAck), kFlood / 2);
}

TEST_F(SwampedPrimary, SpendsNothingOnCopiesOfDataThatWaits) {
  const uint64_t before = counters().packets_received - taken();
  for (int copy = 0; copy < 500; ++copy) Send(Message(1 + copy % 2));
  pair_.RunFor(300ms);
  EXPECT_EQ(taken(), kFlood + 2);
  EXPECT_LT(counters().packets_received - before, kFlood + 100);  // with the answers to its probes
}

TEST_F(SwampedPrimary, AnswersACopyOfDataThatItHasTaken) {
  Send(Message(1));
  pair_.RunFor(300ms);
  taken_before_.clear();
  Send(Message(1));
  pair_.RunFor(100ms);
  EXPECT_TRUE(taken_before_.contains(sim::ChunkType::kSack));
}

TEST_F(SwampedPrimary, LetsNoAbortOvertakeItsAssociationsData) {
  Send(Message(1));
  Send({sim::ChunkType::kAbort, 0, {}});
  pair_.RunFor(300ms);
  EXPECT_EQ(taken(), kFlood + 1);
  EXPECT_EQ(counters().associations_failed, 1U);
}

}  // namespace
}  // namespace hitless::node
