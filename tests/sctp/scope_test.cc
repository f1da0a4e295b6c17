// Which of our private (RFC 1918) addresses a peer is told of, and steered to.

#include "support/engine_test.h"
#include "wire/asconf.h"

namespace hitless::sctp::testing {
namespace {

using Addresses = std::vector<IpAddress>;

class Scopes : public ::testing::Test, protected GatewayAndPeer {
 protected:
  void UseGlobalAndPrivateNetworks() { gateway.config.addresses = {{{kSideA, private_a_}, {kSideB, private_b_}}}; }
  Addresses NamedIn(wire::ChunkType type) {
    peer.Take();
    Addresses named;
    const wire::Init init = *wire::Init::Parse(peer.Last(type));
    for (const wire::Parameter parameter : init.parameters) {
      if (const auto address = wire::ParseAddress(parameter)) named.push_back(*address);
    }
    return named;
  }

  // Behind a NAT, the peer knows neither address by the name that we give it.
  void ConnectToPrivateAddress() {
    gateway.config.addresses = {{{private_a_}, {private_b_}}};
    peer.route.local = private_a_;
    peer.offers_asconf = true;
    gateway.engine().SetMateServes(gateway.now(), true);
    Connect();
  }
  void TakeOver(bool adopts) {
    gateway.HandOver();
    gateway.engine().SetHoldsMatesAddress(gateway.now(), adopts);
  }
  // Acknowledges each ASCONF of the next five seconds, and returns what they asked to make the primary.
  Addresses Obey(bool answers_heartbeats = false) {
    Addresses primaries;
    for (int step = 0; step < 100; ++step) {
      gateway.Advance(50ms);
      if (answers_heartbeats) peer.AnswerEveryHeartbeat();
      if (peer.Take(kAsconf).empty()) continue;
      ++requests_;
      const wire::Asconf asconf = *wire::Asconf::Parse(peer.Last(kAsconf));
      if (const auto request = asconf.parameters.Find(wire::ParameterType::kSetPrimary))
        primaries.push_back(*wire::ParseAddress({wire::AsconfParameter::Parse(*request)->body}));
      peer.SendAuthenticated(
          [&](wire::Writer& writer) { writer.NestChunk(kAsconfAck, 0, [&] { writer.Put32(asconf.serial.value); }); });
    }
    return primaries;
  }

  const IpAddress private_a_ = Ip("10.1.0.1");
  const IpAddress private_b_ = Ip("172.31.0.2");
  const IpAddress private_peer_ = Ip("192.168.0.9");
  int requests_ = 0;
};

TEST_F(Scopes, PeerWithoutAPrivateAddressIsToldOfNone) {
  UseGlobalAndPrivateNetworks();
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(NamedIn(kInitAck), (Addresses{kSideA, kSideB}));
  Connect();
  EXPECT_EQ(Status().paths.size(), 2U);
}

TEST_F(Scopes, PeerOverIpv6IsToldOfNoPrivateAddress) {
  const Addresses ipv6 = {Ip("fd01::1"), Ip("fd01::2")};
  gateway.config.addresses = {{{private_a_, ipv6[0]}, {private_b_, ipv6[1]}}};
  peer.route = {ipv6[0], Ip("fd01::9"), 9899};
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(NamedIn(kInitAck), ipv6);
}

TEST_F(Scopes, PeerThatListsOrDialsAPrivateAddressIsToldOfAll) {
  UseGlobalAndPrivateNetworks();
  peer.other_addresses = {private_peer_};
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(NamedIn(kInitAck).size(), 4U);
  peer.other_addresses.clear();
  peer.route.local = private_a_;
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(NamedIn(kInitAck).size(), 4U);
}

TEST_F(Scopes, PeerThatDialsAGlobalAddressFromAPrivateOneIsToldOfNone) {
  UseGlobalAndPrivateNetworks();
  peer.route.remote = private_peer_;
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(NamedIn(kInitAck), (Addresses{kSideA, kSideB}));
}

TEST_F(Scopes, DialToBothNetworksBeginsOnThePrivateOne) {
  UseGlobalAndPrivateNetworks();
  gateway.config.dials = {
      {.addresses = {kPeer, private_peer_}, .port = peer.port, .local_port = 3000, .application = "dialer"}};
  gateway.engine().Reconfigure(gateway.now());
  gateway.Flush();
  EXPECT_EQ(NamedIn(kInit).size(), 4U);
  EXPECT_EQ(peer.LastPacketWith(kInit).route.local, private_a_);
  EXPECT_EQ(peer.LastPacketWith(kInit).route.remote, private_peer_);
}

TEST_F(Scopes, MachineWithOnlyAPrivateAddressIsStillNamed) {
  gateway.config.addresses = {{{kSideA}, {private_b_}}};
  peer.SendWithTag({}, peer.Init());
  EXPECT_EQ(NamedIn(kInitAck), (Addresses{kSideA, private_b_}));
}

TEST_F(Scopes, DialNamesPrivateAddressesOnlyWhenItLeavesFromOne) {
  UseGlobalAndPrivateNetworks();
  StartDialing();
  EXPECT_EQ(NamedIn(kInit), (Addresses{kSideA, kSideB}));
  gateway.Advance(500ms);
  EXPECT_EQ(NamedIn(kInit).size(), 4U);
  EXPECT_EQ(peer.LastPacketWith(kInit).route.local, private_a_);
  peer.Send(peer.Init(kInitAck));  // to the first
  peer.Send(peer.Plain(kCookieAck));
  EXPECT_EQ(Status().paths.size(), 2U);
}

TEST_F(Scopes, PeerThatMayKnowUsByANatsAddressIsInvitedButNeverSteered) {
  ConnectToPrivateAddress();
  EXPECT_EQ(Obey(), Addresses{});
  EXPECT_GT(requests_, 0);
  EXPECT_TRUE(Status().may_not_use_private_addresses);
  TakeOver(/*adopts=*/true);
  EXPECT_EQ(Obey(), Addresses{});
}

// usrsctp spends a timeout on each, and the handshake does not show the NAT: journal/bug-private-addresses.md
// Fails with: is told of addresses that lead nowhere
TEST_F(Scopes, KnownBugPeerBehindANatIsToldOfNoInnerAddress) {
  gateway.config.addresses = {{{private_a_}, {private_b_}}};
  peer.route.local = private_a_;
  peer.SendWithTag({}, peer.Init());
  EXPECT_TRUE(NamedIn(kInitAck).empty()) << "the peer is told of addresses that lead nowhere";
}

TEST_F(Scopes, PrivateAddressOfThePeersOwnRulesOutNoNat) {
  peer.route.remote = private_peer_;
  ConnectToPrivateAddress();
  EXPECT_EQ(Obey(), Addresses{});
  TakeOver(/*adopts=*/true);
  EXPECT_EQ(Obey(), Addresses{});
}

TEST_F(Scopes, PrivatePeerMayBeBeyondANatUnlessItIsANeighbourOrTheOperatorSaysNot) {
  peer.route.remote = private_peer_;
  ConnectToPrivateAddress();
  EXPECT_TRUE(Status().may_not_use_private_addresses);
  gateway.config.subnets = {*IpNetwork::Parse("10.1.0.1/0")};
  EXPECT_FALSE(Status().may_not_use_private_addresses);
  gateway.config.subnets.clear();
  gateway.config.public_addresses = {{private_a_, private_a_}, {private_b_, private_b_}};
  EXPECT_FALSE(Status().may_not_use_private_addresses);
}

TEST_F(Scopes, SuccessorFinishesAnInvitationWithoutSteering) {
  ConnectToPrivateAddress();
  gateway.Advance(510ms);
  ASSERT_FALSE(peer.Take(kAsconf).empty());
  TakeOver(/*adopts=*/true);
  EXPECT_EQ(Obey(), Addresses{});
  EXPECT_EQ(requests_, 1);
}

TEST_F(Scopes, PeerThatAnswersASecondPrivateAddressIsSteeredThere) {
  ConnectToPrivateAddress();
  TakeOver(/*adopts=*/true);
  EXPECT_EQ(Obey(/*answers_heartbeats=*/true), Addresses{private_b_});
  EXPECT_FALSE(Status().may_not_use_private_addresses);
}

TEST_F(Scopes, PrivatePeerThatWritesToNobodyIsSteeredWithoutProof) {
  peer.route.remote = private_peer_;
  ConnectToPrivateAddress();
  TakeOver(/*adopts=*/false);
  EXPECT_EQ(Obey(), Addresses{private_b_});
}

}  // namespace
}  // namespace hitless::sctp::testing
