#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>

#include "small_pair.h"

namespace hitless::node {
namespace {

// Ten honest peers, and one switch with fifteen addresses that ignores some of the primary's probes.
class RogueSwitch : public testing::Test {
 protected:
  RogueSwitch() { pair_.adoption = false; }

  void Play(const std::function<bool(const sim::Chunk&)>& ignores, bool blocked = false) {
    const IpNetwork rogue = *IpNetwork::Parse("10.0.2.0/24");
    pair_.named_peers = {{.name = "rogue", .addresses = {rogue}}};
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
    for (int step = 0; step < (blocked ? 2000 : 1000); ++step) {
      if (blocked && step == 500) {
        ASSERT_FALSE(pair_.node(Side::kA).status().is_protected);
        pair_.Give(Side::kA, sctp::Directive::kBlock, {.name = "rogue"});
      }
      if (step < honest_peers_ + 15) {
        pair_.peer = *IpAddress::Parse(fmt::format("10.0.{}.{}", step < honest_peers_ ? 1 : 2, step + 1));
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
  int honest_peers_ = 10;
};

TEST_F(RogueSwitch, HasOneVoteOnWhetherLargePacketsPass) {
  Play(IsLarge);
  EXPECT_FALSE(pair_.node(Side::kA).status().is_protected);
}

TEST_F(RogueSwitch, HasOneVoteOnWhetherThePortLosesPackets) {
  std::mt19937 dice;
  Play([&](const sim::Chunk&) { return dice() % 4 != 0; });
}

TEST_F(RogueSwitch, ThatIsOneOfOnlyTwoPeersDoesNotMoveTheRoleByLosingProbes) {
  honest_peers_ = 1;
  std::mt19937 dice;
  Play([&](const sim::Chunk&) { return dice() % 4 != 0; });
}

// Until then the verdict is true: that peer would suffer if the machine that it answers were lost.
TEST_F(RogueSwitch, KeepsThePairUnprotectedOnlyUntilItIsBlocked) {
  Play(IsLarge, /*blocked=*/true);
  EXPECT_TRUE(pair_.node(Side::kA).status().is_protected);
}

// "echo" speaks only to whichever machine is the standby. Returns how often the roles were swapped.
int SwitchoversByOneApplication(bool with_another, Duration duration) {
  fuzz::SmallPair pair;
  pair.Form();
  Side primary = Side::kA;
  int switchovers = 0;
  for (Duration passed{}; passed < duration; passed += 20ms) {
    for (const Side side : kSides) {
      if (with_another) pair.Greet(side, "other");
    }
    pair.Greet(Other(primary), "echo");
    pair.RunFor(20ms);
    if (pair.node(Other(primary)).role() != Role::kPrimary) continue;
    primary = Other(primary);
    ++switchovers;
  }
  return switchovers;
}

TEST(RogueApplication, DoesNotKeepTheRoleMovingUnderAnother) {
  EXPECT_EQ(SwitchoversByOneApplication(/*with_another=*/true, 20s), 2);
}

// It has learnt how long the primary takes to make up its mind, and speaks to it again just then.
TEST(RogueApplication, IsNotForgivenForComingBackDuringTheSwitchover) {
  constexpr Duration kTick = 8ms;
  fuzz::SmallPair pair;
  bool asked = false;
  pair.on_event = [&](std::string_view event) { asked = asked || event == "giving_way"; };
  pair.Form();
  Side primary = Side::kA;
  int switchovers = 0;
  for (Duration passed{}; passed < 20s; passed += kTick) {
    for (const Side side : kSides) pair.Greet(side, "other");
    pair.Greet(Other(primary), "echo");
    if (asked) pair.Greet(primary, "echo");
    pair.RunFor(kTick);
    if (pair.node(Other(primary)).role() != Role::kPrimary) continue;
    primary = Other(primary);
    asked = false;
    ++switchovers;
  }
  EXPECT_LE(switchovers, 2);
}

TEST(RogueApplication, ThatIsTheOnlyOneIsFollowedEveryTime) {
  EXPECT_GT(SwitchoversByOneApplication(/*with_another=*/false, 20s), 4);
}

TEST(RogueApplication, WaitsTwiceAsLongEachTime) {
  EXPECT_EQ(SwitchoversByOneApplication(/*with_another=*/true, 140s), 4) << "there and back, now and after a minute";
}

// How long the role takes to follow `application`, which loses its way to the primary while another keeps it.
Duration TimeToFollow(fuzz::SmallPair& pair, Side primary, const std::string& application) {
  Duration passed{};
  for (; passed < 5s && pair.node(Other(primary)).role() != Role::kPrimary; passed += 20ms) {
    for (const Side side : kSides) pair.Greet(side, "other");
    pair.Greet(Other(primary), application);
    pair.RunFor(20ms);
  }
  return passed;
}

TEST(HonestApplication, ThatLosesEachMachineInTurnIsFollowedThoughItNeverReachesBoth) {
  fuzz::SmallPair pair;
  pair.Form();
  Side primary = Side::kA;
  for (int fault = 0; fault < 6; ++fault) {
    ASSERT_LT(TimeToFollow(pair, primary, "echo"), 2s) << "fault " << fault << " is not followed";
    primary = Other(primary);
    for (Duration passed{}; passed < 1500ms; passed += 20ms, pair.RunFor(20ms)) {
      for (const Side side : kSides) pair.Greet(side, "other");
      pair.Greet(primary, "echo");
    }
  }
}

TEST(HonestApplication, ThatAloneLosesThePrimaryIsFollowedAndSoIsItsWayBack) {
  fuzz::SmallPair pair;
  pair.Form();
  EXPECT_LT(TimeToFollow(pair, Side::kA, "echo"), 2s);
  EXPECT_LT(TimeToFollow(pair, Side::kB, "echo"), 2s);
}

// Its successor may be unable to hear some of the peers that write there.
TEST(HonestApplication, PrimaryThatGivesWayForItKeepsItsAddress) {
  fuzz::SmallPair pair;
  pair.adoption = true;
  pair.Form();
  ASSERT_LT(TimeToFollow(pair, Side::kA, "echo"), 2s);
  for (int turns = 0; turns < 20; ++turns, pair.RunFor(8ms)) ASSERT_EQ(pair.announced_by[Index(Side::kA)], Side::kA);
}

}  // namespace
}  // namespace hitless::node
