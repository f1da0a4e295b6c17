#include <fmt/core.h>
#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

// A pair whose peer answers heartbeats, and whose standby's port has been dropping the large ones.
class StandbyWithBrokenPort : public testing::Test {
 protected:
  void SetUp() override {
    pair_.on_packet = [this](Side from, const sim::Packet& packet) {
      for (const sim::Chunk& chunk : packet.chunks) {
        const bool dropped = mute_[Index(from)] || (broken_ && from == Side::kB && chunk.value.size() > 600);
        if (chunk.type == sim::ChunkType::kHeartbeat && !dropped) questions_.emplace_back(from, chunk.value);
        if (chunk.type == sim::ChunkType::kHeartbeatAck && from == Side::kB) confirmed_tag_ = tag_;
      }
    };
    pair_.Form();
    tag_ = pair_.Open(Side::kA).value();
    ASSERT_TRUE(IsEverProtected(1s));
    broken_ = true;
    IsEverProtected(2s);
    ASSERT_FALSE(IsEverProtected(1s));
  }

  bool IsEverProtected(Duration duration) {
    bool ever = false;
    for (; duration > 0s; duration -= 8ms) {
      for (auto& [side, information] : std::exchange(questions_, {})) {
        if (pair_.paused != side) pair_.FromPeer(side, tag_, {sim::ChunkType::kHeartbeatAck, 0, information});
      }
      if (confirmed_tag_ != tag_) {  // RFC 9260, 5.4
        pair_.FromPeer(Side::kB, tag_, {sim::ChunkType::kHeartbeat, 0, sim::Writer{}.U16(1).U16(8).U32(0).bytes});
      }
      pair_.RunFor(8ms);
      ever |= pair_.node(Side::kA).status().is_protected;
    }
    return ever;
  }

  void HaveItDropped() {
    pair_.paused = Side::kB;
    IsEverProtected(2s);
    pair_.paused.reset();
    for (int turns = 0; turns < 50 && pair_.node(Side::kB).role() == Role::kStandby; ++turns) IsEverProtected(8ms);
    ASSERT_NE(pair_.node(Side::kB).role(), Role::kStandby);
  }

  fuzz::SmallPair pair_;
  bool broken_ = false;
  std::array<bool, 2> mute_{};  // by Side
  uint32_t tag_ = 0;

 private:
  std::vector<std::pair<Side, Bytes>> questions_;
  uint32_t confirmed_tag_ = 0;
};

TEST_F(StandbyWithBrokenPort, DoesNotPassForSoundByRejoining) {
  HaveItDropped();
  EXPECT_FALSE(IsEverProtected(3s));
  EXPECT_EQ(pair_.node(Side::kB).role(), Role::kStandby);
}

TEST_F(StandbyWithBrokenPort, DoesNotPassForSoundByRestarting) {
  pair_.Kill(Side::kB);
  IsEverProtected(2s);
  pair_.Start(Side::kB);
  EXPECT_FALSE(IsEverProtected(3s));
  EXPECT_EQ(pair_.node(Side::kB).role(), Role::kStandby);
}

TEST_F(StandbyWithBrokenPort, DoesNotPassForSoundWhenThePeerReopensItsAssociation) {
  pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kAbort, 0, {}});
  EXPECT_FALSE(IsEverProtected(1s));
  tag_ = pair_.Open(Side::kA).value();
  EXPECT_FALSE(IsEverProtected(2s));
  broken_ = false;
  EXPECT_TRUE(IsEverProtected(500ms));
}

TEST_F(StandbyWithBrokenPort, ThatLosesEverythingStaysCutOffForAWhileAfterTheLastAssociation) {
  broken_ = false;
  ASSERT_TRUE(IsEverProtected(2s));
  mute_ = {false, true};
  const auto is_cut_off = [&] { return pair_.node(Side::kA).status().flaws.Has(pair::Flaw::kStandbyPeers); };
  for (int turns = 0; turns < 500 && !is_cut_off(); ++turns) IsEverProtected(8ms);
  ASSERT_TRUE(is_cut_off());
  pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kAbort, 0, {}});
  IsEverProtected(1s);
  EXPECT_TRUE(is_cut_off());
  EXPECT_TRUE(IsEverProtected(10s)) << "it has left for good";
}

// A successor that is behind with its input does not probe, so it has no answers to show either.
TEST_F(StandbyWithBrokenPort, PrimaryThatWasCutOffDoesNotPassForSoundByGivingWay) {
  broken_ = false;
  ASSERT_TRUE(IsEverProtected(2s));
  mute_ = {true, false};
  for (int turns = 0; turns < 500 && pair_.node(Side::kB).role() != Role::kPrimary; ++turns) IsEverProtected(8ms);
  ASSERT_EQ(pair_.node(Side::kB).role(), Role::kPrimary);
  mute_ = {true, true};
  EXPECT_FALSE(IsEverProtected(2s));
  mute_ = {};
  EXPECT_TRUE(IsEverProtected(2s));
}

TEST_F(StandbyWithBrokenPort, IsClearedIfMendedWhileItRejoins) {
  HaveItDropped();
  broken_ = false;
  EXPECT_TRUE(IsEverProtected(500ms));
}

// Until they do, the association is not listed as exposed.
TEST_F(StandbyWithBrokenPort, IdlePathsThroughItShowSoonThatTheyHaveFailed) {
  const auto reaches = [&] { return pair_.node(Side::kA).Describe({}, 1).at(0).reaches; };
  EXPECT_EQ(reaches(), (std::array{true, false})) << "for large packets";
  broken_ = false;
  ASSERT_TRUE(IsEverProtected(2s));
  ASSERT_EQ(reaches(), (std::array{true, true}));
  mute_ = {false, true};
  IsEverProtected(2s);
  EXPECT_EQ(reaches(), (std::array{true, false}));
}

// journal/bug-forgotten-verdicts.md
TEST_F(StandbyWithBrokenPort, KnownBugThatBreaksWhileNoAssociationIsEstablishedIsReported) {
  broken_ = false;
  ASSERT_TRUE(IsEverProtected(2s));
  pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kAbort, 0, {}});
  broken_ = true;
  IsEverProtected(2s);
  EXPECT_FALSE(IsEverProtected(1s));
}

TEST(ManyPeers, OneBeyondTheFirst1024IsProbedToo) {
  fuzz::SmallPair pair;
  pair.Form();
  for (int number = 0; number <= 1024; ++number) {
    pair.peer = *IpAddress::Parse(fmt::format("10.8.{}.{}", number / 200, 1 + number % 200));
    ASSERT_TRUE(pair.Open(Side::kA));
  }
  bool probed = false;
  pair.on_packet = [&](Side, const sim::Packet& packet) {
    probed |= pair.last_destination == pair.peer && packet.Has(sim::ChunkType::kHeartbeat) &&
              packet.chunks.front().value.size() > 600;
  };
  pair.RunFor(5s);
  EXPECT_TRUE(probed);
}

}  // namespace
}  // namespace hitless::node
