// journal/bug-trials-of-a-bad-port.md

#include <gtest/gtest.h>

#include <set>

#include "small_pair.h"

namespace hitless::node {
namespace {

// Three peers. The primary's way to the last passes only small packets.
class NarrowWay : public testing::Test {
 protected:
  NarrowWay() { pair_.adoption = false; }

  using ChunkType = sim::ChunkType;

  void Begin(bool has_reached_standby = true) {
    pair_.on_packet = [this](Side from, const sim::Packet& packet) { OnPacket(from, packet); };
    pair_.Form();
    for (const IpAddress& address : {*IpAddress::Parse("10.0.1.1"), other_, victim_}) {
      pair_.peer = address;
      tags_[address] = pair_.Open(Side::kA).value();
      if (has_reached_standby) AnswersHeartbeat(Side::kB, address);
    }
    Run(1s);
    narrow_ = true;
    const auto is_convicted = [&] {
      return pair_.node(Side::kA).status().verdict.Fails(Side::kA, pair::Check::kSomePeers);
    };
    for (int turns = 0; turns < 300 && !is_convicted(); ++turns) Run(8ms);
    ASSERT_TRUE(is_convicted());
    Run(50ms);
  }

  void Run(Duration duration) {
    for (; duration > 0s; duration -= 8ms) {
      for (auto& [side, address, information] : std::exchange(questions_, {})) {
        if (pair_.paused != side) Send(side, address, {ChunkType::kHeartbeatAck, 0, information});
      }
      pair_.RunFor(8ms);
    }
  }
  bool AnswersHeartbeat(Side side, const IpAddress& from) {
    return Draws(ChunkType::kHeartbeatAck, side, from,
                 {ChunkType::kHeartbeat, 0, sim::Writer{}.U16(1).U16(8).U32(0).bytes});
  }
  bool TakesData(Side side, const IpAddress& from) {
    return Draws(ChunkType::kSack, side, from, fuzz::DataChunk(1, fuzz::kWholeMessage, 10));
  }

  const IpAddress other_ = *IpAddress::Parse("10.0.1.2"), victim_ = *IpAddress::Parse("10.0.1.3");
  fuzz::SmallPair pair_;
  bool narrow_ = false;

 private:
  void OnPacket(Side from, const sim::Packet& packet) {
    for (const sim::Chunk& chunk : packet.chunks) {
      if (narrow_ && from == Side::kA && pair_.last_destination == victim_ && chunk.value.size() > 600) continue;
      seen_.emplace(chunk.type, pair_.last_destination);
      if (chunk.type == ChunkType::kHeartbeat) questions_.emplace_back(from, pair_.last_destination, chunk.value);
    }
  }
  void Send(Side side, const IpAddress& from, sim::Chunk chunk) {
    pair_.peer = from;
    pair_.FromPeer(side, tags_[from], std::move(chunk));
  }
  bool Draws(ChunkType answer, Side side, const IpAddress& from, sim::Chunk chunk) {
    seen_.clear();
    Send(side, from, std::move(chunk));
    Run(40ms);
    return seen_.contains({answer, from});
  }

  std::map<IpAddress, uint32_t> tags_;
  std::vector<std::tuple<Side, IpAddress, Bytes>> questions_;
  std::set<std::pair<ChunkType, IpAddress>> seen_;
};

TEST_F(NarrowWay, PlaysDeadToThatPeerAlone) {
  Begin();
  EXPECT_FALSE(TakesData(Side::kA, victim_));
  EXPECT_FALSE(AnswersHeartbeat(Side::kA, victim_));
  EXPECT_TRUE(TakesData(Side::kB, victim_));
  EXPECT_TRUE(TakesData(Side::kA, other_));
}

TEST_F(NarrowWay, TakesDataAgainFromAPeerThatIsSlowToLeave) {
  Begin();
  Run(1300ms);
  EXPECT_TRUE(TakesData(Side::kA, victim_));
  EXPECT_FALSE(AnswersHeartbeat(Side::kA, victim_));
}

TEST_F(NarrowWay, AnswersAgainOnceMended) {
  Begin();
  narrow_ = false;
  Run(300ms);
  EXPECT_TRUE(AnswersHeartbeat(Side::kA, victim_));
}

TEST_F(NarrowWay, AnswersAgainWhenTheStandbyHasGone) {
  Begin();
  pair_.paused = Side::kB;
  Run(500ms);
  EXPECT_TRUE(TakesData(Side::kA, victim_));
}

TEST_F(NarrowWay, AnswersAgainAsSoleSurvivorThoughItWasTheStandby) {
  Begin();
  ASSERT_EQ(pair_.Switchover(Side::kA), std::nullopt);
  Run(1s);
  ASSERT_EQ(pair_.node(Side::kA).role(), pair::Role::kStandby);
  EXPECT_FALSE(AnswersHeartbeat(Side::kA, victim_));
  pair_.paused = Side::kB;
  Run(300ms);
  EXPECT_TRUE(AnswersHeartbeat(Side::kA, victim_));
  EXPECT_TRUE(TakesData(Side::kA, victim_));
}

TEST_F(NarrowWay, ServesAPeerThatHasNoOther) {
  Begin(/*has_reached_standby=*/false);
  EXPECT_TRUE(TakesData(Side::kA, victim_));
}

}  // namespace
}  // namespace hitless::node
