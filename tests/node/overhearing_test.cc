#include "node/overhearing.h"

#include <gtest/gtest.h>

#include "support/scripted_peer.h"

namespace hitless::node {
namespace {

TEST(Overhearing, RelaysEvenLoggedDataFromAPeerThatDoesNotAnswerThePrimary) {
  sctp::testing::Gateway gateway{sctp::testing::ListeningConfig()};
  sctp::testing::ScriptedPeer peer{gateway};
  peer.Connect();
  const Bytes packet = peer.Build(peer.gateway_tag, peer.Data(1, "x"));
  const sctp::Datagram data{peer.route, packet};
  const Overhearing overhearing;
  EXPECT_FALSE(overhearing.Relays(data, /*to_own_address=*/false, /*is_silent_to_primary=*/false));
  EXPECT_TRUE(overhearing.Relays(data, /*to_own_address=*/false, /*is_silent_to_primary=*/true));
}

TEST(Overhearing, RelaysACookieAckWhereverItWasSent) {
  sctp::testing::Gateway gateway{sctp::testing::ListeningConfig()};
  sctp::testing::ScriptedPeer peer{gateway};
  const Bytes packet = peer.Build(peer.gateway_tag, peer.Plain(wire::ChunkType::kCookieAck));
  EXPECT_TRUE(Overhearing().Relays({peer.route, packet}, /*to_own_address=*/false, false));
}

}  // namespace
}  // namespace hitless::node
