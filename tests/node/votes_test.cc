#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

#include "small_pair.h"

namespace hitless::node {
namespace {

// Ten honest peers, and one switch with fifteen addresses that ignores some of the primary's probes.
class RogueSwitch : public testing::Test {
 protected:
  void Play(bool self_test, const std::function<bool(const sim::Chunk&)>& ignores) {
    const IpNetwork rogue = *IpNetwork::Parse("10.0.2.0/24");
    pair_.named_peers = {{.name = "rogue", .addresses = {rogue}, .self_test = self_test}};
    std::vector<std::tuple<Side, IpAddress, Bytes>> questions;
    pair_.on_packet = [&](Side from, const sim::Packet& packet) {
      for (const sim::Chunk& chunk : packet.chunks) {
        const bool ignored = from == Side::kA && rogue.Contains(pair_.last_destination) && ignores(chunk);
        if (chunk.type != sim::ChunkType::kHeartbeat || ignored) continue;
        questions.emplace_back(from, pair_.last_destination, chunk.value);
      }
    };
    pair_.Form();
    std::map<IpAddress, uint32_t> tags;
    for (int step = 0; step < 1000; ++step) {
      if (step < 25) {
        pair_.peer = *IpAddress::Parse(fmt::format("10.0.{}.{}", step < 10 ? 1 : 2, step + 1));
        tags[pair_.peer] = pair_.Open(Side::kA).value();
      }
      for (auto& [side, address, information] : std::exchange(questions, {})) {
        pair_.peer = address;
        pair_.FromPeer(side, tags[address], {sim::ChunkType::kHeartbeatAck, 0, information});
      }
      pair_.RunFor(8ms);
      ASSERT_EQ(pair_.node(Side::kA).role(), Role::kPrimary);
    }
  }
  static bool IsLarge(const sim::Chunk& probe) { return probe.value.size() > 600; }

  fuzz::SmallPair pair_;
};

TEST_F(RogueSwitch, HasOneVoteOnWhetherLargePacketsPass) {
  Play(/*self_test=*/true, IsLarge);
  EXPECT_FALSE(pair_.node(Side::kA).status().is_protected);
}

TEST_F(RogueSwitch, HasOneVoteOnWhetherThePortLosesPackets) {
  std::mt19937 dice;
  Play(/*self_test=*/true, [&](const sim::Chunk&) { return dice() % 4 != 0; });
}

TEST_F(RogueSwitch, CanBeLeftOutOfTheSelfTest) {
  Play(/*self_test=*/false, IsLarge);
  EXPECT_TRUE(pair_.node(Side::kA).status().is_protected);
}

}  // namespace
}  // namespace hitless::node
