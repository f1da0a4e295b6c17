// Which backend and which source port a peer gets, and how the backends are dialled.
#include "bridges.h"

namespace hitless::proxy {
namespace {

class Placing : public Bridges {
 protected:
  // The first backend takes one handshake in that time, and refuses the others, as a full accept queue does.
  void AcceptEvery(Duration gap) {
    refuses = [this, gap, next = now](const sctp::Order& dial) mutable {
      if (dial.addresses != settings.backends.front().addresses) return false;
      if (now < next) return true;
      next = now + gap;
      return false;
    };
  }
  void KillFirst() {
    refuses = [this](const sctp::Order& dial) { return dial.addresses == settings.backends.front().addresses; };
    for (Bridge& bridge : all) EndLeg(bridge);
    EndCheck();
  }
};

TEST_F(Placing, PeersOfM3uaGoTogetherThoughAllHaveDialledBeforeOneSpoke) {
  AddSecondBackend();
  completes_closes = true;
  for (int count = 0; count < 4; ++count) Arrive();
  Run(5ms);
  ASSERT_EQ(PeersOn("one"), 2);
  for (Bridge& bridge : all) Exchange(bridge, Saying(kUp));
  Run(10ms);
  EXPECT_EQ(PeersOn("one"), 4);
  EXPECT_EQ(read.size(), 4) << "Another backend has had a message.";
}

TEST_F(Placing, PeersOfM3uaAreSpreadIfTheFileSaysSo) {
  settings.balance = Balance::kSpread;
  AddSecondBackend();
  Open(), Open();
  EXPECT_EQ(PeersOn("one"), 1);
}

TEST_F(Placing, PeersThatWereSpreadStayWhereTheyAre) {
  settings.balance = Balance::kSpread;
  AddSecondBackend();
  OpenActive(), OpenActive();
  settings.balance = Balance::kByProtocol;
  for (Bridge& bridge : all) TakeOver(bridge);
  OpenActive();
  Run(2s);
  EXPECT_EQ(counters.peers_moved, 0);
  EXPECT_FALSE(IsClosed(all[0].backend_leg()) || IsClosed(all[1].backend_leg()));
}

TEST_F(Placing, ChangeOfTheBalanceAndBackMovesNobody) {
  AddSecondBackend();
  OpenActive();
  settings.balance = Balance::kSpread;
  backends.Reconfigure();
  backends.Execute({Command::Kind::kDrain, {"one"}});
  OpenActive(), OpenActive();
  settings.balance = Balance::kTogether;
  OpenActive();
  Run(2s);
  EXPECT_FALSE(IsClosed(all[0].backend_leg()));
}

TEST_F(Placing, FullAcceptQueueNeitherSplitsThePeersNorTakesTheBackendOut) {
  settings.balance = Balance::kTogether;
  AddSecondBackend();
  AcceptEvery(20ms);
  for (int count = 0; count < 50; ++count) Arrive();
  for (int step = 0; step < 500; ++step) {
    Run(10ms);
    ASSERT_TRUE(backends.WithId("one").takes_peers());
  }
  EXPECT_EQ(backends.WithId("one").legs, 50);
}

TEST_F(Placing, PlainDrainDoesNotSplitThePeersThatGoTogether) {
  AddSecondBackend();
  OpenActive();
  backends.Execute({Command::Kind::kDrain, {"one"}});
  OpenActive();
  EXPECT_EQ(PeersOn("one"), 2);
}

TEST_F(Placing, BackendThatIsBackDuringAMoveGetsNoneOfThePeers) {
  AddSecondBackend();
  for (int count = 0; count < 3; ++count) OpenActive();
  Run(1s);
  KillFirst();
  Run(200ms);
  ASSERT_EQ(PeersOn("two"), 3);
  refuses = [](const sctp::Order&) { return false; };
  Run(1s);
  for (Bridge& bridge : all) EndLeg(bridge, client::CloseReason::kPeerUnreachable);
  Run(200ms);
  EXPECT_EQ(PeersOn("two"), 3);
}

TEST_F(Placing, OnlyAFewDialsAreUnderWayAtFirst) {
  size_t dials = 0;
  refuses = [&](const sctp::Order&) { return ++dials != 0; };
  for (int count = 0; count < 50; ++count) Arrive();
  Run(1ms);
  EXPECT_EQ(dials, 4);
}

TEST_F(Placing, MoveGoesOnForAsLongAsItMakesProgressAndDataWaitsForTheLast) {
  for (int count = 0; count < 20; ++count) OpenActive();
  AcceptEvery(1s);
  RestartBackend();
  for (Bridge& bridge : all) Say(bridge, bridge.peer(), Saying(kData));
  read.clear();
  Run(30s);
  EXPECT_EQ(counters.peers_closed, 0);
  ASSERT_EQ(read.size(), 3 * all.size());
  EXPECT_EQ(read[2 * all.size() - 1].second, kActive);
}

TEST_F(Placing, NewAspWaitsUntilTheOthersHaveTheirContextsAgain) {
  OpenActive();
  read.clear();
  RestartBackend();
  Bridge& newcomer = Open();
  Run(200ms);
  ASSERT_EQ(read.size(), 3);
  EXPECT_EQ(read.back(), std::pair(&newcomer, kUp));
}

TEST_F(Placing, QuietAspIsProbedWhenItsBackendHasForgottenAnother) {
  Bridge &busy = OpenActive(), &quiet = OpenActive();
  const uint64_t passed = counters.to_peers;
  read.clear();
  EndLeg(busy, client::CloseReason::kPeerAborted);
  Run(5ms);
  EXPECT_THAT(read, ::testing::ElementsAre(std::pair(&quiet, kBeat)));
  EXPECT_EQ(counters.to_peers, passed) << "The peer has had the answer.";
}

TEST_F(Placing, PeersThatLeaveCauseNoFurtherCheck) {
  completes_closes = true;
  Bridge& bridge = OpenActive();
  Exchange(bridge, Saying(kData));
  EndPeer(bridge);
  Run(3s);
  EXPECT_EQ(checks, 1);
}

TEST_F(Placing, BackendThatOnlyRefusesIsTakenOutThoughItKeepsItsAssociations) {
  refuses = [](const sctp::Order&) { return true; };
  Arrive();
  Run(settings.dead_after / 2 + 200ms);
  EXPECT_FALSE(backends.takes_peers());
}

TEST_F(Placing, CheckThatStraddlesARestartDoesNotEndTheLegsThatWereOpenedSince) {
  uint64_t context = 0;
  ignores = [&](const sctp::Order& dial) {
    if (dial.local_port >= PoolSettings::kFirstCheckPort) context = dial.context;
    return context == dial.context;
  };
  EndCheck();
  Bridge& bridge = OpenActive();
  Run(settings.dead_after);
  ASSERT_TRUE(backends.OnAnswered({context, client::Answer::kUnreachable}));
  Run(10ms);
  EXPECT_FALSE(IsClosed(bridge.backend_leg()));
}

TEST_F(Placing, NewNameAndWeightMoveNoPeer) {
  OpenActive();
  settings.backends[0].name = "renamed";
  settings.backends[0].weight = 5;
  backends.Reconfigure();
  Run(2s);
  EXPECT_FALSE(IsClosed(all[0].backend_leg()));
  ASSERT_EQ(backends.status().size(), 1);
  EXPECT_EQ(backends.status()[0].settings, settings.backends[0]);
}

TEST_F(Placing, NewAddressMovesThePeers) {
  completes_closes = true;
  Bridge& bridge = OpenActive();
  settings.backends[0] = BackendAt("one", "192.0.2.12");
  backends.Reconfigure();
  Run(1s);
  EXPECT_EQ(counters.peers_moved, 1);
  EXPECT_EQ(bridge.placement().backend()->record.settings, settings.backends[0]);
  EXPECT_EQ(backends.status().size(), 1);
}

class Porting : public Bridges {
 protected:
  // The peer comes and goes. Its handshake is from the first address.
  uint16_t Visit(std::initializer_list<const char*> addresses, uint16_t port) {
    const Caller caller = Caller::Of({.peer_addresses = {addresses.begin(), addresses.end()}, .peer_port = port});
    const uint16_t given = ports.Assign(caller).value();
    ports.Hold(given);
    ports.Release(given);
    return given;
  }
};

TEST_F(Porting, PeerNeverGetsThePortOfAnotherOnItsHost) {
  EXPECT_EQ(Visit({"192.0.2.7"}, 40001), 40001);
  EXPECT_EQ(Visit({"192.0.2.7"}, 40002), 40002);
  EXPECT_EQ(Visit({"192.0.2.7"}, 40001), 40001);
}

TEST_F(Porting, PeerKeepsItsPortWhenItsAddressesChange) {
  Visit({"192.0.2.7"}, 3905);
  EXPECT_EQ(Visit({"192.0.2.8", "192.0.2.7"}, 3905), 3905);
  EXPECT_EQ(Visit({"192.0.2.8"}, 3905), 3905);
}

TEST_F(Bridges, PeerWhosePortGoesToAListenerGetsAnother) {
  Bridge& bridge = OpenActive();
  settings.reserved_ports = {bridge.source_port()};
  const std::optional<uint16_t> next = ports.Replace(bridge.source_port());
  ASSERT_TRUE(next && ports.IsUsable(*next));
  EXPECT_EQ(ports.Find(*next)->backend, "one");
}

TEST(Callers, AreListedUnderTheAddressOfTheirHandshake) {
  EXPECT_EQ(Caller::Of({.peer_addresses = {"192.0.2.7", "172.17.0.1"}}).address(), "192.0.2.7");
}

TEST_F(Porting, HostsThatShareOnlyAPrivateAddressKeepTheirOwnPorts) {
  Visit({"192.0.2.7", "172.17.0.1"}, 3905);
  const uint16_t given = Visit({"192.0.2.8", "172.17.0.1"}, 3905);
  EXPECT_NE(given, 3905);
  EXPECT_EQ(Visit({"192.0.2.8", "172.17.0.1"}, 3905), given);
}

}  // namespace
}  // namespace hitless::proxy
