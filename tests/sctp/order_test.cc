#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Ordering : public EngineTest {
 protected:
  using enum Order::Kind;

  Ordering() {
    gateway.config.permits = {{.application = "program", .first_port = 3000, .last_port = 3009},
                              {.application = "rival"}};
    peer.gateway_port = 3000;
  }

  Answer Place(const Order& order, const std::string& application = "program") {
    const Answer answer = gateway.engine().Take(application, order);
    gateway.Flush();
    return answer;
  }
  Order ToPeer(Order::Kind kind, uint64_t context = 7) { return {kind, context, 3000, {kPeer}, peer.port}; }
  bool InitIsAnswered() {
    peer.SendWithTag({}, peer.Init());
    return peer.Take() == Lines{"INIT-ACK"};
  }
};
INSTANTIATE_TEST_SUITE_P(, Ordering, ::testing::Bool(), NameOfRun);

TEST_P(Ordering, ListeningLastsUntilItIsStoppedAndReachesANewStandby) {
  EXPECT_FALSE(InitIsAnswered());
  EXPECT_EQ(Place({.kind = kListen, .local_port = 3000, .tuning = {2, 3}}), Answer::kDone);
  MaybeHandOver();
  MaybeHandOver();
  Connect();
  EXPECT_EQ(inbox().last_application, "program");
  EXPECT_EQ(inbox().ups.at(0).outbound_streams, 2);
  EXPECT_EQ(inbox().ups.at(0).inbound_streams, 3);

  Place({.kind = kStopListening, .local_port = 3000}, "rival");
  EXPECT_EQ(gateway.store().orders().listening.size(), 1u);
  Place({.kind = kStopListening, .local_port = 3000});
  MaybeHandOver();
  peer.Take();
  ++peer.port;
  EXPECT_FALSE(InitIsAnswered());
  EXPECT_TRUE(inbox().downs.empty());
}

TEST_P(Ordering, PermitsAndOtherApplicationsLimitPortsAndPeers) {
  EXPECT_EQ(Place({.kind = kListen, .local_port = 3010}), Answer::kNotPermitted);
  EXPECT_EQ(Place({.kind = kListen, .local_port = 3000}, "stranger"), Answer::kNotPermitted);
  EXPECT_EQ(Place({.kind = kListen, .local_port = gateway.config.listeners[0].port}, "rival"), Answer::kInUse);
  EXPECT_EQ(Place({.kind = kListen, .local_port = 3000}), Answer::kDone);
  MaybeHandOver();
  EXPECT_EQ(Place({.kind = kListen, .local_port = 3000}, "rival"), Answer::kInUse);
  EXPECT_EQ(Place(ToPeer(kConnect), "rival"), Answer::kInUse);

  gateway.config.permits[0].allow = {*IpNetwork::Parse("203.0.113.0/24")};
  EXPECT_EQ(Place(ToPeer(kConnect)), Answer::kNotPermitted);
  EXPECT_FALSE(InitIsAnswered());
}

TEST_P(Ordering, ApplicationThatHasLeftTheConfigurationHoldsNoPort) {
  ASSERT_EQ(Place({.kind = kListen, .local_port = 3000}), Answer::kDone);
  gateway.config.permits.erase(gateway.config.permits.begin());
  MaybeHandOver();
  EXPECT_EQ(Place({.kind = kListen, .local_port = 3000}, "rival"), Answer::kDone);
  Connect();
  EXPECT_EQ(inbox().last_application, "rival");
}

TEST_P(Ordering, ConnectComesUpWithItsContextAndIsNotRepeated) {
  EXPECT_EQ(Place(ToPeer(kConnect)), Answer::kDone);
  EXPECT_EQ(peer.Take(), Lines{"INIT"});
  MaybeHandOver(0s);
  peer.Send(peer.Init(kInitAck));
  peer.Send(peer.Plain(kCookieAck));
  EXPECT_EQ(inbox().ups.at(0).context, 7u);
  EXPECT_EQ(Place(ToPeer(kConnect, 8)), Answer::kInUse);

  peer.Send(peer.Plain(kAbort));
  peer.Take();
  gateway.Advance(5s);
  EXPECT_EQ(peer.Take(), Lines{});
  EXPECT_TRUE(inbox().answers.empty());
}

// More associations are aborted at once than WorkPace allows to end.
class ConnectBehindAborts : public Ordering {
 protected:
  static constexpr uint16_t kCount = 100;

  ConnectBehindAborts() { gateway.format_level = FormatLevel::k3_1; }

  void ExpectThatAllCanBeDialledAnew(uint16_t first_port, uint16_t local_port = 0) {
    Place({.kind = kListen, .local_port = 3000});
    for (peer.port = 6000; peer.port < 6000 + kCount; ++peer.port) peer.Connect();
    ASSERT_EQ(inbox().ups.size(), kCount);
    for (const AssociationInfo& up : inbox().ups) gateway.engine().Abort(up.id);
    ASSERT_FALSE(gateway.store().to_abort().empty());
    for (uint16_t port = first_port; port < first_port + kCount; ++port)
      ASSERT_EQ(gateway.engine().Take("program", {kConnect, 7, local_port, {kPeer}, port}), Answer::kDone) << port;
  }
};
INSTANTIATE_TEST_SUITE_P(, ConnectBehindAborts, ::testing::Values(false), NameOfRun);

TEST_P(ConnectBehindAborts, FindsThePeersRoomFree) {
  gateway.config.peer_limits.max_associations = kCount;
  ExpectThatAllCanBeDialledAnew(7000);
  EXPECT_EQ(gateway.store().accounts().Find(kPeer)->counters.refused_handshakes, 0u);
}

TEST_P(ConnectBehindAborts, FindsThePairsRoomFree) {
  gateway.config.max_associations = kCount;
  gateway.config.peer_limits.max_associations = 2 * kCount;
  ExpectThatAllCanBeDialledAnew(7000);
}

TEST_P(ConnectBehindAborts, FindsItsPortsFree) { ExpectThatAllCanBeDialledAnew(6000, /*local_port=*/3000); }

TEST_P(ConnectBehindAborts, FindsThePermitsOnlyPortFree) {
  gateway.config.permits.front().last_port = 3000;
  ExpectThatAllCanBeDialledAnew(6000);
}

TEST_P(Ordering, ConnectThatFailsSaysWhy) {
  Place(ToPeer(kConnect, 1));
  Place(ToPeer(kConnect, 2));
  peer.Take();
  peer.Send(peer.Plain(kAbort));
  Order brief = ToPeer(kConnect, 3);
  brief.tuning = {.init_max_retransmissions = 1, .rto_max_ms = 100};
  Place(brief);
  MaybeHandOver(0s);
  gateway.Advance(400ms);
  const std::map<uint64_t, Answer> expected = {
      {1, Answer::kCancelled}, {2, Answer::kRefused}, {3, Answer::kUnreachable}};
  EXPECT_EQ(inbox().answers, expected);
}

TEST_P(Ordering, HeldDialStaysDownUntilItIsReleased) {
  StartDialing();
  EXPECT_EQ(peer.Take(), Lines{"INIT"});
  EXPECT_EQ(Place(ToPeer(kHoldDial)), Answer::kNotPermitted);
  EXPECT_EQ(Place(ToPeer(kHoldDial), "dialer"), Answer::kDone);
  MaybeHandOver(0s);
  MaybeHandOver(0s);
  gateway.Advance(10s);
  EXPECT_EQ(peer.Take(), Lines{});

  Place(ToPeer(kReleaseDial), "dialer");
  gateway.Advance(10ms);
  EXPECT_EQ(peer.Take(), Lines{"INIT"});
}

}  // namespace
}  // namespace hitless::sctp::testing
