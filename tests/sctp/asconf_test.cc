#include "wire/asconf.h"
#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

using enum wire::ParameterType;
using Requests = std::vector<wire::ParameterType>;

class Asconf : public EngineTest {
 protected:
  Asconf() { peer.offers_asconf = true; }

  Script Request(uint32_t number, std::vector<std::pair<wire::ParameterType, IpAddress>> requests) const {
    return [=, this](wire::Writer& writer) {
      writer.NestChunk(kAsconf, 0, [&] {
        writer.Put32(peer.initial_tsn.value + number - 1);
        wire::WriteAddress(writer, kPeer);
        for (const auto& request : requests) {
          writer.NestParameter(request.first, [&] {
            writer.Put32(1);
            wire::WriteAddress(writer, request.second);
          });
        }
      });
    };
  }
  Script Ack(wire::AsconfSerial serial, std::optional<wire::ParameterType> refused = std::nullopt) const {
    return [=](wire::Writer& writer) {
      writer.NestChunk(kAsconfAck, 0, [&] {
        writer.Put32(serial.value);
        if (refused) writer.NestParameter(kErrorIndication, [&] { writer.Put32(static_cast<uint32_t>(*refused)); });
      });
    };
  }
  // The serial number and the address of the Set-Primary that the gateway has just sent.
  std::pair<wire::AsconfSerial, IpAddress> TakeSetPrimary() {
    peer.Take();
    EXPECT_TRUE(peer.IsAuthentic(peer.LastPacketWith(kAsconf)));
    const wire::Asconf asconf = *wire::Asconf::Parse(peer.Last(kAsconf));
    const ByteView address = wire::AsconfParameter::Parse(*asconf.parameters.Find(kSetPrimary))->body;
    return {asconf.serial, *wire::ParseAddress({address})};
  }
  // So that the tests of other things hear nothing of steering.
  void MaybeHandOverAndObey() {
    if (!GetParam()) return;
    gateway.HandOver();
    gateway.Flush();
    peer.SendAuthenticated(Ack(TakeSetPrimary().first));
    gateway.Advance(1200ms);
    peer.Take();
  }
  // Answers the ASCONF that the gateway has just sent, if it has, and returns what that asked about the mate's address.
  Requests AnswerInvitation(std::optional<wire::ParameterType> refused = std::nullopt) {
    if (peer.Take(kAsconf).empty()) return {};
    const wire::Asconf asconf = *wire::Asconf::Parse(peer.Last(kAsconf));
    Requests requests;
    for (const wire::Parameter request : asconf.parameters.without_front()) {
      const ByteView address = wire::AsconfParameter::Parse(request)->body;
      if (*wire::ParseAddress({address}) != own_address()) requests.push_back(request.type());
    }
    peer.SendAuthenticated(Ack(asconf.serial, refused));
    return requests;
  }
  void SetMateServes(bool serves) {
    gateway.engine().SetMateServes(gateway.now(), serves);
    gateway.Flush();
  }
  // With a handover, the peer dials the machine that is primary afterwards.
  void ConnectWithoutReachingTheMate() {
    MaybeHandOver();
    Connect();
  }
  void ProbeTheMate() {
    peer.route.local = own_address() == kSideA ? kSideB : kSideA;
    peer.Send(peer.Heartbeat(), Arrival::kAnsweredByStandby);
    peer.route.local = own_address();
  }
  std::vector<int> TakeRefusals() {
    peer.Take();
    EXPECT_TRUE(peer.IsAuthentic(peer.LastPacketWith(kAsconfAck)));
    const wire::Asconf ack = *wire::Asconf::Parse(peer.Last(kAsconfAck));
    std::vector<int> causes;
    for (const wire::Parameter response : ack.parameters) {
      causes.push_back(response.type() == kErrorIndication ? wire::Load16(response.value(), 4) : 0);
    }
    return causes;
  }
};
INSTANTIATE_TEST_SUITE_P(, Asconf, ::testing::Bool(), NameOfRun);

TEST_P(Asconf, SuccessorSteersThePeerToItselfOnce) {
  Connect();
  EXPECT_EQ(gateway.counters.set_primary_requests, 0u);
  MaybeHandOverAndObey();
  gateway.HandOver();
  gateway.Flush();
  const auto [serial, address] = TakeSetPrimary();
  EXPECT_EQ(address, own_address());
  EXPECT_EQ(serial.value, peer.gateway_initial_tsn.value + GetParam());
  peer.SendAuthenticated(Ack(serial));
  peer.SendAuthenticated(Ack(serial));
  gateway.Advance(5s);
  EXPECT_EQ(peer.Take(kAsconf), Lines{});
  EXPECT_EQ(Status().peer_primary, gateway.config.side);
}

TEST_P(Asconf, PeerThatDialledTheStandbyIsSteeredToThePrimary) {
  MaybeHandOver();
  peer.route.local = own_address() == kSideA ? kSideB : kSideA;
  Connect();
  gateway.Advance(500ms);
  EXPECT_EQ(TakeSetPrimary().second, own_address());
}

TEST_P(Asconf, PredecessorsRequestIsFinishedUnchangedBeforeOurOwn) {
  Connect();
  MaybeHandOverAndObey();
  gateway.HandOver();
  gateway.Flush();
  const auto unanswered = TakeSetPrimary();
  gateway.HandOver();
  gateway.Flush();
  EXPECT_EQ(TakeSetPrimary(), unanswered);
  peer.SendAuthenticated(Ack(unanswered.first));
  EXPECT_EQ(TakeSetPrimary(), std::pair(unanswered.first.next(), own_address()));
}

TEST_P(Asconf, NothingTravelsBehindARepeatedRequestSinceThePeerMayRejectItsAuth) {
  Connect();
  MaybeHandOverAndObey();
  gateway.HandOver();
  gateway.Flush();
  peer.Take();
  EXPECT_EQ(peer.LastPacketWith(kSack).bytes, peer.LastPacketWith(kAsconf).bytes);
  gateway.Advance(100ms);
  peer.Take();
  EXPECT_NE(peer.LastPacketWith(kSack).bytes, peer.LastPacketWith(kAsconf).bytes);
}

TEST_P(Asconf, PeerThatRefusesIsNotAskedAgain) {
  Connect();
  MaybeHandOverAndObey();
  gateway.HandOver();
  gateway.Flush();
  peer.SendAuthenticated(Ack(TakeSetPrimary().first, kSetPrimary));
  gateway.HandOver();
  gateway.Advance(5s);
  EXPECT_EQ(peer.Take(kAsconf), Lines{});
  EXPECT_FALSE(Status().offers_set_primary);
}

TEST_P(Asconf, DeferredSteeringComesByItself) {
  Connect();
  MaybeHandOverAndObey();
  gateway.HandOver({.steer_after = 500ms});
  gateway.Advance(499ms);
  EXPECT_EQ(peer.Take(kAsconf), Lines{});
  gateway.Advance(5ms);
  EXPECT_EQ(TakeSetPrimary().second, own_address());
}

TEST_P(Asconf, PeerThatMissedTheMateIsInvitedWhenItReturnsUntilItProbes) {
  ConnectWithoutReachingTheMate();
  gateway.Advance(5s);
  EXPECT_EQ(AnswerInvitation(), Requests{});
  SetMateServes(true);
  EXPECT_EQ(AnswerInvitation(), Requests{kAddAddress});
  gateway.Advance(110ms);
  EXPECT_EQ(AnswerInvitation(), (Requests{kDeleteAddress, kAddAddress}));
  ProbeTheMate();
  gateway.Advance(10s);
  EXPECT_EQ(AnswerInvitation(), Requests{});
  EXPECT_EQ(Status().peer_primary, gateway.config.side);
}

TEST_P(Asconf, DeletedAddressGreetsThePeerWhoseAnswerIsNoProbe) {
  ConnectWithoutReachingTheMate();
  SetMateServes(true);
  gateway.Advance(510ms);
  AnswerInvitation();
  gateway.Advance(110ms);
  AnswerInvitation();
  peer.Take();
  peer.route.local = peer.LastPacketWith(kHeartbeat).route.local;
  EXPECT_NE(peer.route.local, own_address());
  peer.AnswerHeartbeat();
  peer.route.local = own_address();
  gateway.Advance(410ms);
  EXPECT_EQ(AnswerInvitation(), (Requests{kDeleteAddress, kAddAddress}));
}

TEST_P(Asconf, PeerThatProbesByItselfIsNotInvited) {
  ConnectWithoutReachingTheMate();
  SetMateServes(true);
  gateway.Advance(400ms);
  ProbeTheMate();
  gateway.Advance(10s);
  EXPECT_EQ(peer.Take(kAsconf), Lines{});
}

TEST_P(Asconf, PeerThatCannotReachTheMateIsInvitedFourTimesForEachReturn) {
  ConnectWithoutReachingTheMate();
  for (int returns = 0; returns < 2; ++returns) {
    SetMateServes(true);
    int invitations = 0;
    for (int step = 0; step < 100; ++step) {
      gateway.Advance(100ms);
      invitations += !AnswerInvitation().empty();
    }
    EXPECT_EQ(invitations, 4);
    SetMateServes(false);
  }
}

TEST_P(Asconf, PeerThatRefusesToAddIsNeverAskedToDeleteButStillSteered) {
  ConnectWithoutReachingTheMate();
  SetMateServes(true);
  gateway.Advance(510ms);
  EXPECT_EQ(AnswerInvitation(kAddAddress), Requests{kAddAddress});
  gateway.Advance(10s);
  EXPECT_EQ(peer.Take(kAsconf), Lines{});
  gateway.HandOver();
  gateway.Flush();
  EXPECT_EQ(TakeSetPrimary().second, own_address());
}

TEST_P(Asconf, SuccessorFinishesARequestWithoutDeletingItsOwnAddress) {
  ConnectWithoutReachingTheMate();
  SetMateServes(true);
  gateway.Advance(510ms);
  AnswerInvitation();
  gateway.Advance(110ms);
  const auto unanswered = TakeSetPrimary();
  gateway.HandOver();
  gateway.Flush();
  EXPECT_EQ(TakeSetPrimary(), unanswered);
  EXPECT_FALSE(wire::Asconf::Parse(peer.Last(kAsconf))->parameters.Find(kDeleteAddress));
}

TEST_P(Asconf, FirstProbeOfAnAddressIsAnsweredOnceMore) {
  ConnectWithoutReachingTheMate();
  ProbeTheMate();
  EXPECT_EQ(peer.Take(kHeartbeatAck).size(), 1u);
  ProbeTheMate();
  EXPECT_EQ(peer.Take(kHeartbeatAck).size(), 0u);
}

TEST_P(Asconf, AckOfWhatWasNeverSentAborts) {
  Connect();
  MaybeHandOverAndObey();
  peer.SendAuthenticated(Ack({peer.gateway_initial_tsn.value + 5}));
  EXPECT_EQ(peer.Take(), Lines{"ABORT cause 163"});
}

TEST_P(Asconf, PeerMovesToANewAddressWithDataInFlight) {
  Connect();
  peer.route.remote = kPeerSecond;
  peer.SendAuthenticated(Request(1, {{kAddAddress, kPeerSecond}, {kSetPrimary, kPeerSecond}}));
  EXPECT_EQ(TakeRefusals(), std::vector<int>{});
  Send(1);
  EXPECT_EQ(gateway.sent.back().route.remote, kPeer);
  peer.AnswerHeartbeat();
  peer.Take();
  MaybeHandOverAndObey();
  peer.SendAuthenticated(Request(2, {{kDeleteAddress, kPeer}}));
  EXPECT_EQ(peer.Take(kData), Lines{"DATA 1"});
  EXPECT_EQ(peer.LastPacketWith(kData).route.remote, kPeerSecond);
  EXPECT_EQ(gateway.store().table().Find(id)->addresses.list.size(), 1u);
  for (const PathStatus& path : Status().paths) EXPECT_EQ(path.address, kPeerSecond);
}

TEST_P(Asconf, RetransmissionGetsTheSameAnswerAndOtherSerialsNone) {
  Connect();
  const Script request = Request(1, {{kDeleteAddress, kPeer}, {kAddAddress, kPeerSecond}, {kDeleteAddress, kPeer}});
  peer.SendAuthenticated(request);
  EXPECT_EQ(TakeRefusals(), (std::vector{0xa0, 0, 0xa2}));
  MaybeHandOverAndObey();
  peer.SendAuthenticated(request);
  EXPECT_EQ(TakeRefusals(), (std::vector{0xa0, 0, 0xa2}));
  peer.SendAuthenticated(Request(3, {{kDeleteAddress, kPeerSecond}}));
  EXPECT_EQ(peer.Take(kAsconfAck), Lines{});
}

TEST_P(Asconf, AnotherAssociationsAddressCannotBeTaken) {
  ScriptedPeer other(gateway);
  other.route.remote = kPeerSecond;
  other.Connect();
  Connect();
  MaybeHandOverAndObey();
  peer.SendAuthenticated(Request(1, {{kAddAddress, kPeerSecond}}));
  EXPECT_EQ(TakeRefusals(), std::vector{0xa4});
}

TEST_P(Asconf, RequestWithoutAGenuineAuthIsDropped) {
  Connect();
  MaybeHandOverAndObey();
  const Script request = Request(1, {{kAddAddress, kPeerSecond}});
  Bytes auth = {0, 0, 0, 1};
  auth.resize(24);
  peer.Send(request);
  peer.Send(peer.Plain(kAuth, auth) + request);
  auth[3] = 9;
  peer.Send(peer.Plain(kAuth, auth) + request);
  EXPECT_EQ(peer.Take(), Lines{"ERROR cause 261"});
  EXPECT_EQ(gateway.counters.authentication_failures, 3u);
}

TEST_P(Asconf, ChunksThatThePeerListsAreAuthenticatedWithinTheMtu) {
  peer.demands_auth_of = {static_cast<uint8_t>(kData)};
  Connect();
  MaybeHandOverAndObey();
  Send(1, 2001);
  EXPECT_EQ(peer.Take(), (Lines{"AUTH", "DATA 1", "AUTH", "DATA 2"}));
  for (const SentPacket& packet : peer.taken) EXPECT_TRUE(peer.IsAuthentic(packet) && packet.bytes.size() <= 1452);
}

}  // namespace
}  // namespace hitless::sctp::testing
