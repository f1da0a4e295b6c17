// Stalls of which the pair is the cause.

#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

class Stalls : public ::testing::Test {
 protected:
  using ChunkType = sim::ChunkType;

  Stalls() {
    pair.on_packet = [this](Side, const sim::Packet& packet) { sent.push_back(packet); };
  }

  size_t Count(ChunkType type) const {
    return std::ranges::count_if(sent, [&](const sim::Packet& packet) { return packet.Has(type); });
  }
  void SendHeartbeat(Side to, uint32_t tag) {
    sent.clear();
    pair.FromPeer(to, tag, {ChunkType::kHeartbeat, 0, sim::Writer{}.U16(1).U16(8).U32(0).bytes});
  }

  std::vector<sim::Packet> sent;
  fuzz::SmallPair pair;
};

// journal/bug-pause-spoils-round-trips.md
TEST_F(Stalls, WokenPrimaryLeavesUnansweredAHeartbeatThatMayHaveWaited) {
  pair.Form();
  const uint32_t tag = pair.Open(Side::kA).value();
  pair.RunFor(100ms);
  pair.PauseBoth(3s);
  SendHeartbeat(Side::kA, tag);
  pair.RunFor(200ms);
  EXPECT_EQ(Count(ChunkType::kHeartbeatAck), 0u);
}

// The same file.
TEST_F(Stalls, SendsThatWaitedOnlyForThePeerLeaveWithoutAnotherCommit) {
  pair.Form();
  const uint32_t tag = pair.Open(Side::kA).value();
  pair.RunFor(100ms);
  pair.Bid(Side::kA, {1}, 65536);
  const Bytes message(1400);
  mailbox::frame::Commit commit{.first = {1}, .through = {1}};
  commit.sends.resize(20, {pair.node(Side::kA).Describe({}, 1).at(0).id, 0, message});
  pair.FromApplication(Side::kA, commit);
  pair.RunFor(50ms);
  const uint32_t last = pair.initial_tsn() + Count(ChunkType::kData) - 1;
  ASSERT_GT(Count(ChunkType::kData), 0u);

  sent.clear();
  pair.FromPeer(Side::kA, tag, {ChunkType::kSack, 0, sim::Writer{}.U32(last).U32(1500).U32(0).bytes});
  pair.RunFor(1ms);
  EXPECT_EQ(Count(ChunkType::kData), 1u);
}

// journal/bug-unconfirmed-survivor.md
TEST_F(Stalls, HeartbeatThatComesJustBeforeTheStandbyServesIsAnswered) {
  pair.Form();
  pair.Kill(Side::kB);
  pair.RunFor(1s);
  const uint32_t tag = pair.Open(Side::kA).value();
  pair.RunFor(100ms);
  pair.Start(Side::kB);
  SendHeartbeat(Side::kB, tag);
  pair.RunFor(1s);
  ASSERT_EQ(pair.node(Side::kB).role(), pair::Role::kStandby);
  EXPECT_EQ(Count(ChunkType::kHeartbeatAck), 1u);
}

// journal/bug-slow-handshake-spoils-round-trips.md
class SamplesThatWaitForTheLease : public Stalls {
 protected:
  // The times in those that reach the peer, in microseconds.
  std::vector<uint32_t> TimesAfter(Duration wait, bool is_released_at_once = false) {
    pair.Form();
    const uint32_t tag = pair.Open(Side::kB).value();
    pair.RunFor(20ms);
    Bytes info = sim::Writer{}.U16(1).U16(40).U32(7).U32(1).U32(0).U32(0).U32(0x0210'0000).U32(0x0a00'0001).bytes;
    info.resize(40);
    if (is_released_at_once) pair.FromPeer(Side::kA, tag, {ChunkType::kHeartbeat, 0, info});
    pair.paused = Side::kB;
    pair.arbiter_away = true;
    pair.RunFor(50ms);
    sent.clear();
    if (!is_released_at_once) pair.FromPeer(Side::kA, tag, {ChunkType::kHeartbeat, 0, info});
    pair.RunFor(wait);
    EXPECT_EQ(Count(ChunkType::kHeartbeatAck), 0u);
    pair.paused.reset();
    pair.arbiter_away = false;
    pair.RunFor(500ms);
    std::vector<uint32_t> times;
    for (const sim::Packet& packet : sent) {
      for (const sim::Chunk& chunk : packet.chunks) {
        if (chunk.type == ChunkType::kHeartbeatAck && chunk.value.at(27) == 2)
          times.push_back(sim::Reader(ByteView(chunk.value).subspan(8)).U32());
      }
    }
    return times;
  }
};

TEST_F(SamplesThatWaitForTheLease, ArriveWithoutThatWait) {
  const std::vector<uint32_t> times = TimesAfter(200ms);
  ASSERT_EQ(times.size(), 60u);
  EXPECT_GE(times.front(), 170'000u);
}

TEST_F(SamplesThatWaitForTheLease, AreRepeatedIfTheyLeftJustAsItRanOut) {
  const std::vector<uint32_t> times = TimesAfter(150ms, /*is_released_at_once=*/true);
  ASSERT_EQ(times.size(), 60u);
  EXPECT_GE(times.front(), 170'000u);
}

TEST_F(SamplesThatWaitForTheLease, AreDroppedAfterASecond) {
  EXPECT_EQ(TimesAfter(1s).size(), 0u);
  EXPECT_GT(Count(ChunkType::kHeartbeatAck), 0u);  // The true answer waited with them, and has left.
}

class StandbysReturn : public Stalls {
 protected:
  StandbysReturn() { pair.adoption = false; }

  // Returns a second after that, with the tag of an association that opened while the standby was away.
  uint32_t OpenMeanwhile() {
    pair.on_packet = [this](Side from, const sim::Packet& packet) {
      if (packet.Has(ChunkType::kHeartbeat)) probes_.emplace_back(from, packet.chunks.front().value);
    };
    pair.Form();
    pair.Kill(Side::kB);
    pair.RunFor(1s);
    tag_ = pair.Open(Side::kA).value();
    pair.Start(Side::kB);
    AnswerProbesFor(1s);
    return tag_;
  }
  void AnswerProbesFor(Duration duration) {
    for (; duration > 0s; duration -= 8ms) {
      pair.RunFor(8ms);
      for (auto& [from, info] : std::exchange(probes_, {}))
        pair.FromPeer(from, tag_, {ChunkType::kHeartbeatAck, 0, info});
    }
  }
  int NodesThatSayProtected() const {
    return pair.node(Side::kA).status().is_protected + pair.node(Side::kB).status().is_protected;
  }

 private:
  std::vector<std::pair<Side, Bytes>> probes_;
  uint32_t tag_ = 0;
};

// The same file.
TEST_F(StandbysReturn, ProtectsOnlyOnceThePeersHaveConfirmedItsAddress) {
  const uint32_t tag = OpenMeanwhile();
  EXPECT_EQ(NodesThatSayProtected(), 0);
  SendHeartbeat(Side::kB, tag);
  AnswerProbesFor(40ms);
  EXPECT_EQ(NodesThatSayProtected(), 2);
}

TEST_F(StandbysReturn, WaitsNotForEverForAPeerThatNeverAsks) {
  OpenMeanwhile();
  AnswerProbesFor(3s);
  EXPECT_EQ(NodesThatSayProtected(), 2);
}

TEST_F(StandbysReturn, NodesAgreeThoughOnlyOneHasSeenTheOtherGo) {
  OpenMeanwhile();
  AnswerProbesFor(3s);
  pair.arbiter_away = true;
  pair.paused = Side::kB;
  AnswerProbesFor(100ms);
  pair.paused.reset();
  pair.arbiter_away = false;
  AnswerProbesFor(1s);
  EXPECT_NE(NodesThatSayProtected(), 1);
  AnswerProbesFor(3s);
  EXPECT_EQ(NodesThatSayProtected(), 2);
}

TEST_F(StandbysReturn, HoldsUpNeitherASwitchoverNorATakeover) {
  OpenMeanwhile();
  EXPECT_EQ(pair.Switchover(Side::kA), std::nullopt);
  AnswerProbesFor(500ms);
  ASSERT_EQ(pair.node(Side::kB).role(), pair::Role::kPrimary);
  ASSERT_EQ(NodesThatSayProtected(), 0);
  pair.Kill(Side::kB);
  pair.RunFor(500ms);
  EXPECT_EQ(pair.node(Side::kA).role(), pair::Role::kPrimary);
}

TEST_F(StandbysReturn, ProtectsAtOnceWithAdoption) {
  pair.adoption = true;
  OpenMeanwhile();
  EXPECT_EQ(NodesThatSayProtected(), 2);
}

// journal/bug-late-refusal-aborts-the-repeat.md
TEST_F(Stalls, RefusalOfAnInitDoesNotFollowTheAnswerToItsRepeat) {
  pair.configure_sctp = [](sctp::Config& config) { config.max_associations = 1; };
  pair.Form();
  const uint32_t first = pair.Open(Side::kA).value();
  pair.RunFor(100ms);
  const auto send_init = [&](uint16_t port) {
    pair.peer_port = port;
    pair.FromPeer(Side::kA, 0, {ChunkType::kInit, 0, sim::Writer{}.U32(7).U32(65536).U16(2).U16(2).U32(1).bytes});
  };
  sent.clear();
  pair.paused = Side::kB;  // So the refusals wait at the barrier.
  for (const uint16_t port : {5001, 5002}) send_init(port);
  pair.RunFor(4ms);
  pair.peer_port = 5000;
  pair.FromPeer(Side::kA, first, {ChunkType::kAbort, 0, {}});
  pair.RunFor(4ms);
  send_init(5001);
  pair.paused.reset();
  pair.RunFor(100ms);

  const auto count = [&](ChunkType type, uint16_t port) {
    return std::ranges::count_if(sent,
                                 [&](const auto& each) { return each.Has(type) && each.destination_port == port; });
  };
  EXPECT_EQ(count(ChunkType::kInitAck, 5001), 1);
  EXPECT_EQ(count(ChunkType::kAbort, 5001), 0);
  EXPECT_EQ(count(ChunkType::kAbort, 5002), 1);
}

TEST_F(Stalls, InitStaysRefusedWhileAPausedStandbyMayHoldItsRefusal) {
  pair.configure_sctp = [](sctp::Config& config) { config.max_associations = 1; };
  pair.Form();
  const uint32_t first = pair.Open(Side::kA).value();
  pair.RunFor(100ms);
  const auto is_accepted = [&](Side side, uint32_t tag) {
    sent.clear();
    pair.peer_port = 5001;
    pair.FromPeer(side, 0, {ChunkType::kInit, 0, sim::Writer{}.U32(tag).U32(65536).U16(2).U16(2).U32(1).bytes});
    pair.RunFor(100ms);
    EXPECT_EQ(Count(ChunkType::kInitAck) + Count(ChunkType::kAbort), 1u);
    return Count(ChunkType::kInitAck) == 1;
  };
  EXPECT_FALSE(is_accepted(Side::kB, 7));
  pair.paused = Side::kB;  // For all that the primary knows, it has yet to send that.
  pair.peer_port = 5000;
  pair.FromPeer(Side::kA, first, {ChunkType::kAbort, 0, {}});
  pair.RunFor(3s);
  EXPECT_FALSE(is_accepted(Side::kA, 7));
  EXPECT_TRUE(is_accepted(Side::kA, 8));
  pair.paused.reset();
  pair.RunFor(5s);
  EXPECT_FALSE(is_accepted(Side::kA, 7));
  pair.RunFor(55s);
  EXPECT_TRUE(is_accepted(Side::kA, 7));
}

// The network may yet deliver a refusal, and the peer would believe it. See journal/proxy.md.
class RefusedInit : public Stalls {
 protected:
  virtual void Start() { pair.Form(); }
  void SetUp() override {
    pair.configure_sctp = [](sctp::Config& config) { config.max_associations = 1; };
    Start();
    const uint32_t first = pair.Open(Side::kA).value();
    pair.RunFor(100ms);
    ASSERT_FALSE(IsAccepted(Side::kA, 7));
    ASSERT_EQ(Count(ChunkType::kAbort), 1u);
    pair.peer_port = 5000;
    pair.FromPeer(Side::kA, first, {ChunkType::kAbort, 0, {}});
    pair.RunFor(100ms);
  }

  bool IsAccepted(Side side, uint32_t tag) {
    sent.clear();
    pair.peer_port = 5001;
    pair.FromPeer(side, 0, {ChunkType::kInit, 0, sim::Writer{}.U32(tag).U32(65536).U16(2).U16(2).U32(1).bytes});
    pair.RunFor(100ms);
    return Count(ChunkType::kInitAck) == 1;
  }
};

TEST_F(RefusedInit, IsNotAcceptedWhileTheNetworkMayHoldItsRefusal) {
  EXPECT_FALSE(IsAccepted(Side::kA, 7));
  EXPECT_TRUE(IsAccepted(Side::kA, 8));
  pair.RunFor(3s);
  EXPECT_FALSE(IsAccepted(Side::kB, 7));
  pair.RunFor(56s);
  EXPECT_FALSE(IsAccepted(Side::kA, 7));
  pair.RunFor(1s);
  EXPECT_TRUE(IsAccepted(Side::kA, 7));
}

TEST_F(RefusedInit, IsRefusedAgainSoThatAPeerWhichHasMissedThatBeginsAnew) {
  pair.RunFor(5s);
  EXPECT_FALSE(IsAccepted(Side::kA, 7));
  EXPECT_EQ(Count(ChunkType::kAbort), 1u);
}

TEST_F(RefusedInit, IsAcceptedInTheEndThoughItsPeerKeepsAskingWithOneTag) {
  Duration since_refusal{};
  for (int tries = 0; !IsAccepted(Side::kA, 7); ++tries, pair.RunFor(900ms)) {
    ASSERT_LT(tries, 60);
    since_refusal = Count(ChunkType::kAbort) > 0 ? 0s : since_refusal + 1s;
  }
  EXPECT_GE(since_refusal, 30s);
}

class RefusedInitOfASingleGateway : public RefusedInit {
 protected:
  RefusedInitOfASingleGateway() {
    pair.configure = [](pair::Config& config) { config.single = config.wal_always = true; };
  }
  void Start() override {
    pair.Start(Side::kA);
    pair.RunFor(3s);
  }
};

TEST_F(RefusedInitOfASingleGateway, IsNotAcceptedWhileTheNetworkMayHoldItsRefusal) {
  EXPECT_FALSE(IsAccepted(Side::kA, 7));
  pair.RunFor(60s);
  EXPECT_TRUE(IsAccepted(Side::kA, 7));
}

TEST_F(RefusedInit, IsNotAcceptedByASuccessorEither) {
  pair.Kill(Side::kA);
  pair.RunFor(500ms);
  ASSERT_TRUE(IsAccepted(Side::kB, 8));
  EXPECT_FALSE(IsAccepted(Side::kB, 7)) << "The successor knows nothing of the refusal.";
}

// journal/bug-handshake-and-close.md
class FirstDial : public Stalls {
 protected:
  bool IsRenewed(std::string_view cookie, bool is_vacant) {
    pair.dials = {{.addresses = {pair.peer}, .port = 5000, .local_port = 2905, .application = "echo"}};
    pair.Form();
    pair.RunFor(5s);
    const auto init = std::ranges::find_if(sent, [](const sim::Packet& each) { return each.Has(ChunkType::kInit); });
    HITLESS_ASSERT(init != sent.end());
    const uint32_t tag = sim::Reader(init->chunks.front().value).U32();
    Bytes answer = sim::Writer{}.U32(1).U32(65536).U16(2).U16(2).U32(1).U16(7).U16(4 + cookie.size()).bytes;
    Append(answer, AsBytes(cookie));
    pair.FromPeer(Side::kA, tag, {ChunkType::kInitAck, 0, answer});
    pair.RunFor(50ms);
    if (is_vacant) pair.FromPeer(Side::kA, tag, {ChunkType::kAbort, wire::kTagReflected, {}});
    pair.RunFor(is_vacant ? 50ms : 500ms);
    EXPECT_GT(Count(ChunkType::kCookieEcho), 0u);
    pair.FromPeer(Side::kA, tag, {ChunkType::kCookieAck, 0, {}});
    pair.RunFor(200ms);
    return Count(ChunkType::kAbort) > 0;
  }
};

TEST_F(FirstDial, IsRenewedIfUsrsctpMayHaveTakenItForARestart) { EXPECT_TRUE(IsRenewed("KAME-BSD 1.1", false)); }
TEST_F(FirstDial, StaysIfUsrsctpHadNoAssociation) { EXPECT_FALSE(IsRenewed("KAME-BSD 1.1", true)); }
TEST_F(FirstDial, StaysWithAnotherStack) { EXPECT_FALSE(IsRenewed("crumbles", false)); }

}  // namespace
}  // namespace hitless::node
