#include "sctp/standby.h"
#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Proof : public EngineTest {
 protected:
  using Both = std::pair<Evidence, std::optional<Evidence>>;  // to the primary, and to the standby

  Both Show(const Bytes& packet) {
    const auto to_standby = Examine(gateway.standby_store(), {peer.route, packet});
    return {gateway.Receive(peer.route, packet), to_standby};
  }
  Both Show(const Script& chunks) { return Show(peer.Build(peer.gateway_tag, chunks)); }

  Bytes Probe() {
    peer.Take();
    while (peer.Take(kHeartbeat).empty()) gateway.Advance(100ms);
    const ByteView info = peer.Last(kHeartbeat).value();
    return {info.begin(), info.end()};
  }
};
INSTANTIATE_TEST_SUITE_P(, Proof, ::testing::Bool(), NameOfRun);

TEST_P(Proof, AnswerWithAWrongChecksumTagOrSourceProvesNothing) {
  Connect();
  MaybeHandOver();
  const Script answer = peer.Plain(kHeartbeatAck, Probe());
  Bytes corrupt = peer.Build(peer.gateway_tag, answer);
  corrupt[8] ^= 1;
  EXPECT_EQ(Show(corrupt), Both(Evidence::kNone, std::nullopt));
  EXPECT_EQ(Show(peer.Build(peer.gateway_tag.next(), answer)), Both(Evidence::kNone, Evidence::kNone));
  peer.route.remote = kPeerSecond;
  EXPECT_EQ(Show(answer), Both(Evidence::kNone, Evidence::kNone));
  peer.route.remote = kPeer;
  EXPECT_EQ(Show(answer), Both(Evidence::kPeer, Evidence::kPeer));
}

TEST_P(Proof, PeerCannotAlterAnyByteOfAHeartbeat) {
  Connect();
  MaybeHandOver();
  const Bytes info = Probe();
  gateway.Advance(1ms);
  for (size_t at = wire::kTlvHeaderSize; at < info.size(); ++at) {
    Bytes altered = info;
    altered[at] ^= 1;
    peer.Send(peer.Plain(kHeartbeatAck, altered));
  }
  const auto measured = [&] {
    return std::ranges::any_of(Status().paths, [](const PathStatus& path) { return path.round_trip > 0s; });
  };
  EXPECT_FALSE(measured());
  peer.Send(peer.Plain(kHeartbeatAck, info));
  EXPECT_TRUE(measured());
}

}  // namespace
}  // namespace hitless::sctp::testing
