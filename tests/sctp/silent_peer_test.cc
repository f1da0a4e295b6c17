#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class SilentPeer : public ::testing::Test, protected GatewayAndPeer {};

// Its only address is unconfirmed, so only the best path to it is probed. The timeouts of our ASCONF keep changing
// which that is, and count against no association.
TEST_F(SilentPeer, IsGivenUpInTimeThoughOurAsconfIsUnanswered) {
  gateway.config.addresses[0].push_back(Ip("203.0.113.1"));
  gateway.config.addresses[1].push_back(Ip("203.0.113.2"));
  group().rto_max = 500ms;
  peer.offers_asconf = true;
  peer.other_addresses = {kPeerSecond};
  Connect();
  peer.route.local = kSideB;
  peer.Send(peer.Heartbeat(), Arrival::kRelayed);
  gateway.HandOver();
  gateway.engine().SetMateServes(gateway.now(), true);
  gateway.Advance(10ms);
  peer.route.remote = kPeerSecond;
  peer.SendAuthenticated([&](wire::Writer& writer) {
    writer.NestChunk(kAsconf, 0, [&] {
      writer.Put32(peer.initial_tsn.value);
      wire::WriteAddress(writer, kPeerSecond);
      writer.NestParameter(wire::ParameterType::kDeleteAddress, [&] {
        writer.Put32(1);
        wire::WriteAddress(writer, kPeer);
      });
    });
  });
  // RFC 9260, 8.1 and 8.3: each heartbeat that is lost counts.
  gateway.Advance((group().association_max_retransmissions + 2) * (group().heartbeat_interval + 3 * group().rto_max));
  EXPECT_TRUE(EndedBy(CloseReason::kPeerUnreachable));
}

}  // namespace
}  // namespace hitless::sctp::testing
