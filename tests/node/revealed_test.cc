// What a machine's note of how much it has revealed adds to its WAL.
#include "wal_fixture.h"

namespace hitless::node {
namespace {

class AfterARestart : public WalOnDisk {
 protected:
  void Serve(bool single) {
    pair.wal_always = pair.writes_spools = true;
    if (single) pair.configure = [](pair::Config& config) { config.single = true; };
    single ? pair.Start(Side::kA) : pair.Form();
    pair.RunFor(1s);
    ReceiveTwoMessages();
  }
  void Restart(std::initializer_list<Side> sides) {
    for (const Side side : kSides) pair.Kill(side);
    for (const Side side : sides) pair.Start(side);
    pair.RunFor(200ms);
  }
  pair::Reason reason() { return pair.node(Side::kA).status().reading.record->reason; }
  // The peer has had nothing yet, and says so whenever it is asked.
  Duration WaitOfANewSend() {
    bool is_sent = false, is_asked = true;
    const uint32_t first_tsn = pair.initial_tsn();
    pair.on_packet = [&](Side, const sim::Packet& packet) {
      for (const sim::Chunk& chunk : packet.chunks) {
        if (chunk.type == sim::ChunkType::kData)
          (sim::Reader{chunk.value}.U32() == first_tsn ? is_sent : is_asked) = true;
      }
    };
    pair.Bid(Side::kA, {2}, kMiB);
    pair.RunFor(100ms);
    const AssociationId id = pair.node(Side::kA).Describe({}, 1).at(0).id;
    pair.FromApplication(Side::kA, mailbox::frame::Send{{1}, {id, 0, AsBytes("new")}});
    Duration waited{};
    for (; !is_sent && waited < 10s; waited += 8ms, pair.RunFor(8ms)) {
      const Bytes sack = sim::Writer{}.U32(first_tsn - 1).U32(65536).U16(0).U16(1).U32(first_tsn - (1u << 24)).bytes;
      if (std::exchange(is_asked, false)) pair.FromPeer(Side::kA, tag, {sim::ChunkType::kSack, 0, sack});
    }
    pair.on_packet = [](Side, const sim::Packet&) {};
    return waited;
  }
};

TEST_F(AfterARestart, OfBothProcessesNewSendsWaitForNoQuietTime) {
  pair.recalls_revealed = true;
  Serve(/*single=*/false);
  Restart({Side::kA, Side::kB});
  ASSERT_EQ(reason(), pair::Reason::kResumed);
  EXPECT_LT(WaitOfANewSend(), 500ms);
}

TEST_F(AfterARestart, ThatLeavesNoNoteNewSendsWaitForTheQuietTime) {
  Serve(/*single=*/false);
  Restart({Side::kA, Side::kB});
  ASSERT_EQ(reason(), pair::Reason::kResumed);
  const Duration waited = WaitOfANewSend();
  EXPECT_TRUE(3s < waited && waited < 6s) << Milliseconds(waited);
}

TEST_F(AfterARestart, InTheQuietTimeOfAnEarlierOneNewSendsStillWait) {
  Serve(/*single=*/true);
  Restart({Side::kA});
  pair.recalls_revealed = true;
  Restart({Side::kA});
  ASSERT_EQ(reason(), pair::Reason::kResumed);
  EXPECT_GT(WaitOfANewSend(), 3s);
}

TEST_F(AfterARestart, ASingleGatewayResumesNoWalThatWasPutBack) {
  pair.recalls_revealed = true;
  Serve(/*single=*/true);
  const fuzz::SmallPair::Wal earlier = pair.wal(Side::kA);
  ASSERT_TRUE(IsSackedWithin(100ms));
  pair.wal(Side::kA) = earlier;
  Restart({Side::kA});
  EXPECT_NE(reason(), pair::Reason::kResumed);
  EXPECT_EQ(pair.spooled_messages, 2u);
}

TEST_F(AfterARestart, ASingleGatewayServesNoLineageThatItHasEnded) {
  pair.recalls_revealed = true;
  Serve(/*single=*/true);
  const fuzz::SmallPair::Wal earlier = pair.wal(Side::kA);
  pair.wal(Side::kA).clear();
  Restart({Side::kA});
  pair.wal(Side::kA) = earlier;
  Restart({Side::kA});
  EXPECT_NE(reason(), pair::Reason::kResumed);
}

TEST_F(AfterARestart, APairResumesNoLogsThatWereBothPutBack) {
  pair.recalls_revealed = true;
  Serve(/*single=*/false);
  const pair::Reading record = pair.arbiter();
  const std::array earlier{pair.wal(Side::kA), pair.wal(Side::kB)};
  ASSERT_TRUE(IsSackedWithin(100ms));
  for (const Side side : kSides) pair.wal(side) = earlier[Index(side)];
  pair.arbiter() = record;
  Restart({Side::kA, Side::kB});
  pair.RunFor(5s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
}

TEST_F(AfterARestart, ALonePrimaryResumesNoWalThatWasPutBack) {
  pair.recalls_revealed = true;
  Serve(/*single=*/false);
  pair.Kill(Side::kB);
  ASSERT_TRUE(IsSackedWithin(1s));
  const pair::Reading record = pair.arbiter();
  const fuzz::SmallPair::Wal earlier = pair.wal(Side::kA);
  ASSERT_TRUE(IsSackedWithin(100ms));
  pair.wal(Side::kA) = earlier;
  pair.arbiter() = record;
  Restart({Side::kA});
  pair.RunFor(5s);
  EXPECT_EQ(reason(), pair::Reason::kColdStart);
}

}  // namespace
}  // namespace hitless::node
