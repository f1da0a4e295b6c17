#include "sctp/multihoming/round_trip_samples.h"

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class RoundTripSamples : public ::testing::Test, protected GatewayAndPeer {
 protected:
  static Bytes UsrsctpInfo(const IpAddress& address) {
    Bytes info{0, 1, 0, 40, 't', 'i', 'm', 'e', 't', 'i', 'm', 'e', 0, 0, 0, 0, 0, 0, 0, 0, 2, 16, 0, 0};
    Append(info, address.bytes());
    info.resize(40);
    return info;
  }

  void TakeOverFromAClockThatWasAhead(Duration by) {
    const Instant died_at = gateway.now();
    gateway.HandOver();
    gateway.config.clock_origin = died_at - gateway.now() - by;
  }

  // How many answers name side A.
  size_t SamplesFor(const Bytes& info, Arrival arrival) {
    peer.route.local = kSideB;
    gateway.sent.clear();
    peer.Send(peer.Plain(kHeartbeat, info), arrival);
    size_t samples = 0;
    for (const SentPacket& packet : gateway.sent) {
      for (const wire::Chunk chunk : wire::Chunks(wire::Packet::Parse(packet.bytes)->chunks)) {
        samples += chunk.type() == kHeartbeatAck && std::ranges::equal(chunk.value(), UsrsctpInfo(kSideA));
      }
    }
    return samples;
  }
};

TEST_F(RoundTripSamples, UsrsctpGetsThemOnceForTheAddressThatItDialled) {
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  EXPECT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kAnsweredByStandby), 60u);
  EXPECT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kAnsweredByStandby), 0u);
}

// A peer on two networks sends that heartbeat from its other address, before that has answered ours.
TEST_F(RoundTripSamples, TakeThePathOfTheHandshakeIfTheHeartbeatsSourceIsNotYetConfirmed) {
  const IpAddress second = Ip("198.51.100.77");
  peer.other_addresses = {second};
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  peer.route.remote = second;
  ASSERT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kAnsweredByStandby), 60u);
  for (const SentPacket& packet : gateway.sent) {
    if (!wire::SeemsToBeginWith(kHeartbeatAck, packet.bytes)) continue;
    EXPECT_EQ(packet.route.local, kSideA);
    EXPECT_EQ(packet.route.remote, kPeer);
  }
}

TEST_F(RoundTripSamples, GoByTheAddressesThatThePeerSees) {
  const IpAddress inner_a = Ip("10.1.0.1");
  const IpAddress public_b = Ip("198.18.0.2");
  gateway.config.addresses[Index(Side::kA)] = {inner_a};
  gateway.config.public_addresses = {{inner_a, kSideA}, {kSideB, public_b}};
  peer.route.local = inner_a;
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  EXPECT_EQ(SamplesFor(UsrsctpInfo(public_b), Arrival::kAnsweredByStandby), 60u);
}

TEST_F(RoundTripSamples, CanBeCorrectedThoughTheirMicrosecondsReadTheSameInBothOrders) {
  gateway.config.clock_origin = 0x6b400000 * 1s - gateway.now().time_since_epoch();
  gateway.turn = {7};
  Connect();
  Bytes info = UsrsctpInfo(kSideB);
  std::ranges::copy(Bytes{0, 0, 0x40, 0x6b, 0, 1, 1, 0}, info.begin() + 4);
  SamplesFor(info, Arrival::kAnsweredByStandby);
  const auto samples = std::ranges::find(gateway.sent, true, &SentPacket::perishable);
  ASSERT_NE(samples, gateway.sent.end());
  EXPECT_TRUE(DiscountWait(samples->bytes, 300ms));
}

// journal/bug-late-samples-lengthen-the-timeout.md
TEST_F(RoundTripSamples, WaitForNoCommitButThatOfTheCookieAck) {
  gateway.engine().SetMateServes(gateway.now(), true);
  gateway.turn = {7};
  Connect();
  gateway.turn = {9};
  ASSERT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kAnsweredByStandby), 60u);
  for (const size_t packet : {0, 1, 2}) EXPECT_EQ(gateway.sent.at(packet).with, GateMark{7});
}

TEST_F(RoundTripSamples, DoNotWaitForAnotherAssociationsCookieAck) {
  gateway.engine().SetMateServes(gateway.now(), true);
  gateway.turn = {7};
  Connect();
  gateway.turn = {8};
  ScriptedPeer other(gateway);
  other.port = 6000;
  other.Connect();
  ASSERT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kAnsweredByStandby), 60u);
  for (const size_t packet : {0, 1, 2}) EXPECT_EQ(gateway.sent.at(packet).with, GateMark{7});
}

TEST_F(RoundTripSamples, DoNotOvertakeARepeatedCookieAck) {
  gateway.engine().SetMateServes(gateway.now(), true);
  gateway.turn = {7};
  Connect();
  gateway.turn = {8};
  peer.Send(peer.CookieEcho());
  gateway.turn = {9};
  ASSERT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kAnsweredByStandby), 60u);
  for (const size_t packet : {0, 1, 2}) EXPECT_EQ(gateway.sent.at(packet).with, GateMark{8});
}

TEST_F(RoundTripSamples, ArePerishableButTheTrueAnswerIsNot) {
  gateway.engine().SetMateServes(gateway.now(), true);
  gateway.turn = {7};
  Connect();
  ASSERT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kAnsweredByStandby), 60u);
  for (const size_t packet : {0, 1, 2}) EXPECT_EQ(gateway.sent.at(packet).perishable, packet != 0);
}

TEST_F(RoundTripSamples, StandbysAnswerIsRepeatedFromOurOwnAddress) {
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  SamplesFor(UsrsctpInfo(kSideB), Arrival::kAnsweredByStandby);
  const SentPacket& first = gateway.sent.at(0);
  EXPECT_EQ(first.route.local, kSideA);
  EXPECT_TRUE(std::ranges::equal(wire::Packet::Parse(first.bytes)->chunks.front().value(), UsrsctpInfo(kSideB)));
}

TEST_F(RoundTripSamples, AnotherStackGetsOnlyItsOwnBytesBack) {
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  EXPECT_EQ(SamplesFor(UsrsctpInfo(kPeer), Arrival::kRelayed), 0u);
  EXPECT_EQ(peer.Take(kHeartbeatAck).size(), 1u);
}

// What the peer sends to the dialled address next is lost, and without the samples it would not resend that in time.
TEST_F(RoundTripSamples, AreGivenThoughTheStandbyHasLeftSinceTheHandshake) {
  gateway.HandOver();
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  gateway.Advance(5ms);
  gateway.engine().SetMateServes(gateway.now(), false);
  EXPECT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kDirect), 60u);
}

TEST_F(RoundTripSamples, AreGivenThoughThePrimaryHasDiedSinceTheHandshake) {
  Connect();
  TakeOverFromAClockThatWasAhead(0s);
  EXPECT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kDirect), 60u);
}

TEST_F(RoundTripSamples, NoneVouchesForAnAddressThatLeftWithTheMateASecondAgo) {
  Connect();
  TakeOverFromAClockThatWasAhead(0s);
  gateway.Advance(1s);
  EXPECT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kDirect), 0u);
}

TEST_F(RoundTripSamples, NoneVouchesForItEitherIfTheMatesClockWasAhead) {
  Connect();
  TakeOverFromAClockThatWasAhead(300ms);
  gateway.Advance(1s);
  EXPECT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kDirect), 0u);
}

TEST_F(RoundTripSamples, NoneVouchesForAHandshakeWhoseAgeIsUnknown) {
  Connect();
  TakeOverFromAClockThatWasAhead(40min);
  EXPECT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kDirect), 0u);
}

// A standby that is catching up does not count as serving, though a handshake may come through it.
TEST_F(RoundTripSamples, HandshakeShowsThatTheMatesAddressWorksThoughTheMateDoesNotServe) {
  gateway.HandOver();
  gateway.Advance(100ms);
  Connect();
  EXPECT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kDirect), 60u);
}

// The peer may have given up on the dialled address, which only it knows to be dead, and would return to it.
TEST_F(RoundTripSamples, NoneVouchesForAnAddressThatThePeerHasNotReachedLately) {
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  peer.Send(peer.Data(1, "x"));
  gateway.Advance(1s);
  EXPECT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kAnsweredByStandby), 0u);
}

TEST_F(RoundTripSamples, LateHeartbeatGetsThemIfDataStillReachesTheDialledAddress) {
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  gateway.Advance(2s);
  peer.Send(peer.Data(1, "x"));
  EXPECT_EQ(SamplesFor(UsrsctpInfo(kSideB), Arrival::kAnsweredByStandby), 60u);
}

TEST_F(RoundTripSamples, AddressInTheSamePlaceIsNotEnough) {
  gateway.engine().SetMateServes(gateway.now(), true);
  Connect();
  Bytes info = UsrsctpInfo(kSideB);
  info[21] = 0;
  SamplesFor(info, Arrival::kRelayed);
  EXPECT_EQ(peer.Take(kHeartbeatAck).size(), 1u);
}

Bytes SamplesStamped(const Bytes& time) {
  Bytes info{0, 1, 0, 40}, packet;
  Append(info, time);
  info.resize(40);
  wire::Writer writer = wire::BeginPacket(packet, {kServicePort, 5000, {1}});
  for (int count = 0; count < 3; ++count) writer.PutChunk(kHeartbeatAck, info);
  wire::SealPacket(packet);
  return packet;
}

std::optional<Bytes> AfterAWaitOf(Duration waited, Bytes packet) {
  return DiscountWait(packet, waited) ? std::optional(packet) : std::nullopt;
}

// 7.9 s becomes 8.18 s.
TEST(DiscountWait, MovesTheTimeForwardInEitherByteOrder) {
  EXPECT_EQ(AfterAWaitOf(300ms, SamplesStamped({7, 0, 0, 0, 0xa0, 0xbb, 0x0d, 0})),
            SamplesStamped({8, 0, 0, 0, 0x20, 0xbf, 0x02, 0}));
  EXPECT_EQ(AfterAWaitOf(300ms, SamplesStamped({0, 0, 0, 7, 0, 0x0d, 0xbb, 0xa0})),
            SamplesStamped({0, 0, 0, 8, 0, 0x02, 0xbf, 0x20}));
}

TEST(DiscountWait, LetsNoSampleLeaveUncorrectedAfterALongWait) {
  for (const Bytes& time :
       {Bytes{7, 0, 0, 0, 0, 1, 1, 0}, Bytes{7, 0, 0, 0, 9, 9, 9, 9}}) {  // both orders, and neither
    EXPECT_EQ(AfterAWaitOf(100ms, SamplesStamped(time)), SamplesStamped(time));
    EXPECT_EQ(AfterAWaitOf(101ms, SamplesStamped(time)), std::nullopt);
  }
}

TEST(DiscountWait, DropsSamplesThatWouldVouchForAnAddressASecondLate) {
  EXPECT_EQ(AfterAWaitOf(1s, SamplesStamped({7, 0, 0, 0, 0xa0, 0xbb, 0x0d, 0})), std::nullopt);
}

}  // namespace
}  // namespace hitless::sctp::testing
