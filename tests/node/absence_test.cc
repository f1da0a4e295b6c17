// When the pair tells the peers that an application is gone, and when it must not.
#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

namespace frame = mailbox::frame;

// The peer has an association that carries NGAP, on another port than NGAP's.
class NgapApplication : public testing::Test {
 protected:
  void Begin() {
    pair_.on_packet = [this](Side, const sim::Packet& packet) {
      for (const sim::Chunk& chunk : packet.chunks)
        is_told_ |= chunk.type == sim::ChunkType::kShutdown || chunk.type == sim::ChunkType::kAbort;
    };
    pair_.Form();
    Run(1s, {Side::kA, Side::kB});
    const uint32_t tag = pair_.Open(Side::kA).value();
    constexpr uint32_t kNgap = 60;
    const Bytes data = sim::Writer{}.U32(1).U16(0).U16(0).U32(kNgap).U32(0).bytes;
    pair_.FromPeer(Side::kA, tag, {sim::ChunkType::kData, fuzz::kWholeMessage, data});
    Run(1s, {Side::kA, Side::kB});
  }
  // Meanwhile only these machines hear the application.
  void Run(Duration length, std::vector<Side> hearers = {}) {
    for (Duration passed{}; passed < length; passed += pair_.tick) {
      for (const Side side : hearers) pair_.Greet(side, "echo");
      pair_.RunFor(pair_.tick);
    }
  }
  void Say(const frame::Ping& ping) {
    for (const Side side : kSides) pair_.FromApplication(side, ping);
  }
  void Configure(Duration absent_after) {
    pair_.configure_sctp = [=](sctp::Config& config) { config.absent_after["echo"] = absent_after; };
  }
  bool AcceptsAnother(Side side) {
    ++pair_.peer_port;
    return pair_.Open(side).has_value();
  }
  void ExpectToldAfter(Duration length) {
    Run(length - 300ms);
    EXPECT_FALSE(is_told_);
    Run(700ms);
    EXPECT_TRUE(is_told_);
  }

  fuzz::SmallPair pair_;
  bool is_told_ = false;
};

TEST_F(NgapApplication, IsGivenUpAfterFourSecondsAndRefusedUntilItReturns) {
  Begin();
  ExpectToldAfter(4s);
  EXPECT_FALSE(AcceptsAnother(Side::kA));
  pair_.Greet(Side::kA, "echo");
  pair_.RunFor(pair_.tick);
  EXPECT_TRUE(AcceptsAnother(Side::kA));
}

TEST_F(NgapApplication, HasTheTimeThatIsConfigured) {
  Configure(10s);
  Begin();
  ExpectToldAfter(10s);
}

TEST_F(NgapApplication, IsNeverGivenUpIfThatIsZero) {
  Configure(0s);
  Begin();
  Run(20s);
  EXPECT_FALSE(is_told_);
}

TEST_F(NgapApplication, BeginsAnewEachTimeThatItIsHeard) {
  Begin();
  for (int restarts = 0; restarts < 4; ++restarts) {
    Run(3s);
    Run(50ms, {Side::kA, Side::kB});
  }
  ExpectToldAfter(4s);
}

TEST_F(NgapApplication, IsPresentWhileEitherMachineHearsIt) {
  Begin();
  pair_.arbiter_away = true;  // So the role cannot follow it.
  Run(8s, {Side::kB});
  EXPECT_EQ(pair_.node(Side::kA).role(), Role::kPrimary);
  Run(8s, {Side::kA});
  EXPECT_FALSE(is_told_);
}

TEST_F(NgapApplication, MayBeOnAMachineThatIsPaused) {
  Begin();
  for (const Side side : {Side::kB, Side::kA}) {
    pair_.paused = side;
    Run(10s);
    pair_.paused.reset();
    Run(2s, {Side::kA, Side::kB});
  }
  EXPECT_FALSE(is_told_);
}

TEST_F(NgapApplication, MayBeOnAMachineThatHasDiedAndItsClockGoesOnWhenThatIsBack) {
  Begin();
  pair_.PowerOff(Side::kA);
  Run(20s);
  ASSERT_EQ(pair_.node(Side::kB).role(), Role::kPrimary);
  EXPECT_FALSE(is_told_);
  pair_.Start(Side::kA);
  Run(6s);
  EXPECT_TRUE(is_told_);
}

TEST_F(NgapApplication, IsNotBlamedForAFailedManagementNetwork) {
  Begin();
  pair_.carries_heartbeats = [](pair::Network network) { return network == pair::Network::kLink; };
  Run(20s);
  EXPECT_FALSE(is_told_);
}

TEST_F(NgapApplication, IsNotBlamedForAPauseOfBothMachines) {
  Begin();
  pair_.PauseBoth(6s);
  Run(1s);
  EXPECT_FALSE(is_told_);
}

TEST_F(NgapApplication, StaysRefusedAfterATakeover) {
  Configure(2s);
  Begin();
  Run(3s);
  pair_.Kill(Side::kA);
  Run(1s);
  ASSERT_EQ(pair_.node(Side::kB).role(), Role::kPrimary);
  EXPECT_FALSE(AcceptsAnother(Side::kB));
}

TEST_F(NgapApplication, HasAMinuteMoreForARestartOnceItHasFinishedInOrder) {
  Begin();
  Say({.occupation = frame::Occupation::kAtRest, .has_finished = true});
  Run(30s);
  ASSERT_EQ(pair_.Switchover(Side::kA), std::nullopt);
  ExpectToldAfter(34s);
}

TEST_F(NgapApplication, HasThatMinuteUnderAPrimaryThatHasStartedSince) {
  Begin();
  Say({.occupation = frame::Occupation::kAtRest, .has_finished = true});
  Run(100ms);
  pair_.Kill(Side::kB);
  Run(1s);
  pair_.Start(Side::kB);
  Run(10s);
  ASSERT_EQ(pair_.Switchover(Side::kA), std::nullopt);
  Run(40s);
  ASSERT_EQ(pair_.node(Side::kB).role(), Role::kPrimary);
  EXPECT_FALSE(is_told_);
  Run(20s);
  EXPECT_TRUE(is_told_);
}

TEST_F(NgapApplication, SoHasOneWhoseLibraryShowsThatOnlyByComingToRest) {
  Begin();
  Say({.occupation = frame::Occupation::kAtWork});
  Say({.occupation = frame::Occupation::kAtRest});
  Run(30s);
  EXPECT_FALSE(is_told_);
}

TEST_F(NgapApplication, HasNoMoreTimeIfItExitsWithoutFinishingOrItsSuccessorDies) {
  Begin();
  Say({.occupation = frame::Occupation::kAtRest, .has_finished = true});
  Say({.occupation = frame::Occupation::kAtWork, .has_finished = false});
  Say({.occupation = frame::Occupation::kAtRest, .has_finished = false});
  ExpectToldAfter(4s);
}

}  // namespace
}  // namespace hitless::node
