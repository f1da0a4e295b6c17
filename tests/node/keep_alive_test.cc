#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

using sim::ChunkType;

// A lone primary whose disk freezes while its peer has DATA outstanding.
class FrozenDisk : public testing::Test {
 protected:
  void SetUp() override {
    pair_.Form();
    pair_.Kill(Side::kB);
    pair_.RunFor(1s);
    tag_ = pair_.Open(Side::kA).value();
    pair_.RunFor(100ms);
    pair_.disk_hangs = true;
    pair_.on_packet = [this](Side, const sim::Packet& packet) {
      for (const sim::Chunk& chunk : packet.chunks) ++heard_[chunk.type];
    };
    SendData();
  }

  void SendData() { Send(fuzz::DataChunk(1, fuzz::kWholeMessage, 10)); }
  void SendHeartbeat() { Send({ChunkType::kHeartbeat, 0, {0, 1, 0, 8, 1, 2, 3, 4}}); }
  void Send(sim::Chunk chunk) {
    pair_.FromPeer(Side::kA, tag_, std::move(chunk));
    pair_.RunFor(10ms);
  }

  fuzz::SmallPair pair_;
  uint32_t tag_ = 0;
  std::map<ChunkType, int> heard_;
};

TEST_F(FrozenDisk, PeerHearsThatThePrimaryLivesButNoSack) {
  pair_.RunFor(300ms);
  SendData();
  SendHeartbeat();
  EXPECT_EQ(heard_[ChunkType::kCookieAck], 1);
  EXPECT_EQ(heard_[ChunkType::kHeartbeatAck], 1);
  EXPECT_EQ(heard_[ChunkType::kSack], 0);
}

TEST_F(FrozenDisk, OrdinaryWaitForACommitDrawsNoSignOfLife) {
  pair_.RunFor(100ms);
  SendData();
  SendHeartbeat();
  EXPECT_EQ(heard_[ChunkType::kCookieAck] + heard_[ChunkType::kHeartbeatAck], 0);
}

TEST_F(FrozenDisk, OutageThatLastsIsNotHidden) {
  pair_.RunFor(13s);
  SendData();
  SendHeartbeat();
  EXPECT_EQ(heard_[ChunkType::kCookieAck] + heard_[ChunkType::kHeartbeatAck], 0);
}

// Output keeps leaving, but each packet waits long for room in the log. Only a peer that has timed out needs a sign.
TEST(SlowDisk, PeerWhosePacketsWaitGetsSignsOfLife) {
  fuzz::SmallPair pair;
  pair.Form();
  pair.Kill(Side::kB);
  pair.RunFor(1s);
  std::vector<uint32_t> tags;
  for (pair.peer_port = 6000; pair.peer_port < 6020; ++pair.peer_port) tags.push_back(pair.Open(Side::kA).value());
  pair.RunFor(100ms);
  pair.sound_disk = Side::kA;
  pair.sound_kib_takes = 20us;
  std::map<uint16_t, int> signs;  // by port
  pair.on_packet = [&](Side, const sim::Packet& packet) {
    if (packet.Has(ChunkType::kCookieAck)) ++signs[packet.destination_port];
  };
  for (uint32_t tsn = 1; tsn <= 100; ++tsn, pair.RunFor(pair.tick)) {
    pair.peer_port = 6000;
    pair.FromPeer(Side::kA, tags[0], fuzz::DataChunk(1, sim::kUnordered | fuzz::kWholeMessage, 10));
    for (const uint32_t tag : tags) {
      pair.FromPeer(Side::kA, tag, fuzz::DataChunk(tsn, sim::kUnordered | fuzz::kWholeMessage, 60 * kKiB));
      ++pair.peer_port;
    }
  }
  EXPECT_EQ(signs.size(), 1U);
  EXPECT_GT(signs[6000], 0);
}

// The standby is awaited for up to 1 s, which is longer than a carrier's peer bears silence.
TEST(LargeCommit, LeavesNoPeerUnansweredFor550Ms) {
  fuzz::SmallPair pair;
  pair.configure = [](pair::Config& config) {
    config.slow_standby = 2s;  // This link cannot show that it is carrying the commit.
    config.link_fallback = false;
  };
  pair.Form();
  const uint32_t tag = pair.Open(Side::kA).value();
  pair.RunFor(100ms);
  pair.on_link = [](Bytes& bytes) { bytes.clear(); };
  Duration silence{};
  pair.on_packet = [&](Side, const sim::Packet& packet) {
    EXPECT_FALSE(packet.Has(ChunkType::kSack));
    if (packet.Has(ChunkType::kCookieAck)) silence = 0s;
  };
  constexpr Duration kPeersTimeout = 120ms;
  for (Duration held{}; held < 1020ms; held += kPeersTimeout) {
    ASSERT_LT(silence += kPeersTimeout, 550ms);
    pair.FromPeer(Side::kA, tag, fuzz::DataChunk(1, fuzz::kWholeMessage, 10));
    pair.RunFor(kPeersTimeout);
  }
  EXPECT_EQ(pair.node(Side::kB).role(), Role::kStandby);
}

}  // namespace
}  // namespace hitless::node
