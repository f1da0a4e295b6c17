// The engine against the real usrsctp, in the states in which that stalls or gives up.

#include "real_peer.h"
#include "sctp/multihoming/round_trip_samples.h"
#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

bool Has(ByteView packet, wire::ChunkType type) { return wire::Packet::Parse(packet)->chunks.Find(type).has_value(); }

class RealUsrsctp : public ::testing::Test {
 protected:
  static constexpr Duration kStep = 10ms;
  static constexpr uint16_t kFirstPort = 6000;
  static constexpr size_t kHosts = 8;
  using Filter = std::function<bool(const Bytes&)>;

  static Filter Only(wire::ChunkType type) {
    return [type](const Bytes& packet) { return Has(packet, type); };
  }
  RealPeer& AddPeer() { return peers.emplace_back(static_cast<uint16_t>(kFirstPort + peers.size())); }
  size_t received() const { return gateway.inbox().messages.size(); }
  size_t open() const { return std::ranges::count_if(peers, &RealPeer::is_open); }

  void Exchange() {
    do {
      for (size_t index = 0; index < peers.size(); ++index) {
        if (peers[index].sent.empty()) continue;
        const Route route{dialled, Ip("198.51.100." + std::to_string(1 + index % kHosts)), 9899, Transport::kUdp};
        for (const Bytes& packet : std::exchange(peers[index].sent, {})) {
          if (!loses_inbound || !loses_inbound(packet)) gateway.Receive(route, packet);
        }
      }
      gateway.Flush();
      for (const SentPacket& packet : std::exchange(gateway.sent, {})) {
        if (loses_outbound && loses_outbound(packet.bytes)) continue;
        peers.at(wire::CommonHeader::Read(packet.bytes).destination_port - kFirstPort).Receive(packet.bytes);
      }
    } while (std::ranges::any_of(peers, [](const RealPeer& peer) { return !peer.sent.empty(); }));
  }

  void Run(Duration duration) {
    for (Exchange(); duration > 0s; duration -= kStep) {
      RealPeer::PassTime(kStep);
      gateway.Advance(kStep);
      Exchange();
    }
  }

  // The peer takes the whole handshake for a round trip, so its first timeouts find every chunk too young to resend.
  // One race has made it miscount its running timers, so it starts no other. Its congestion window is full.
  size_t MakePeerLoseItsTimer() {
    RealPeer& peer = AddPeer();
    loses_inbound = Only(kInit);
    Run(200ms);
    loses_inbound = Only(kData);
    Run(100ms);
    peer.Send(100);
    peer.SendWhileItsTimerFires(3000);
    for (int count = 0; count < 20; ++count) peer.Send(500);
    Run(200ms);
    loses_inbound = nullptr;
    return 22;
  }

  // One timeout marks all chunks, and resends the first. A late answer then lengthens the round trip, and the next
  // timeout leaves the others out of its count.
  size_t MakePeerForgetItsLastChunks() {
    RealPeer& peer = AddPeer();
    Run(100ms);
    Bytes answer;
    loses_outbound = [&](const Bytes& packet) { return Has(packet, kHeartbeatAck) && !(answer = packet).empty(); };
    while (answer.empty()) Run(kStep);
    loses_outbound = nullptr;
    Run(300ms);
    for (int count = 0; count < 4; ++count) peer.Send(1000);
    peer.sent.clear();
    std::deque<Bytes> resent;
    loses_inbound = [&](const Bytes& packet) { return Has(packet, kData) && !resent.emplace_back(packet).empty(); };
    Run(RealPeer::kTimeout + kStep);
    peer.Receive(answer);
    Run(RealPeer::kTimeout);
    loses_inbound = nullptr;
    peer.sent = resent;
    return 4;
  }

  Gateway gateway{ListeningConfig()};
  IpAddress dialled = kSideA;
  std::deque<RealPeer> peers;
  Filter loses_inbound;
  Filter loses_outbound;
};

TEST_F(RealUsrsctp, PeerThatHasLostItsTimerSendsAgain) {
  const size_t messages = MakePeerLoseItsTimer();
  Run(2500ms);
  EXPECT_EQ(received(), messages);
}

TEST_F(RealUsrsctp, PeerThatHasForgottenItsLastChunksSendsThemAgain) {
  const size_t messages = MakePeerForgetItsLastChunks();
  Run(2500ms);
  EXPECT_EQ(received(), messages);
}

// journal/bug-forgotten-hole-waits-five-seconds.md
TEST_F(RealUsrsctp, PeerThatSendsOnPastAForgottenHoleFillsItWithinTwoSeconds) {
  size_t messages = MakePeerForgetItsLastChunks();
  const auto send_on = [&](Duration duration) {
    for (; duration > 0s; duration -= 50ms, Run(50ms)) messages += peers[0].Send(100);
  };
  send_on(1s);
  ASSERT_LT(received(), 4u) << "its gap blocks alone have cured it";
  send_on(1s);
  EXPECT_EQ(received(), messages);
}

class ForgottenHole : public RealUsrsctp {
 protected:
  void ExpectFilledInTime(Duration between_messages) {
    size_t messages = MakePeerForgetItsLastChunks();
    peers[0].SetTimeout(1s);
    for (Duration left = 3s; left > 0s; left -= between_messages, Run(between_messages)) messages += peers[0].Send(100);
    EXPECT_EQ(received(), messages) << "the stream still waits behind the hole";
  }
};

TEST_F(ForgottenHole, BusyPeerWithATimeoutOfASecondFillsItInTime) {
  gateway.engine().SetHoldsMatesAddress(gateway.now(), true);
  ExpectFilledInTime(50ms);
}

TEST_F(ForgottenHole, QuietPeerWithATimeoutOfASecondFillsItInTime) {
  gateway.engine().SetMateServes(gateway.now(), true);
  ExpectFilledInTime(500ms);
}

// Fails with: still waits behind the hole
TEST_F(ForgottenHole, KnownBugPeerFillsItInTimeThoughAnAddressIsDead) { ExpectFilledInTime(50ms); }

// journal/bug-usrsctp-stays-in-fast-recovery.md
class OvertakenPacket : public RealUsrsctp {
 protected:
  // So many packets overtake the first of one flight, as they do when its way is through the standby.
  void ExpectFullRateAfter(size_t overtakers, bool hands_over = false) {
    peer_.SetTimeout(1s);
    Run(100ms);
    for (int round = 0; round < 20; ++round) PlayRound(0);
    PlayRound(overtakers);
    PlayRound(0);
    for (int there_and_back = 0; hands_over && there_and_back < 2; ++there_and_back) gateway.HandOver();
    for (int round = 0; round < 49; ++round) PlayRound(0);
    EXPECT_GE(PlayRound(0), kMessagesInARound) << "The peer's congestion window has stopped growing.";
  }

 private:
  static constexpr size_t kMessagesInARound = 60;

  // Returns how many messages that round trip has brought.
  size_t PlayRound(size_t overtakers) {
    const size_t before = received();
    for (size_t count = 0; count < kMessagesInARound; ++count) peer_.Send(250);
    std::deque<Bytes> flight = std::exchange(peer_.sent, {});
    for (size_t place = 0; place < overtakers; ++place) std::swap(flight.at(place), flight.at(place + 1));
    for (const Bytes& packet : flight) {
      gateway.Receive({dialled, Ip("198.51.100.1"), 9899, Transport::kUdp}, packet);
      gateway.Flush();
    }
    RealPeer::PassTime(kStep);
    gateway.Advance(kStep);
    gateway.Flush();
    for (const SentPacket& packet : std::exchange(gateway.sent, {})) peer_.Receive(packet.bytes);
    return received() - before;
  }

  RealPeer& peer_ = AddPeer();
};

TEST_F(OvertakenPacket, CostsNoWindowWithoutAFastRetransmit) { ExpectFullRateAfter(/*overtakers=*/1); }

TEST_F(OvertakenPacket, PeerRegainsItsWindowAfterANeedlessFastRetransmit) { ExpectFullRateAfter(/*overtakers=*/4); }

TEST_F(OvertakenPacket, PeerRegainsItsWindowFromASuccessorThatNeverSawTheHole) {
  ExpectFullRateAfter(/*overtakers=*/4, /*hands_over=*/true);
}

// journal/bug-closes-that-meet-a-dead-path.md
// Fails with: has given up its close
TEST_F(RealUsrsctp, KnownBugCloseOutlastsABurstOrAChokedLink) {
  RealPeer& peer = AddPeer();
  Run(100ms);
  bool has_aborted = false;
  loses_inbound = [&](const Bytes& packet) { return has_aborted |= Has(packet, kAbort), false; };
  std::vector<Bytes> uncommitted;
  loses_outbound = [&](const Bytes& packet) { return uncommitted.push_back(packet), true; };
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(peer.Send(1200));
  peer.Shutdown();
  for (int commits = 0; commits < 10; ++commits) {
    Run(240ms);
    for (const Bytes& packet : std::exchange(uncommitted, {})) peer.Receive(packet);
  }
  EXPECT_FALSE(has_aborted) << "the peer has given up its close";
}

// Input waits so long that every window is down to one chunk, and a commit takes 30 ms.
TEST_F(RealUsrsctp, CloseOutlastsTheNarrowWindowsOfAnOverload) {
  RealPeer& peer = AddPeer();
  Run(100ms);
  bool has_aborted = false;
  loses_inbound = [&](const Bytes& packet) { return has_aborted |= Has(packet, kAbort), false; };
  std::vector<Bytes> uncommitted;
  loses_outbound = [&](const Bytes& packet) { return uncommitted.push_back(packet), true; };
  size_t messages = 0;
  for (int commits = 0; commits < 150; ++commits) {
    while (commits < 100 && messages < received() + 100) messages += peer.Send(250);
    if (commits == 100) peer.Shutdown();
    gateway.engine().SetAllowance({.most_saved = 1, .wait = 30ms});
    Run(30ms);
    for (const Bytes& packet : std::exchange(uncommitted, {})) peer.Receive(packet);
  }
  EXPECT_FALSE(has_aborted);
  EXPECT_EQ(received(), messages);
}

TEST_F(RealUsrsctp, CloseOutlastsAPeersShareOfASlowApplication) {
  RealPeer& peer = AddPeer();
  AddPeer();
  Run(100ms);
  gateway.StopReading();
  bool has_aborted = false;
  loses_inbound = [&](const Bytes& packet) { return has_aborted |= Has(packet, kAbort), false; };
  size_t messages = 0;
  for (int step = 0; step < 700; ++step) {
    for (int count = 0; count < 5 && step < 600 && messages < received() + 200; ++count) messages += peer.Send(500);
    if (step == 600) peer.Shutdown();
    Run(kStep);
    gateway.Read(gateway.inbox().ups.front().id, Charge(500));
  }
  EXPECT_FALSE(has_aborted);
  EXPECT_EQ(received(), messages);
}

// journal/bug-messages-missing-in-surge.md
TEST_F(RealUsrsctp, StarvedPeerKeepsWhatWasNeverSackedForSecondsAndThenDeliversItAll) {
  RealPeer& peer = AddPeer();
  peer.SetLongestTimeout(400ms);  // as in `surge`. With carrier timers it may abort between two of its heartbeats.
  Run(100ms);
  Bytes answer;
  loses_outbound = [&](const Bytes& packet) { return Has(packet, kHeartbeatAck) && !(answer = packet).empty(); };
  while (answer.empty()) Run(kStep);
  size_t sacks = 0;
  loses_outbound = [&](const Bytes& packet) { return sacks += Has(packet, kSack), false; };
  Run(10s);
  peer.Receive(answer);  // It has lain in the peer's socket, and is taken for a round trip.
  constexpr size_t kMessages = 100;
  for (size_t count = 0; count < kMessages; ++count) ASSERT_TRUE(peer.Send(250));
  peer.sent.clear();
  Run(4500ms);
  EXPECT_EQ(received(), 0u);
  EXPECT_EQ(sacks, 0u);
  EXPECT_EQ(open(), 1u);
  Run(15s);
  EXPECT_EQ(received(), kMessages);
}

// journal/bug-late-samples-lengthen-the-timeout.md
class LateSamples : public RealUsrsctp {
 protected:
  // What the peer takes for the round trip after a slow handshake, and 60 samples that have waited for 400 ms.
  Duration RoundTripIfTheWaitIsTakenFor(Duration waited) {
    RealPeer& peer = AddPeer();
    loses_inbound = Only(kInit);
    Run(600ms);
    loses_inbound = nullptr;
    Bytes answer;
    loses_outbound = [&](const Bytes& packet) { return Has(packet, kHeartbeatAck) && !(answer = packet).empty(); };
    while (answer.empty()) Run(kStep);
    loses_outbound = Only(kHeartbeatAck);
    Run(400ms);
    EXPECT_GT(peer.smoothed_round_trip(), 500ms);
    for (int count = DiscountWait(answer, waited) ? 60 : 0; count > 0; --count) peer.Receive(answer);
    return peer.smoothed_round_trip();
  }
};

TEST_F(LateSamples, StillSetTheEstimateRight) { EXPECT_LT(RoundTripIfTheWaitIsTakenFor(400ms), 40ms); }

// As if the primary had been paused in the middle of the turn that read the heartbeat.
TEST_F(LateSamples, DoNoHarmIfTheySeemToComeFromTheFuture) { EXPECT_LT(RoundTripIfTheWaitIsTakenFor(900ms), 700ms); }

// These two show that the states above are reached, and that nothing else gets the peer out of them.
TEST_F(RealUsrsctp, LostTimerStaysLostWithoutACookieAck) {
  MakePeerLoseItsTimer();
  loses_outbound = Only(kCookieAck);
  for (int second = 0; second < 60; ++second, Run(1s)) peers[0].Send(100);
  EXPECT_EQ(received(), 0u);
  EXPECT_EQ(open(), 1u);
}

TEST_F(RealUsrsctp, LastChunksStayForgottenWithoutACookieAck) {
  const size_t messages = MakePeerForgetItsLastChunks();
  loses_outbound = Only(kCookieAck);
  Run(60s);
  EXPECT_LT(received(), messages);
  EXPECT_EQ(open(), 1u);
}

// The scenario `little-memory`, but all peers have carrier timers. They know of one path, so the gateway names no
// other.
TEST_F(RealUsrsctp, PeersOutlastHalfAMinuteWithoutMemory) {
  gateway.config.receive_memory = 16'000'000;
  gateway.config.addresses[1].clear();
  for (int count = 0; count < 400; ++count) AddPeer();
  Run(100ms);
  gateway.StopReading();
  size_t messages = 0;
  for (int round = 0; round < 300; ++round, Run(100ms)) {
    if (round >= 60) continue;
    for (RealPeer& peer : peers) messages += peer.Send(400) + peer.Send(400);
  }
  EXPECT_EQ(open(), peers.size());
  gateway.ResumeReading();
  Run(3s);
  EXPECT_EQ(received(), messages);
}

// journal/bug-full-memory-costs-associations.md
class StoppedApplication : public RealUsrsctp {
 protected:
  void Connect(int count) {
    gateway.config.addresses[1].clear();
    while (count-- > 0) AddPeer();
    Run(kStep);
    for (RealPeer& peer : peers) {
      if (!has_heartbeats) peer.StopHeartbeats();
    }
    Run(2s - kStep);
    gateway.StopReading();
  }
  void SendFor(Duration duration, size_t size = 1200) {
    for (; duration > 0s; duration -= 100ms, Run(100ms)) {
      for (RealPeer& peer : peers) messages_ += peer.Send(size) + peer.Send(size);
    }
  }
  void ExpectAllToArrive(Duration within = 60s) {
    EXPECT_EQ(open(), peers.size());
    gateway.ResumeReading();
    for (; within > 0s && received() < messages_; within -= 1s) Run(1s);
    EXPECT_EQ(received(), messages_);
  }

  bool has_heartbeats = true;

 private:
  size_t messages_ = 0;
};

TEST_F(StoppedApplication, PeersWaitWithoutUsingUpTheReserve) {
  gateway.config.receive_memory = kMiB;
  Connect(100);
  SendFor(60s);
  const size_t held = gateway.store().inbound_bytes();
  SendFor(30s);
  EXPECT_EQ(gateway.store().inbound_bytes(), held);
  ExpectAllToArrive();
}

TEST_F(StoppedApplication, PeersWaitThoughWeHaveBegunToClose) {
  gateway.config.receive_memory = kMiB;
  Connect(100);
  SendFor(10s);
  for (const auto& up : gateway.inbox().ups) gateway.engine().Shutdown(up.id);
  Run(90s);
  ExpectAllToArrive();
  Run(1s);
  EXPECT_EQ(std::ranges::count_if(gateway.inbox().downs,
                                  [](const auto& down) { return down.reason == CloseReason::kShutdown; }),
            100);
}

TEST_F(StoppedApplication, PeersWaitThroughChangesOfPrimary) {
  gateway.config.receive_memory = kMiB;
  Connect(100);
  for (int changes = 0; changes < 3; ++changes) {
    SendFor(20s);
    for (int there_and_back = 0; there_and_back < 2; ++there_and_back) gateway.HandOver({.has_predecessor = true});
  }
  SendFor(20s);
  ExpectAllToArrive();
}

TEST_F(StoppedApplication, PeersWaitThroughManyChangesOfPrimary) {
  gateway.config.receive_memory = kMiB;
  Connect(100);
  SendFor(30s);
  for (int changes = 0; changes < 40; ++changes) {
    for (int there_and_back = 0; there_and_back < 2; ++there_and_back) gateway.HandOver({.has_predecessor = true});
    SendFor(5s);
  }
  ExpectAllToArrive();
}

// They send no heartbeats, so nothing tells the gateway which stack they have.
class UnknownPeers : public StoppedApplication {
 protected:
  UnknownPeers() {
    gateway.config.receive_memory = kMiB;
    has_heartbeats = false;
  }
  void TearDown() override {
    const Tcb* const first = gateway.store().table().After({});
    EXPECT_TRUE(first != nullptr && !first->steering.is_usrsctp);
  }
};

TEST_F(UnknownPeers, OutlastAStoppedApplicationThatHasFilledTheNode) {
  Connect(100);
  SendFor(90s, 1400);
  ExpectAllToArrive();
}

// Only the answer to a heartbeat would make them use a path again that they have given up.
TEST_F(UnknownPeers, DoNotGiveUpTheirPathWhileSeveralChunksAreRefused) {
  Connect(60);
  gateway.ResumeReading();
  std::mt19937 dice;
  loses_inbound = [&](const Bytes&) { return dice() % 50 == 0; };
  int given_up = 0;
  for (int step = 0; step < 100; ++step) {
    SendFor(100ms, 250'000);
    given_up += std::ranges::count_if(peers, &RealPeer::has_given_up_its_path);
  }
  EXPECT_EQ(given_up, 0);
}

TEST_F(UnknownPeers, OutlastALongQueueForLoansThoughPacketsAreLost) {
  Connect(60);
  gateway.ResumeReading();
  std::mt19937 dice;
  loses_inbound = loses_outbound = [&](const Bytes&) { return dice() % 50 == 0; };
  SendFor(30s, 250'000);
  ExpectAllToArrive(10min);
}

TEST_F(StoppedApplication, SuccessorNeedNotWaitForATimerThatHasBackedOff) {
  gateway.config.listeners[0].group.receive_window = 32 * kKiB;
  Connect(1);
  peers[0].SetTimeout(1s);
  peers[0].SetLongestTimeout(60s);
  for (const Duration stop : {10s, 20s, 35s}) {
    gateway.StopReading();
    SendFor(stop);
    for (int there_and_back = 0; there_and_back < 2; ++there_and_back) gateway.HandOver({.has_predecessor = true});
    // With two paths, the peer would not resend its probe when the window opens. So the successor needs one by then.
    bool has_probed = false;
    loses_inbound = [&](const Bytes& packet) { return has_probed |= Has(packet, kData), false; };
    Run(100ms);
    loses_inbound = nullptr;
    EXPECT_TRUE(has_probed) << stop / 1s;
    ExpectAllToArrive(1s);
  }
}

TEST_F(StoppedApplication, PeersWaitAmidLargeMessagesThoughPacketsAreLost) {
  gateway.config.receive_memory = kMiB;
  Connect(60);
  std::mt19937 dice;
  loses_inbound = loses_outbound = [&](const Bytes&) { return dice() % 50 == 0; };
  SendFor(60s, 100'000);
  ExpectAllToArrive();
}

TEST_F(StoppedApplication, PeerWaitsBelowTheCeilingOfItsOwnWindow) {
  gateway.config.listeners[0].group.receive_window = 4 * kKiB;
  Connect(1);
  SendFor(30min);
  ExpectAllToArrive();
}

class LoweredLimit : public RealUsrsctp {
 protected:
  // The application is 24 MB behind when `lower` is called, and stays away for ten more seconds.
  void KeepAssociations(const std::function<void()>& lower) {
    gateway.config.addresses[1].clear();
    for (int count = 0; count < 48; ++count) AddPeer();
    Run(2s);
    gateway.StopReading();
    while (gateway.store().inbound_bytes() < 24 * kMiB) SendAndRun(10ms);
    lower();
    for (int round = 0; round < 100; ++round) SendAndRun(100ms);
    EXPECT_EQ(open(), peers.size());
  }

  void Outlast(const std::function<void()>& lower) {
    KeepAssociations(lower);
    EXPECT_LT(gateway.store().inbound_bytes(), 27 * kMiB);
    gateway.ResumeReading();
    Run(10s);
    EXPECT_EQ(received(), messages_);

    // The new limit is now the only one.
    gateway.StopReading();
    for (int round = 0; round < 300; ++round) SendAndRun(10ms);
    EXPECT_LT(gateway.store().inbound_bytes(), 10 * kMiB);
  }

 private:
  void SendAndRun(Duration then) {
    for (RealPeer& peer : peers) messages_ += peer.Send(1000) + peer.Send(1000);
    Run(then);
  }

  size_t messages_ = 0;
};

TEST_F(LoweredLimit, OfTheNodeEndsNoAssociation) {
  Outlast([&] {
    gateway.config.receive_memory = 8 * kMiB;
    gateway.engine().Reconfigure(gateway.now());
  });
}

TEST_F(LoweredLimit, OfEachPeerEndsNoAssociation) {
  Outlast([&] {
    gateway.config.peer_limits.receive_memory = 64 * kKiB;
    gateway.engine().Reconfigure(gateway.now());
  });
}

// Each of the four holds only a little more than its half of the new limit.
TEST_F(LoweredLimit, OfASuccessorEndsNoAssociationOfAFewLargePeers) {
  gateway.config.peers = {{"north"}, {"east"}, {"south"}, {"west"}};
  for (size_t host = 0; host < kHosts; ++host) {
    gateway.config.peers[host % 4].addresses.push_back(*IpNetwork::Parse("198.51.100." + std::to_string(1 + host)));
  }
  Outlast([&] {
    gateway.config.receive_memory = 8 * kMiB;
    gateway.HandOver({.has_predecessor = true});
  });
}

TEST_F(LoweredLimit, OfASuccessorEndsNoAssociation) {
  Outlast([&] {
    gateway.config.receive_memory = 8 * kMiB;
    gateway.HandOver({.has_predecessor = true});
  });
}

// journal/bug-lowered-limit-spends-the-reserve.md
TEST_F(LoweredLimit, SuccessorThatHoldsAFifthTooMuchEndsNoAssociation) {
  KeepAssociations([&] {
    gateway.config.receive_memory = 20 * kMiB;
    gateway.engine().Reconfigure(gateway.now());
    Run(100ms);
    gateway.HandOver({.has_predecessor = true, .limits_may_have_fallen = gateway.engine().is_overdrawn()});
  });
}

// It stands for one that goes on writing to the dead address, since it has not confirmed the other yet.
TEST_F(RealUsrsctp, PeerThatHasNotReachedTheSurvivorIsGivenTimeTo) {
  RealPeer& peer = AddPeer();
  Run(100ms);
  peer.Send(100);
  Run(100ms);
  gateway.HandOver({.has_predecessor = true});
  loses_inbound = [](const Bytes&) { return true; };
  peer.Send(100);
  Run(2s);
  dialled = kSideB;
  loses_inbound = nullptr;
  Run(200ms);
  EXPECT_EQ(open(), 1u);
  EXPECT_EQ(received(), 2u);
}

// journal/bug-unconfirmed-survivor.md
// Fails with: has given up its close
TEST_F(RealUsrsctp, KnownBugCloseOutlastsTheWaitForTheSurvivorsAddress) {
  RealPeer& peer = AddPeer();
  Run(200ms);
  gateway.HandOver({.has_predecessor = true});
  bool has_aborted = false;
  loses_inbound = [&](const Bytes& packet) { return has_aborted |= Has(packet, kAbort), true; };
  peer.Shutdown();
  Run(2s);
  EXPECT_FALSE(has_aborted) << "the peer has given up its close";
}

// journal/bug-closes-that-meet-a-dead-path.md
TEST_F(RealUsrsctp, CloseOutlastsAShutWindowWheneverItBegins) {
  gateway.config.listeners[0].group.receive_window = 4 * kKiB;
  gateway.StopReading();
  bool has_aborted = false;
  loses_inbound = [&](const Bytes& packet) { return has_aborted |= Has(packet, kAbort), false; };
  for (Duration shut_for = 0s; shut_for < 1200ms; shut_for += kStep) {
    RealPeer& peer = AddPeer();
    Run(100ms);
    for (int count = 0; count < 100; ++count) ASSERT_TRUE(peer.Send(500));
    if (shut_for > 0s) Run(shut_for);
    peer.Shutdown();
    Run(2s);
    ASSERT_FALSE(has_aborted) << "the peer has given up a close that began after " << shut_for / 1ms << " ms";
  }
  gateway.ResumeReading();
  Run(100ms);
  EXPECT_EQ(received(), 100 * peers.size());
}

// As Initiator::RepeatAborts sends it: with the T bit, and a tag of ours.
TEST_F(RealUsrsctp, UnaskedAbortEndsOnlyTheAssociationInWhichThatTagWasOurs) {
  std::vector<wire::VerificationTag> ours(2), theirs(2);
  const auto note = [](std::vector<wire::VerificationTag>& tags, uint16_t port, const Bytes& packet) {
    tags.at(port - kFirstPort) = wire::CommonHeader::Read(packet).tag;
    return false;
  };
  loses_inbound = [&](const Bytes& packet) { return note(ours, wire::CommonHeader::Read(packet).source_port, packet); };
  loses_outbound = [&](const Bytes& packet) {
    return note(theirs, wire::CommonHeader::Read(packet).destination_port, packet);
  };
  AddPeer();
  AddPeer();
  Run(100ms);
  const auto abort = [&](wire::VerificationTag tag) {
    Bytes packet;
    wire::BeginPacket(packet, {kServicePort, kFirstPort, tag}).PutChunk(kAbort, {}, wire::kTagReflected);
    peers[0].Receive(wire::SealPacket(packet));
  };
  for (const wire::VerificationTag tag : {ours[1], theirs[1], theirs[0], {ours[0].value + 1}}) abort(tag);
  EXPECT_EQ(open(), 2u);
  abort(ours[0]);
  EXPECT_FALSE(peers[0].is_open());
  EXPECT_TRUE(peers[1].is_open());
}

TEST_F(RealUsrsctp, PeerThatHasFinishedItsCloseIsSentNothingToAbort) {
  RealPeer& peer = AddPeer();
  Run(100ms);
  bool aborted = false;
  loses_inbound = [&](const Bytes& packet) {
    aborted |= Has(packet, kAbort);
    return Has(packet, kShutdownComplete);
  };
  peer.Shutdown();
  Run(50ms);
  gateway.HandOver({.has_predecessor = true});
  Run(2s);
  EXPECT_FALSE(aborted);
}

// Its T5-shutdown-guard (RFC 9260, 9.2) runs out. No endpoint that needs longer to finish sending could do better.
TEST_F(RealUsrsctp, ClosingPeerAbortsAfterFiveTimeoutsThoughItHearsFromUs) {
  RealPeer& peer = AddPeer();
  Run(100ms);
  loses_inbound = Only(kShutdown);
  peer.Shutdown();
  for (int count = 0; count < 5 * RealPeer::kTimeout / kStep - 1; ++count, Run(kStep)) {
    gateway.Send(gateway.inbox().ups.at(0).id, Text("more"));
  }
  EXPECT_EQ(open(), 1u);
  Run(2 * kStep);
  EXPECT_EQ(open(), 0u);
}

}  // namespace
}  // namespace hitless::sctp::testing
