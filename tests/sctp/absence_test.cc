// The associations of an application that is gone.
#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

constexpr uint32_t kM3ua = 3;
constexpr uint32_t kS1ap = 18;
constexpr uint32_t kNgap = 60;
constexpr uint16_t kNgapPort = 38412;

class AbsentApplication : public EngineTest {
 protected:
  void ListenOn(uint16_t port) { peer.gateway_port = gateway.config.listeners[0].port = port; }
  void Carry(uint32_t protocol) {
    peer.Send(peer.Data(1, "first", {.payload_protocol = protocol}));
    peer.Take();
  }
  void Vanish(Absence absence, const std::string& application = "") {
    gateway.engine().SetAbsences(
        gateway.now(), {{application.empty() ? gateway.config.listeners[0].application : application, absence}});
    gateway.Advance(10ms);
  }
  bool IsShutDown() { return !peer.Take(kShutdown).empty(); }
  Lines AnswerToAnother() {
    ScriptedPeer another{gateway};
    another.port = ++last_port_;
    another.gateway_port = peer.gateway_port;
    another.route.local = own_address();
    gateway.sent.clear();
    another.SendWithTag({}, another.Init());
    return another.Take();
  }
  bool RefusesAnother() { return AnswerToAnother().at(0).starts_with("ABORT"); }

 private:
  uint16_t last_port_ = 6000;
};
INSTANTIATE_TEST_SUITE_P(, AbsentApplication, ::testing::Bool(), NameOfRun);

TEST_P(AbsentApplication, ClosesGracefullyKeepsWhatWasSackedAndRefusesUntilItReturns) {
  Connect();
  Carry(kM3ua);
  Send(1);
  MaybeHandOver();
  Vanish(Absence::kAll);
  EXPECT_FALSE(IsShutDown()) << "its accepted sends come first";
  peer.Send(peer.Sack(1));
  ASSERT_TRUE(IsShutDown());
  peer.Send(peer.Data(2, "crossing"));
  peer.Send(peer.Plain(kShutdownAck));
  EXPECT_TRUE(EndedBy(CloseReason::kShutdown));
  EXPECT_EQ(inbox().texts(), (Lines{"first", "crossing"}));
  EXPECT_TRUE(RefusesAnother());
  gateway.engine().SetAbsences(gateway.now(), {});
  EXPECT_FALSE(RefusesAnother());
}

TEST_P(AbsentApplication, AbortsAPeerThatTakesNothingAndListsTheStrandedSends) {
  peer.window = 1500;
  Connect();
  Carry(kNgap);
  Send(3, 1400);
  peer.window = 0;
  peer.Send(peer.Sack(1));
  MaybeHandOver();
  Vanish(Absence::kThoseWithoutWatchdog);
  for (int second = 0; second < 6; ++second, gateway.Advance(1s)) {
    ASSERT_TRUE(inbox().downs.empty() || second > 4);
    peer.Send(peer.Sack(1));
  }
  EXPECT_TRUE(EndedBy(CloseReason::kApplicationAborted));
  EXPECT_EQ(inbox().failed_sends.size(), 2);
  EXPECT_EQ(inbox().texts(), Lines{"first"});
}

TEST_P(AbsentApplication, WithoutAWatchdogIsKnownByItsMessagesOnAnyPort) {
  Connect();
  Carry(kNgap);
  MaybeHandOver();
  MaybeHandOver();  // The second has its state from a snapshot.
  Vanish(Absence::kThoseWithoutWatchdog);
  EXPECT_TRUE(IsShutDown());
  EXPECT_TRUE(RefusesAnother());
}

TEST_P(AbsentApplication, WithoutAWatchdogIsKnownByItsOwnSendsToo) {
  Connect();
  gateway.Send(id, {.payload = Payload(AsBytes("setup")), .payload_protocol = kS1ap << 24});
  gateway.Flush();
  peer.Send(peer.Sack(1));
  MaybeHandOver();
  Vanish(Absence::kThoseWithoutWatchdog);
  EXPECT_TRUE(IsShutDown());
}

TEST_P(AbsentApplication, OfAnotherProtocolWaitsEvenOnThePortOfNgap) {
  ListenOn(kNgapPort);
  Connect();
  Carry(kM3ua);
  MaybeHandOver();
  Vanish(Absence::kThoseWithoutWatchdog);
  gateway.Advance(2s);
  EXPECT_FALSE(IsShutDown());
}

TEST_P(AbsentApplication, ThatHasCarriedAnotherProtocolTooWaits) {
  Connect();
  Carry(kNgap);
  peer.Send(peer.Data(2, "second", {.payload_protocol = kM3ua, .unordered = true}));
  peer.Send(peer.Data(3, "third", {.payload_protocol = kNgap, .unordered = true}));
  MaybeHandOver();
  Vanish(Absence::kThoseWithoutWatchdog);
  gateway.Advance(2s);
  EXPECT_FALSE(IsShutDown());
}

TEST_P(AbsentApplication, ThatNamesNoProtocolIsKnownByItsPort) {
  ListenOn(kNgapPort);
  Connect();
  Carry(0);
  MaybeHandOver();
  Vanish(Absence::kThoseWithoutWatchdog);
  EXPECT_TRUE(IsShutDown());
  EXPECT_TRUE(RefusesAnother());
}

TEST_P(AbsentApplication, IsNotKnownByAClientsPortButAtItsFirstMessage) {
  peer.port = kNgapPort;
  Vanish(Absence::kThoseWithoutWatchdog);
  Connect();
  gateway.Advance(1s);
  EXPECT_FALSE(IsShutDown());
  Carry(kNgap);
  gateway.Advance(600ms);
  EXPECT_TRUE(IsShutDown());
}

TEST_P(AbsentApplication, CostsAnotherApplicationNothing) {
  Connect();
  Carry(kNgap);
  MaybeHandOver();
  Vanish(Absence::kAll, "another");
  EXPECT_FALSE(IsShutDown());
  EXPECT_FALSE(RefusesAnother());
}

TEST_P(AbsentApplication, IsNotDialledForUntilItReturns) {
  Vanish(Absence::kAll, "dialer");
  StartDialing();
  gateway.Advance(3s);
  EXPECT_EQ(peer.Take(), Lines{});
  gateway.engine().SetAbsences(gateway.now(), {});
  gateway.Advance(1100ms);
  EXPECT_FALSE(peer.Take(kInit).empty());
}

}  // namespace
}  // namespace hitless::sctp::testing
