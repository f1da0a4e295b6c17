#include <fmt/core.h>
#include <gtest/gtest.h>

#include "small_pair.h"

namespace hitless::node {
namespace {

// A pair whose peer answers heartbeats, and whose standby's port has been dropping the large ones.
class StandbyWithBrokenPort : public testing::Test {
 protected:
  StandbyWithBrokenPort() { pair_.adoption = false; }

  void SetUp() override {
    pair_.on_packet = [this](Side from, const sim::Packet& packet) {
      if (answers_stateless_ && packet.Has(sim::ChunkType::kShutdownAck)) NoteStateless(from, packet);
      for (const sim::Chunk& chunk : packet.chunks) {
        const bool dropped =
            mute_[Index(from)] || pair_.last_source == unanswered_ || (IsNarrow(from) && chunk.value.size() > 600);
        if (chunk.type == sim::ChunkType::kHeartbeat && !dropped)
          questions_.emplace_back(from, pair_.last_source, chunk.value);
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
      for (auto& [side, local, information] : std::exchange(questions_, {})) {
        if (pair_.paused != side) pair_.FromPeer(side, tag_, {sim::ChunkType::kHeartbeatAck, 0, information}, local);
      }
      if (confirmed_tag_ != tag_) {  // RFC 9260, 5.4
        pair_.FromPeer(Side::kB, tag_, {sim::ChunkType::kHeartbeat, 0, sim::Writer{}.U16(1).U16(8).U32(0).bytes});
      }
      for (auto& [side, packet] : std::exchange(stateless_answers_, {})) pair_.FromStranger(side, packet);
      pair_.RunFor(8ms);
      ever |= pair_.node(Side::kA).status().is_protected;
    }
    return ever;
  }

  pair::Result ResultOfStandby(pair::Check check) const {
    return pair_.node(Side::kA).status().verdict.of(Side::kB)[check].result();
  }

  void Mend() {
    broken_ = false;
    ASSERT_TRUE(IsEverProtected(2s));
  }

  void RestartStandby(Duration away = 2s) {
    pair_.Kill(Side::kB);
    const auto is_for_b = [](const auto& packet) { return std::get<Side>(packet) == Side::kB; };
    std::erase_if(questions_, is_for_b);
    std::erase_if(stateless_answers_, is_for_b);
    IsEverProtected(away);
    pair_.Start(Side::kB);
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
  bool path_is_narrow_ = false;          // for both machines
  std::array<bool, 2> mute_{};           // by Side
  std::optional<IpAddress> unanswered_;  // the heartbeats from this address
  bool answers_stateless_ = false;
  bool only_inbound_ = false;  // is the port broken
  uint32_t tag_ = 0;

 private:
  bool IsNarrow(Side side) const { return path_is_narrow_ || (broken_ && side == Side::kB); }

  // RFC 9260, 8.4.
  void NoteStateless(Side from, const sim::Packet& probe) {
    if (IsNarrow(from) && !only_inbound_ && probe.Build().size() > 600) return;
    const sim::Chunk complete{sim::ChunkType::kShutdownComplete, sim::kTagReflected};
    stateless_answers_.emplace_back(
        from, sim::Packet{probe.destination_port, probe.source_port, probe.tag, {complete}}.Build());
  }

  std::vector<std::pair<Side, Bytes>> stateless_answers_;
  std::vector<std::tuple<Side, IpAddress, Bytes>> questions_;
  uint32_t confirmed_tag_ = 0;
};

TEST_F(StandbyWithBrokenPort, DoesNotPassForSoundByRejoining) {
  HaveItDropped();
  EXPECT_FALSE(IsEverProtected(3s));
  EXPECT_EQ(pair_.node(Side::kB).role(), Role::kStandby);
}

TEST_F(StandbyWithBrokenPort, DoesNotPassForSoundByRestarting) {
  RestartStandby();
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
  Mend();
  mute_ = {false, true};
  const auto is_cut_off = [&] { return pair_.node(Side::kA).status().verdict.Fails(Side::kB, pair::Check::kPeers); };
  for (int turns = 0; turns < 500 && !is_cut_off(); ++turns) IsEverProtected(8ms);
  ASSERT_TRUE(is_cut_off());
  pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kAbort, 0, {}});
  IsEverProtected(1s);
  EXPECT_TRUE(is_cut_off());
  EXPECT_TRUE(IsEverProtected(10s)) << "it has left for good";
}

// A successor that is behind with its input does not probe, so it has no answers to show either.
TEST_F(StandbyWithBrokenPort, PrimaryThatWasCutOffDoesNotPassForSoundByGivingWay) {
  Mend();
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
  Mend();
  ASSERT_EQ(reaches(), (std::array{true, true}));
  mute_ = {false, true};
  IsEverProtected(2s);
  EXPECT_EQ(reaches(), (std::array{true, false}));
}

class StandbyWhosePeerHasLeft : public StandbyWithBrokenPort {
 protected:
  void SetUp() override {
    StandbyWithBrokenPort::SetUp();
    answers_stateless_ = true;
    Mend();
    pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kAbort, 0, {}});
    broken_ = true;
  }
};

TEST_F(StandbyWhosePeerHasLeft, PortThatBreaksIsReportedUntilItIsMended) {
  IsEverProtected(2s);
  EXPECT_FALSE(IsEverProtected(1s));
  broken_ = false;
  EXPECT_TRUE(IsEverProtected(500ms));
}

// Only an association draws a large answer, so a sound port and this one get the same packets.
TEST_F(StandbyWhosePeerHasLeft, PortThatBreaksOnlyInboundIsNotSaidToHavePassed) {
  only_inbound_ = true;
  IsEverProtected(2s);
  EXPECT_EQ(ResultOfStandby(pair::Check::kSomePeers), pair::Result::kNothingToTest);
  for (int look = 0; look < 125; ++look, IsEverProtected(8ms)) {
    for (const Side side : kSides) ASSERT_NE(pair_.node(side).status().verdict.Word(), "protected");
  }
}

TEST_F(StandbyWhosePeerHasLeft, PortThatBreaksOnlyInboundIsReportedFromThePeersReturnOn) {
  only_inbound_ = true;
  IsEverProtected(2s);
  tag_ = pair_.Open(Side::kA).value();
  IsEverProtected(800ms);
  pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kAbort, 0, {}});
  EXPECT_FALSE(IsEverProtected(5s));
}

TEST_F(StandbyWhosePeerHasLeft, IsNotBlamedForAPathThatIsNarrowForBoth) {
  broken_ = false;
  pair_.on_event = [](std::string_view event) { EXPECT_NE(event, "unfit"); };
  for (Duration life = 8ms; life < 2s; life = life * 3 / 2) {
    path_is_narrow_ = false;
    tag_ = pair_.Open(Side::kA).value();
    IsEverProtected(1500ms);
    path_is_narrow_ = true;
    IsEverProtected(life);
    pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kAbort, 0, {}});
    IsEverProtected(4s);
  }
}

TEST_F(StandbyWhosePeerHasLeft, IsNotDoubtedForAPathThatIsNarrowOnlyInboundForBoth) {
  broken_ = false;
  only_inbound_ = true;
  for (Duration life = 8ms; life < 400ms; life += 8ms) {
    path_is_narrow_ = false;
    tag_ = pair_.Open(Side::kA).value();
    IsEverProtected(500ms);
    pair_.paused = Side::kB;  // so that the two do not probe in step
    IsEverProtected(16ms);
    pair_.paused.reset();
    IsEverProtected(1500ms);
    path_is_narrow_ = true;
    IsEverProtected(life);
    pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kAbort, 0, {}});
    IsEverProtected(3s);
    ASSERT_TRUE(IsEverProtected(1s)) << life / 1ms << pair_.node(Side::kA).status().why_unprotected;
  }
}

// The association is established here, while the peer waits for its COOKIE ACK and ignores heartbeats.
TEST_F(StandbyWhosePeerHasLeft, BrokenWayIsReportedWhileItsNextHandshakeIsStuck) {
  broken_ = false;
  tag_ = pair_.Open(Side::kA).value();
  mute_ = {true, true};
  IsEverProtected(2s);
  ASSERT_TRUE(IsEverProtected(8ms));
  pair_.on_packet = [answer = pair_.on_packet](Side from, const sim::Packet& packet) {
    if (from == Side::kB || packet.Build().size() < 600) answer(from, packet);  // or it would be wholly cut off
  };
  IsEverProtected(2s);
  EXPECT_FALSE(IsEverProtected(1s));
}

// A filter drops the packets of an idle association at the standby, and passes those for the stateless port.
class StandbyWhoseServicePortIsFiltered : public StandbyWithBrokenPort {
 protected:
  void SetUp() override {
    StandbyWithBrokenPort::SetUp();
    answers_stateless_ = true;
    Mend();
    mute_ = {false, true};
  }
};

TEST_F(StandbyWhoseServicePortIsFiltered, DoesNotTakeAPeerThatHasAnsweredForOneInItsHandshake) {
  IsEverProtected(2s);
  EXPECT_FALSE(IsEverProtected(5s));
}

TEST_F(StandbyWhoseServicePortIsFiltered, IsReportedThoughTheAssociationIsYoungerThanTheFilter) {
  pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kAbort, 0, {}});
  tag_ = pair_.Open(Side::kA).value();
  IsEverProtected(2s);
  EXPECT_FALSE(IsEverProtected(5s));
}

TEST_F(StandbyWhoseServicePortIsFiltered, IsReportedFromAYoungerAssociationsFirstMessageOn) {
  pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kAbort, 0, {}});
  tag_ = pair_.Open(Side::kA).value();
  IsEverProtected(2s);
  pair_.FromPeer(Side::kA, tag_, fuzz::DataChunk(/*tsn=*/1, /*flags=*/3, /*size=*/4));
  IsEverProtected(2s);
  EXPECT_FALSE(IsEverProtected(5s));
}

// Only an association's packets may bear its ports.
TEST_F(StandbyWhoseServicePortIsFiltered, IsNotSaidToHavePassedWhileNoAssociationIsEstablished) {
  pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kAbort, 0, {}});
  IsEverProtected(2s);
  EXPECT_EQ(ResultOfStandby(pair::Check::kSomePeers), pair::Result::kNothingToTest);
  for (int look = 0; look < 125; ++look, IsEverProtected(8ms)) {
    for (const Side side : kSides) ASSERT_NE(pair_.node(side).status().verdict.Word(), "protected");
  }
}

// Only the primary has seen the peer answer on the association, so only the standby turns to stateless probes.
class FilterThatBothShare : public StandbyWhoseServicePortIsFiltered {
 protected:
  bool IsPrimaryEverBlamed() {
    mute_ = {true, true};
    RestartStandby(200ms);
    for (int turns = 0; turns < 1000; ++turns) {
      IsEverProtected(8ms);
      const health::Verdict verdict = pair_.node(Side::kA).status().verdict;
      if (verdict.Fails(Side::kA, pair::Check::kSomePeers) || verdict.Fails(Side::kA, pair::Check::kPeers)) return true;
    }
    return false;
  }
};

// A pair that has other peers sends no small stateless probes.
TEST_F(FilterThatBothShare, IsNotBlamedOnThePrimary) {
  pair_.on_packet = [answer = pair_.on_packet](Side from, const sim::Packet& packet) {
    if (packet.Build().size() > 600) answer(from, packet);
  };
  EXPECT_FALSE(IsPrimaryEverBlamed());
}

TEST_F(FilterThatBothShare, IsNotBlamedOnThePrimaryThoughItHidesTheOnlyPeer) { EXPECT_FALSE(IsPrimaryEverBlamed()); }

TEST_F(StandbyWhoseServicePortIsFiltered, IsReportedThoughItHasRestartedSince) {
  RestartStandby();
  IsEverProtected(2s);
  EXPECT_FALSE(IsEverProtected(5s));
  mute_ = {};
  EXPECT_TRUE(IsEverProtected(1s));
}

TEST_F(StandbyWhoseServicePortIsFiltered, DoesNotPassForSoundByRestarting) {
  IsEverProtected(2s);
  for (int restarts = 0; restarts < 5; ++restarts) {
    RestartStandby(500ms);
    EXPECT_FALSE(IsEverProtected(4s));
    EXPECT_EQ(pair_.node(Side::kB).role(), Role::kStandby);
  }
}

TEST_F(StandbyWhosePeerHasLeft, IsSoundSoonAfterARestartThoughTheNextHandshakeIsStuck) {
  broken_ = false;
  tag_ = pair_.Open(Side::kA).value();
  mute_ = {true, true};
  IsEverProtected(2s);
  RestartStandby();
  for (int turns = 0; turns < 500 && pair_.node(Side::kB).role() != Role::kStandby; ++turns) IsEverProtected(8ms);
  ASSERT_TRUE(IsEverProtected(200ms));
  for (int turns = 0; turns < 500; ++turns) ASSERT_TRUE(IsEverProtected(8ms));
}

TEST_F(StandbyWithBrokenPort, IsNotBlamedForAnIdlePeerThatIsDown) {
  Mend();
  tag_ = pair_.Open(Side::kA).value();
  mute_ = {true, true};
  pair_.on_event = [](std::string_view event) { EXPECT_NE(event, "unfit"); };
  IsEverProtected(10s);
  EXPECT_TRUE(IsEverProtected(8ms));
  EXPECT_EQ(pair_.node(Side::kA).role(), Role::kPrimary);
}

class StandbyWithTwoAddresses : public StandbyWithBrokenPort {
 protected:
  StandbyWithTwoAddresses() { unanswered_ = pair_.second_address_of_b = IpAddress::Parse("10.0.0.3"); }
};

TEST_F(StandbyWithTwoAddresses, KeepsItsVerdictThoughAShortAssociationTestsOnlyTheOther) {
  answers_stateless_ = only_inbound_ = true;
  pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kAbort, 0, {}});
  unanswered_ = IpAddress::Parse("10.0.0.2");
  tag_ = pair_.Open(Side::kA).value();
  // It ends before the standby's own probes, which have epoch 0, are answered. The primary's through it are.
  std::vector<Bytes> forwarded;
  pair_.on_packet = [&, answer = pair_.on_packet](Side from, const sim::Packet& packet) {
    if (from == Side::kA || !packet.Has(sim::ChunkType::kHeartbeat)) return answer(from, packet);
    sim::Reader information(packet.chunks.front().value);
    information.Take(4);
    if (pair_.last_source != unanswered_ && information.U32() != 0) forwarded.push_back(packet.chunks.front().value);
  };
  IsEverProtected(200ms);
  ASSERT_FALSE(forwarded.empty());
  pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kHeartbeatAck, 0, forwarded.front()}, pair_.second_address_of_b);
  IsEverProtected(200ms);
  pair_.FromPeer(Side::kA, tag_, {sim::ChunkType::kAbort, 0, {}});
  EXPECT_FALSE(IsEverProtected(3s));
}

TEST_F(StandbyWithBrokenPort, ThatBecomesPrimaryWritesToAPeerThatItMissesThroughItsMate) {
  Mend();
  mute_ = {false, true};
  IsEverProtected(2s);
  pair_.FromPeer(Side::kA, tag_, fuzz::DataChunk(1, fuzz::kWholeMessage, 4));
  ASSERT_EQ(pair_.Switchover(Side::kA), std::nullopt);
  bool sacked_through_mate = false;
  pair_.on_packet = [&, answer = pair_.on_packet](Side from, const sim::Packet& packet) {
    answer(from, packet);
    const bool has_swapped = pair_.node(Side::kA).role() == Role::kStandby;
    sacked_through_mate |= has_swapped && from == Side::kA && packet.Has(sim::ChunkType::kSack);
  };
  IsEverProtected(160ms);  // less than a peer's timeout
  EXPECT_TRUE(sacked_through_mate);
}

// Behind a slow router, the answers to the primary's probes go to the standby for seconds.
class TrialOfARoute : public StandbyWithBrokenPort {
 protected:
  void SetUp() override {
    StandbyWithBrokenPort::SetUp();
    Mend();
    pair_.OnHostFaults(Side::kB, {.route = true, .diverts = true});
    mute_ = {true, false};
  }
};

TEST_F(TrialOfARoute, ConvictsNobody) {
  IsEverProtected(3s);
  EXPECT_EQ(pair_.node(Side::kA).role(), Role::kPrimary);
  mute_ = {};
  pair_.OnHostFaults(Side::kB, {});
  EXPECT_TRUE(IsEverProtected(200ms));
}

TEST_F(TrialOfARoute, ExcusesNothingOnceItIsOver) {
  IsEverProtected(1s);
  pair_.OnHostFaults(Side::kB, {});
  IsEverProtected(400ms);
  EXPECT_EQ(pair_.node(Side::kB).role(), Role::kPrimary);
}

TEST_F(TrialOfARoute, ThatHasFailedExcusesNothing) {
  IsEverProtected(3s);
  pair_.OnHostFaults(Side::kB, {.route = true});
  IsEverProtected(400ms);
  EXPECT_EQ(pair_.node(Side::kB).role(), Role::kPrimary);
}

TEST_F(TrialOfARoute, DoesNotExcuseAMachineWhoseBfdIsDown) {
  pair_.OnHostFaults(Side::kA, {.bfd = true});
  IsEverProtected(2s);
  EXPECT_EQ(pair_.node(Side::kB).role(), Role::kPrimary);
}

// The peer's second address is behind a router.
class PeerWithTwoAddresses : public testing::Test {
 protected:
  PeerWithTwoAddresses() { pair_.adoption = false; }

  void SetUp() override {
    pair_.second_address_of_peer = IpAddress::Parse("172.16.1.1");
    pair_.on_packet = [this](Side from, const sim::Packet& packet) {
      const sim::Chunk& chunk = packet.chunks.front();
      const bool is_lost = is_cut_ && from == Side::kB && pair_.last_destination == pair_.second_address_of_peer;
      if (chunk.type == sim::ChunkType::kHeartbeat && !is_lost)
        questions_.emplace_back(from, pair_.last_destination, chunk.value);
    };
    pair_.Form();
    tag_ = pair_.Open(Side::kA).value();
    pair_.FromPeer(Side::kB, tag_, {sim::ChunkType::kHeartbeat, 0, sim::Writer{}.U16(1).U16(8).U32(0).bytes});
  }

  bool IsProtectedAfter(Duration duration) {
    for (; duration > 0s; duration -= 8ms) {
      for (auto& [side, address, information] : std::exchange(questions_, {})) {
        pair_.peer = address;
        pair_.FromPeer(side, tag_, {sim::ChunkType::kHeartbeatAck, 0, information});
      }
      pair_.RunFor(8ms);
    }
    return pair_.node(Side::kA).status().is_protected;
  }

  bool is_cut_ = false;  // the standby's way to that address
  fuzz::SmallPair pair_;

 private:
  std::vector<std::tuple<Side, IpAddress, Bytes>> questions_;
  uint32_t tag_ = 0;
};

TEST_F(PeerWithTwoAddresses, StandbyThatLosesOneIsReported) {
  ASSERT_TRUE(IsProtectedAfter(5s));
  is_cut_ = true;
  EXPECT_FALSE(IsProtectedAfter(2s));
}

// The association's own heartbeats would take 30 s.
TEST_F(PeerWithTwoAddresses, IdlePathShowsWithinTwoSecondsThatItHasFailed) {
  const auto failed_paths = [&] {
    return std::ranges::count_if(pair_.node(Side::kA).Describe({}, 1).at(0).paths,
                                 [](const auto& path) { return path.state != sctp::PathState::kActive; });
  };
  ASSERT_TRUE(IsProtectedAfter(5s));
  ASSERT_EQ(failed_paths(), 0);
  is_cut_ = true;
  IsProtectedAfter(2s);
  EXPECT_EQ(failed_paths(), 1);
}

TEST_F(PeerWithTwoAddresses, StandbyThatHasNeverReachedOneIsReported) {
  is_cut_ = true;
  EXPECT_FALSE(IsProtectedAfter(10s));
}

// With adoption. The standby misses one of two peers, so it has its address, and can probe, only in its trials.
class HeldDownStandby : public testing::Test {
 protected:
  void SetUp() override {
    pair_.adoption = true;
    pair_.on_packet = [this](Side from, const sim::Packet& packet) {
      const sim::Chunk& chunk = packet.chunks.front();
      if (chunk.type == sim::ChunkType::kHeartbeat && (pair_.last_destination != kMissed || answers_[Index(from)]))
        questions_.emplace_back(from, pair_.last_source, pair_.last_destination, chunk.value);
    };
    pair_.Form();
    for (const IpAddress& peer : {pair_.peer, kMissed}) {
      pair_.peer = peer;
      const uint32_t tag = tags_[peer] = pair_.Open(Side::kA).value();
      pair_.FromPeer(Side::kB, tag, {sim::ChunkType::kHeartbeat, 0, sim::Writer{}.U16(1).U16(8).U32(0).bytes});
    }
    ASSERT_TRUE(IsProtectedWithin(5s));
    Run(2s);
    answers_ = {true, false};
    Run(3s);
    ASSERT_FALSE(has_its_address());
  }

  void Run(Duration duration) {
    for (; duration > 0s; duration -= 8ms) {
      for (auto& [side, local, peer, information] : std::exchange(questions_, {})) {
        pair_.peer = peer;
        pair_.FromPeer(side, tags_[peer], {sim::ChunkType::kHeartbeatAck, 0, information}, local);
      }
      pair_.RunFor(8ms);
    }
  }
  bool IsProtectedWithin(Duration duration) {
    for (; duration > 0s && !is_protected(); duration -= 8ms) Run(8ms);
    return is_protected();
  }
  void RunUntilATrialHasFailed() {
    for (int turns = 0; turns < 10'000 && !has_its_address(); ++turns) Run(8ms);
    Run(1s);
    ASSERT_FALSE(has_its_address());
  }
  bool is_protected() const { return pair_.node(Side::kA).status().is_protected; }
  bool has_its_address() const { return pair_.announced_by[Index(Side::kB)] == Side::kB; }

  const IpAddress kMissed = *IpAddress::Parse("10.0.1.2");
  std::array<bool, 2> answers_{true, true};  // that peer, by Side
  fuzz::SmallPair pair_;
  std::map<IpAddress, uint32_t> tags_;

 private:
  std::vector<std::tuple<Side, IpAddress, IpAddress, Bytes>> questions_;
};

// journal/bug-verdict-outlives-a-dead-peer.md
TEST_F(HeldDownStandby, IsClearedSoonAfterThePeerHasDied) {
  answers_ = {};
  EXPECT_FALSE(IsProtectedWithin(10s)) << "the peer may be back at once";
  EXPECT_TRUE(IsProtectedWithin(4s));
}

TEST_F(HeldDownStandby, IsClearedAsSoonAfterManyTrials) {
  for (int trials = 0; trials < 5; ++trials) RunUntilATrialHasFailed();
  answers_ = {};
  EXPECT_TRUE(IsProtectedWithin(14s));
}

TEST_F(HeldDownStandby, ThatIsMendedIsClearedWithinFiveSecondsHoweverLongItWasBroken) {
  for (int trials = 0; trials < 5; ++trials) RunUntilATrialHasFailed();
  answers_ = {true, true};
  EXPECT_TRUE(IsProtectedWithin(4s)) << "after a trial that began a second ago";
}

TEST_F(HeldDownStandby, ThatIsMendedIsClearedAtOnceForAnOperator) {
  for (int trials = 0; trials < 5; ++trials) RunUntilATrialHasFailed();
  answers_ = {true, true};
  ASSERT_FALSE(IsProtectedWithin(1s));
  pair_.Recheck(Side::kA);
  EXPECT_TRUE(IsProtectedWithin(500ms));
}

TEST_F(HeldDownStandby, IsClearedSoonAfterThePeerHasLeftForGood) {
  for (int trials = 0; trials < 5; ++trials) RunUntilATrialHasFailed();
  pair_.peer = kMissed;
  pair_.FromPeer(Side::kA, tags_[kMissed], {sim::ChunkType::kAbort, 0, {}});
  answers_ = {};
  EXPECT_TRUE(IsProtectedWithin(2s));
}

TEST_F(HeldDownStandby, IsReportedAgainWithTheHandshakeOfAPeerThatHadLeft) {
  pair_.peer = kMissed;
  pair_.FromPeer(Side::kA, tags_[kMissed], {sim::ChunkType::kAbort, 0, {}});
  ASSERT_TRUE(IsProtectedWithin(2s));
  Run(3s);
  pair_.peer = kMissed;
  tags_[kMissed] = pair_.Open(Side::kA).value();
  Run(80ms);
  EXPECT_FALSE(IsProtectedWithin(10s));
}

TEST_F(HeldDownStandby, NeverPassesForSoundWhileThePeerComesAndGoes) {
  for (Duration away = 200ms; away < 9s; away += 700ms) {
    answers_ = {};
    ASSERT_FALSE(IsProtectedWithin(away));
    answers_ = {true, false};
    ASSERT_FALSE(IsProtectedWithin(2s)) << away / 1ms;
  }
}

TEST_F(HeldDownStandby, IsReportedAgainIfThePeerReturnsAfterItWasCleared) {
  answers_ = {};
  ASSERT_TRUE(IsProtectedWithin(14s));
  answers_ = {true, false};
  Run(1700ms);
  EXPECT_FALSE(IsProtectedWithin(20s));
}

TEST_F(HeldDownStandby, LosesItsAddressAgainWhenThePeerReturns) {
  RunUntilATrialHasFailed();
  answers_ = {};
  Run(4s);
  ASSERT_TRUE(has_its_address());
  answers_ = {true, false};
  Run(1100ms);
  EXPECT_FALSE(has_its_address());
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

// Each has an association, and answers the probes that reach it.
class ThousandPeers : public testing::Test {
 protected:
  ThousandPeers() { pair_.adoption = false; }

  void SetUp() override {
    pair_.on_packet = [this](Side from, const sim::Packet& packet) {
      const sim::Chunk& chunk = packet.chunks.front();
      const auto peer = numbers_.find(pair_.last_destination);
      if (chunk.type != sim::ChunkType::kHeartbeat || peer == numbers_.end() || !reaches_(from, peer->second)) return;
      questions_.emplace_back(from, peer->first, chunk.value);
    };
    pair_.Form();
    for (int number = 0; number < 1000; ++number) {
      const IpAddress address = pair_.peer =
          *IpAddress::Parse(fmt::format("10.8.{}.{}", number / 200, 1 + number % 200));
      numbers_[address] = number;
      tags_.push_back(pair_.Open(Side::kA).value());
      Run(8ms);
    }
  }

  void Run(Duration duration) {
    for (; duration > 0s; duration -= 8ms) {
      for (auto& [side, address, information] : std::exchange(questions_, {})) {
        pair_.peer = address;
        pair_.FromPeer(side, tags_[numbers_[address]], {sim::ChunkType::kHeartbeatAck, 0, information});
      }
      pair_.RunFor(8ms);
    }
  }
  bool is_protected() const { return pair_.node(Side::kA).status().is_protected; }

  fuzz::SmallPair pair_;
  std::function<bool(Side, int)> reaches_ = [](Side, int) { return true; };

 private:
  std::map<IpAddress, int> numbers_;
  std::vector<uint32_t> tags_;
  std::vector<std::tuple<Side, IpAddress, Bytes>> questions_;
};

TEST_F(ThousandPeers, OneThatOnlyTheStandbyMissesIsReportedSoonThoughHalfAreDown) {
  Run(2s);
  int missed = -1;
  reaches_ = [&](Side from, int number) { return number % 2 == 0 && (number != missed || from == Side::kA); };
  for (Duration passed{}; passed < 3s; passed += 8ms) {
    Run(8ms);
    ASSERT_TRUE(is_protected());
  }
  for (const int number : {100, 500, 900}) {
    ASSERT_TRUE(is_protected());
    missed = number;
    Duration passed{};
    for (; passed < 20s && is_protected(); passed += 8ms) Run(8ms);
    EXPECT_LE(passed / 1ms, 2500);
    missed = -1;
    Run(4s);  // It has yet to confirm the standby's address, and is given 3 s for that.
  }
}

}  // namespace
}  // namespace hitless::node
