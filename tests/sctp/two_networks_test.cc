#include <gmock/gmock.h>

#include "support/engine_test.h"
#include "wire/asconf.h"

namespace hitless::sctp::testing {
namespace {

const IpAddress kA1 = Ip("10.1.0.1"), kB1 = Ip("10.1.0.2"), kP1 = Ip("10.1.0.9");
const IpAddress kA2 = Ip("10.2.0.1"), kB2 = Ip("10.2.0.2"), kP2 = Ip("10.2.0.9");

using Ends = std::pair<IpAddress, IpAddress>;
using Works = std::function<bool(const Route&)>;

bool OnOneNetwork(const Route& route) { return route.local.bytes()[1] == route.remote.bytes()[1]; }

// Both machines and the peer are on two networks, and the standby serves. No subnet tells which addresses go together.
class TwoNetworks : public ::testing::Test, protected GatewayAndPeer {
 protected:
  TwoNetworks() {
    gateway.config.addresses = {{{kA1, kA2}, {kB1, kB2}}};
    peer.route = {kA1, kP1, 9899};
    peer.other_addresses = {kP2};
    gateway.engine().SetMateServes(gateway.now(), true);
  }

  // Lets time pass, with the heartbeats answered on the paths that work.
  void Live(Duration duration, const Works& works = OnOneNetwork) {
    for (; duration > 0s; duration -= 10ms) {
      peer.AnswerEveryHeartbeat(works);
      gateway.Advance(10ms);
    }
  }
  void ConnectAndLearn() {
    Connect();
    gateway.sent.insert(gateway.sent.end(), peer.taken.begin(), peer.taken.end());
    Live(10s);
    peer.Take();
  }
  Ends PathOf(wire::ChunkType type) {
    peer.Take();
    const Route& route = peer.LastPacketWith(type).route;
    return {route.local, route.remote};
  }
  std::set<Ends> PathsThatAre(PathState state) {
    std::set<Ends> found;
    for (const PathStatus& path : Status().paths) {
      if (path.state == state) found.emplace(path.local, path.address);
    }
    return found;
  }
  void SendData(uint32_t number, Ends ends) {
    std::tie(peer.route.local, peer.route.remote) = ends;
    peer.Send(peer.Data(number, "x"), ends.first == kB1 || ends.first == kB2 ? Arrival::kRelayed : Arrival::kDirect);
  }
  std::vector<IpAddress> NamedInInitAck() {
    peer.SendWithTag({}, peer.Init());
    peer.Take();
    std::vector<IpAddress> named;
    const wire::Init init_ack = wire::Init::Parse(peer.Last(kInitAck)).value();
    for (const wire::Parameter parameter : init_ack.parameters) {
      if (const auto address = wire::ParseAddress(parameter)) named.push_back(*address);
    }
    return named;
  }
};

TEST_F(TwoNetworks, AddressAfterThePeersPrimaryIsOnTheOtherMachineAndNetwork) {
  EXPECT_EQ(NamedInInitAck(), (std::vector{kA1, kB2, kA2, kB1}));
  peer.route = {kB1, kP1, 9899};
  EXPECT_EQ(NamedInInitAck(), (std::vector{kB1, kA2, kB2, kA1}));
}

TEST_F(TwoNetworks, ListenerNamesAndUsesOnlyTheAddressesThatItHasChosen) {
  gateway.config.listeners[0].local_addresses = {kA1, kB2};
  peer.route.local = kA2;
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(peer.Take(kAbort).size(), 1u);
  peer.route.local = kA1;
  EXPECT_EQ(NamedInInitAck(), (std::vector{kA1, kB2}));
  ConnectAndLearn();
  for (const PathStatus& path : Status().paths) EXPECT_THAT(path.local, ::testing::AnyOf(kA1, kB2));
}

TEST_F(TwoNetworks, DialTriesEachOfItsPathsInTurn) {
  gateway.config.subnets = {{kA2, 16}, {kB1, 16}};
  gateway.config.dials = {{.addresses = {kP1, kP2}, .port = 1, .local_port = 2, .local_addresses = {kA2, kB1}}};
  gateway.engine().Reconfigure(gateway.now());
  gateway.Advance(2s);
  ASSERT_EQ(gateway.sent.size(), 3u);
  EXPECT_EQ(gateway.sent[0].route, (Route{kA2, kP2, 9899}));
  EXPECT_EQ(gateway.sent[1].route, (Route{kB1, kP1, 9899}));
}

TEST_F(TwoNetworks, LearnsWhichAddressesReachWhichAndASuccessorKnowsIt) {
  ConnectAndLearn();
  EXPECT_EQ(PathsThatAre(PathState::kActive), (std::set<Ends>{{kA1, kP1}, {kA2, kP2}, {kB1, kP1}, {kB2, kP2}}));
  EXPECT_EQ(gateway.counters.path_failures, 0u);
  gateway.HandOver();
  EXPECT_EQ(PathsThatAre(PathState::kActive), (std::set<Ends>{{kB1, kP1}, {kB2, kP2}}));
  EXPECT_EQ(Status().reaches, (std::array{false, true}));
}

TEST_F(TwoNetworks, AddressThatThePeerOnlyNamedIsProbedByOnePathAtATime) {
  Connect();
  gateway.sent = peer.taken;
  gateway.Advance(25s);
  const auto to_victim = [](const SentPacket& packet) { return packet.route.remote == kP2; };
  EXPECT_EQ(std::ranges::count_if(gateway.sent, to_victim), 1 + group().path_max_retransmissions);
}

// journal/bug-closes-that-meet-a-dead-path.md
TEST_F(TwoNetworks, DataFollowsAClosingPeerToTheOtherNetworkBeforeItsTimeout) {
  ConnectAndLearn();
  Send(1);
  EXPECT_EQ(PathOf(kData), Ends(kA1, kP1));
  peer.route = {kB2, kP2, 9899};
  peer.Send(peer.Shutdown(0), Arrival::kRelayed);
  Live(20ms, [](const Route& route) { return OnOneNetwork(route) && route.remote == kP2; });
  EXPECT_EQ(PathOf(kData), Ends(kA2, kP2));
}

// With adoption, the paths from the side of the handshake are forgiven one error each.
TEST_F(TwoNetworks, DataFollowsAClosingPeerAwayFromEveryUsualPath) {
  gateway.HandOver({.addresses_move = true});
  gateway.HandOver({.addresses_move = true});
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  gateway.sent.insert(gateway.sent.end(), peer.taken.begin(), peer.taken.end());
  Live(10s, [](const Route&) { return true; });
  Send(1);
  EXPECT_EQ(PathOf(kData), Ends(kA1, kP1));
  peer.route = {kB2, kP2, 9899};
  peer.Send(peer.Shutdown(0), Arrival::kRelayed);
  Live(20ms, [](const Route& route) { return route.local == kB2 && route.remote == kP2; });
  EXPECT_EQ(PathOf(kData), Ends(kB2, kP2));
}

TEST_F(TwoNetworks, DataDoesNotFollowAClosingPeerToAnAddressThatDoesNotAnswer) {
  ConnectAndLearn();
  Send(1);
  peer.Take();
  peer.route = {kB2, kP2, 9899};
  peer.Send(peer.Shutdown(0), Arrival::kRelayed);
  Live(100ms, [](const Route& route) { return OnOneNetwork(route) && route.remote == kP1; });
  EXPECT_TRUE(peer.Take(kData).empty());
}

TEST_F(TwoNetworks, DataFollowsAClosingPeerToItsThirdAddressAndNotToItsSecond) {
  const IpAddress third = Ip("10.2.0.10");
  peer.other_addresses = {kP2, third};
  ConnectAndLearn();
  Send(1);
  peer.Take();
  peer.route = {kB2, third, 9899};
  peer.Send(peer.Shutdown(0), Arrival::kRelayed);
  Live(20ms, [&](const Route& route) { return OnOneNetwork(route) && route.remote == third; });
  EXPECT_EQ(PathOf(kData), Ends(kA2, third));
}

TEST_F(TwoNetworks, DataFollowsAClosingPeerThatOnlyTheStandbyReaches) {
  ConnectAndLearn();
  Send(1);
  peer.Take();
  peer.route = {kB2, kP2, 9899};
  peer.Send(peer.Shutdown(0), Arrival::kRelayed);
  Live(20ms, [](const Route& route) { return route.local == kB2 && route.remote == kP2; });
  EXPECT_EQ(PathOf(kData), Ends(kB2, kP2));
}

TEST_F(TwoNetworks, FollowingAClosingPeerReportsNoAddressAsUnreachable) {
  group().path_max_retransmissions = 0;
  ConnectAndLearn();
  Send(1);
  const auto changes = inbox().path_changes;
  peer.route = {kB2, kP2, 9899};
  peer.Send(peer.Shutdown(0), Arrival::kRelayed);
  Live(20ms);
  EXPECT_EQ(inbox().path_changes, changes);
}

TEST_F(TwoNetworks, RepeatedShutdownIsAnsweredThroughTheStandbyThatRelayedIt) {
  ConnectAndLearn();
  peer.route = {kB2, kP2, 9899};
  for (int count = 0; count < 2; ++count) peer.Send(peer.Shutdown(0), Arrival::kRelayed);
  peer.Take();
  EXPECT_EQ(std::ranges::count(peer.taken, kB2, [](const SentPacket& each) { return each.route.local; }), 1);
}

TEST_F(TwoNetworks, RepeatedShutdownIsAnsweredOnceFromWhicheverAddressItWentTo) {
  gateway.config.subnets = {{kA1, 16}, {kA2, 16}};  // So A1 and P2 make no path.
  ConnectAndLearn();
  peer.Send(peer.Shutdown(0));
  for (const auto& [local, remote] : {Ends(kB1, kP1), Ends(kA2, kP2), Ends(kB2, kP2), Ends(kA1, kP1), Ends(kA1, kP2)}) {
    peer.Take();
    peer.route = {local, remote, 9899};
    peer.Send(peer.Shutdown(0), local == kB1 || local == kB2 ? Arrival::kRelayed : Arrival::kDirect);
    std::erase_if(gateway.sent, [&](const SentPacket& each) { return each.route != peer.route; });
    EXPECT_EQ(peer.Take(kShutdownAck).size(), 1u) << local.ToString();
  }
}

TEST_F(TwoNetworks, ShutdownIsAnsweredOnTheNetworkThatItCameByToo) {
  ConnectAndLearn();
  peer.route = {kB2, kP2, 9899};
  peer.Send(peer.Shutdown(0), Arrival::kRelayed);
  EXPECT_EQ(PathOf(kShutdownAck), Ends(kA2, kP2));
  EXPECT_EQ(peer.taken.size(), 2u);
}

TEST_F(TwoNetworks, DataLeavesALostNetworkAtTheFirstTimeoutAndReturnsWithIt) {
  ConnectAndLearn();
  const Works second_only = [](const Route& route) { return OnOneNetwork(route) && route.remote == kP2; };
  Send(1);
  EXPECT_EQ(PathOf(kData), Ends(kA1, kP1));
  Live(310ms, second_only);
  EXPECT_EQ(PathOf(kData), Ends(kA2, kP2));
  peer.Send(peer.Sack(1));
  Live(2s, second_only);
  Live(3s);
  Send(1);
  EXPECT_EQ(PathOf(kData), Ends(kA1, kP1));
}

TEST_F(TwoNetworks, DataGoesThroughTheStandbyForAsLongAsOnlyItReachesThePeer) {
  ConnectAndLearn();
  const Works standby_only = [](const Route& route) { return route.local == kB2 && route.remote == kP2; };
  Send(1);
  Live(650ms, standby_only);
  EXPECT_EQ(PathOf(kData), Ends(kB2, kP2));
  peer.Send(peer.Sack(1));
  Live(10min, standby_only);
  EXPECT_EQ(PathsThatAre(PathState::kActive), (std::set<Ends>{{kB2, kP2}}));
  EXPECT_EQ(Status().reaches, (std::array{false, true}));
}

TEST_F(TwoNetworks, RetransmissionWhoseSackGoesAstrayDoesNotHoldUpTheRest) {
  peer.other_addresses.clear();
  ConnectAndLearn();
  Send(3, 1400);
  peer.Take();
  gateway.Advance(300ms);
  EXPECT_EQ(peer.Take(kData).size(), 1u);
  gateway.sent = peer.taken;
  peer.AnswerEveryHeartbeat([](const Route& route) { return route.local == kB1; });
  EXPECT_EQ(peer.Take(kData).size(), 3u);
  EXPECT_EQ(peer.LastPacketWith(kData).route.local, kB1);
}

TEST_F(TwoNetworks, PeerThatAnswersHeartbeatsIsKeptWhileItsSacksMayBeTakingAPathThatHasJustFailed) {
  group().rto_min = group().rto_initial = 100ms;
  ConnectAndLearn();
  Live(40s);
  Send(1);
  Live(30s, [](const Route& route) { return OnOneNetwork(route) && route.local != kA1; });
  EXPECT_TRUE(inbox().downs.empty());
}

TEST_F(TwoNetworks, SilenceOnManyPathsAtOnceCountsOnce) {
  ConnectAndLearn();
  Send(1);
  Live(10s, [](const Route&) { return false; });
  EXPECT_TRUE(inbox().downs.empty());
  gateway.Advance(2min);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerUnreachable));
  EXPECT_EQ(gateway.counters.retransmission_timeouts, 1u + group().association_max_retransmissions);
}

TEST_F(TwoNetworks, SackGoesBackThroughTheStandbyUntilOurOwnPathHasShownThatItWorks) {
  ConnectAndLearn();
  SendData(1, {kB1, kP1});
  EXPECT_EQ(PathOf(kSack), Ends(kB1, kP1));
  gateway.Advance(1ms);
  Send(1);
  peer.Send(peer.Sack(1));
  SendData(2, {kB1, kP1});
  EXPECT_EQ(PathOf(kSack), Ends(kA1, kP1));
  gateway.Advance(1s);
  SendData(3, {kB1, kP1});
  EXPECT_EQ(PathOf(kSack), Ends(kB1, kP1));
}

TEST_F(TwoNetworks, DuplicateTakesSacksOffTheLastPathUntilThatHasAnswered) {
  ConnectAndLearn();
  SendData(1, {kA1, kP1});
  EXPECT_EQ(PathOf(kSack), Ends(kA1, kP1));
  SendData(1, {kA1, kP1});
  EXPECT_EQ(PathOf(kSack), Ends(kB1, kP1));
  EXPECT_EQ(peer.LastPacketWith(kHeartbeat).route, peer.route);
  peer.AnswerHeartbeat();
  SendData(2, {kA1, kP1});
  EXPECT_EQ(PathOf(kSack), Ends(kA1, kP1));
}

TEST_F(TwoNetworks, SackThatAvoidedAPathIsRepeatedThereWhenThatAnswers) {
  ConnectAndLearn();
  SendData(1, {kA1, kP1});
  peer.Take();
  gateway.Advance(1ms);
  SendData(1, {kA1, kP1});
  ASSERT_EQ(PathOf(kSack), Ends(kB1, kP1));
  peer.AnswerHeartbeat();
  EXPECT_EQ(PathOf(kSack), Ends(kA1, kP1));
}

TEST_F(TwoNetworks, SackWhosePathHasSinceFailedIsRepeatedOnOneThatAnswers) {
  ConnectAndLearn();
  SendData(1, {kA1, kP1});
  ASSERT_EQ(PathOf(kSack), Ends(kA1, kP1));
  Send(1);
  Live(650ms, [](const Route& route) { return route.local == kB1 && route.remote == kP1; });
  EXPECT_EQ(PathOf(kSack), Ends(kB1, kP1));
}

TEST_F(TwoNetworks, NothingIsSentThroughAStandbyThatDoesNotServeAndItsReturnIsTestedAtOnce) {
  gateway.engine().SetMateServes(gateway.now(), false);
  ConnectAndLearn();
  SendData(1, {kB1, kP1});
  EXPECT_EQ(PathOf(kSack), Ends(kA1, kP1));
  gateway.engine().SetMateServes(gateway.now(), true);
  gateway.Flush();
  Live(20ms);
  EXPECT_EQ(Status().reaches, (std::array{true, true}));
}

TEST_F(TwoNetworks, ShutdownFindsAPathThoughThePeersRepeatsKeepItsTimerFromExpiring) {
  ConnectAndLearn();
  SendData(1, {kA1, kP1});
  gateway.engine().Shutdown(id);
  for (int repeat = 0; repeat < 15; ++repeat) {
    Live(100ms, [](const Route& route) { return route.local == kB2 && route.remote == kP2; });
    SendData(1, {kB2, kP2});
  }
  EXPECT_EQ(PathOf(kShutdown), Ends(kB2, kP2));
}

TEST_F(TwoNetworks, RepeatedShutdownIsAnsweredByAnotherPath) {
  ConnectAndLearn();
  peer.Send(peer.Shutdown(0));
  const Ends first = PathOf(kShutdownAck);
  for (int repeat = 0; repeat < 4; ++repeat) {
    gateway.Advance(100ms);
    peer.Send(peer.Shutdown(0));
  }
  EXPECT_NE(PathOf(kShutdownAck), first);
}

TEST_F(TwoNetworks, PeerThatObeysIsSteeredOffALostNetwork) {
  peer.offers_asconf = true;
  Connect();
  gateway.sent = peer.taken;
  gateway.Receive({kB1, kP1, 9899}, peer.Build(peer.gateway_tag, peer.Heartbeat()), Arrival::kAnsweredByStandby);
  Live(10s);
  const Works second_only = [](const Route& route) { return OnOneNetwork(route) && route.remote == kP2; };
  Send(1);
  Live(310ms, second_only);
  peer.Send(peer.Sack(1));
  peer.Take();
  Live(700ms, second_only);
  ASSERT_EQ(peer.Take(kAsconf).size(), 1u);
  const auto request = wire::Asconf::Parse(peer.Last(kAsconf))->parameters.Find(wire::ParameterType::kSetPrimary);
  EXPECT_EQ(wire::ParseAddress(wire::Parameters::Parse(wire::AsconfParameter::Parse(*request)->body)->front()), kA2);
  EXPECT_EQ(peer.LastPacketWith(kAsconf).route.local, kA2);
}

TEST_F(TwoNetworks, ApplicationHearsOnceOfAnAddressThatNoMachineReachesWhoeverIsPrimary) {
  using Changes = std::vector<std::pair<IpAddress, bool>>;
  ConnectAndLearn();
  EXPECT_EQ(inbox().ups[0].local_addresses, (std::vector{kA1, kB2, kA2, kB1}));
  Live(3min, [](const Route& route) { return OnOneNetwork(route) && route.local != kA2; });
  EXPECT_EQ(inbox().path_changes, Changes{});
  const Works first_only = [](const Route& route) { return OnOneNetwork(route) && route.remote == kP1; };
  Live(3min, first_only);
  gateway.HandOver();
  Live(1min, first_only);
  EXPECT_EQ(inbox().path_changes, (Changes{{kP2, false}}));
  Live(1min);
  EXPECT_EQ(inbox().path_changes, (Changes{{kP2, false}, {kP2, true}}));
}

TEST_F(TwoNetworks, ApplicationHearsWhyThePeerAborted) {
  Connect();
  peer.Send([](wire::Writer& writer) {
    writer.NestChunk(kAbort, 0, [&] { writer.PutCause(wire::CauseCode::kUserInitiatedAbort, Bytes(600, 'x')); });
  });
  EXPECT_EQ(inbox().last_cause, (AbortCause{12, Bytes(AbortCause::kMostInformation, 'x')}));
}

TEST_F(TwoNetworks, EveryPacketOfAnAssociationBearsItsGroupsDscp) {
  group().dscp = 46;
  Connect();
  Send(1);
  peer.Send(peer.Data(1, "x") + peer.Heartbeat());
  gateway.engine().Abort(id);
  gateway.Flush();
  for (const SentPacket& packet : gateway.sent) EXPECT_EQ(packet.dscp, 46);
  for (const SentPacket& packet : peer.taken) EXPECT_EQ(packet.dscp, 46);
}

}  // namespace
}  // namespace hitless::sctp::testing
