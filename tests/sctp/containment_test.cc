#include <csignal>

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Containment : public ::testing::Test, protected GatewayAndPeer {
 protected:
  Containment() {
    gateway.config.contains_faults = true;
    Connect();
    other.route.remote = kPeerSecond;
    other.Connect();
  }

  // An association logs the ERROR chunk in the midst of its packet, with an answer half built.
  void SendPacketThatBreaksAnInvariant(ScriptedPeer& from) {
    gateway.before_event = [broken = false]() mutable { HITLESS_ASSERT(std::exchange(broken, true)); };
    from.Send(from.Heartbeat() + from.Data(1, "before") + from.Plain(kError));
  }

  ScriptedPeer other{gateway};
};

TEST_F(Containment, BrokenInvariantInOneAssociationEndsOnlyThatOne) {
  Send(1);
  peer.Take();
  SendPacketThatBreaksAnInvariant(peer);
  EXPECT_EQ(peer.Take(kAbort).size(), 1u);
  EXPECT_EQ(peer.taken.size(), 1u);
  EXPECT_EQ(inbox().downs, std::vector{(Inbox::Down{id, CloseReason::kGatewayFailed, true, true})});
  EXPECT_EQ(inbox().failed_sends.at(0).second, SendOutcome::kUnknown);
  EXPECT_EQ(std::ranges::count(gateway.events, "engine_fault"), 1);

  gateway.Advance(5s);
  other.Send(other.Data(1, "after"));
  EXPECT_EQ(inbox().texts(), (Lines{"before", "after"}));
  EXPECT_TRUE(gateway.store() == gateway.standby_store());
}

// The fault may be this process's, and would then end every association that a takeover could have kept.
TEST_F(Containment, FaultWithASecondPeerIsLeftToTheStandbyIfThereIsOne) {
  constexpr Duration kUntilLoggedAgain = 15s;
  gateway.engine().SetHasStandby(true);
  for (int connections = 0; connections < 2; ++connections) {
    if (connections > 0) Connect();
    SendPacketThatBreaksAnInvariant(peer);
    gateway.Advance(kUntilLoggedAgain);
    peer.Take();
  }
  EXPECT_DEATH(SendPacketThatBreaksAnInvariant(other), "broken invariant");

  gateway.engine().SetHasStandby(false);
  SendPacketThatBreaksAnInvariant(other);
  EXPECT_EQ(std::ranges::count(gateway.events, "engine_fault"), 3);
}

TEST_F(Containment, BrokenInvariantOverStrangersCookiesEndsNothingAndForcesNoTakeover) {
  gateway.engine().SetHasStandby(true);
  for (const char* address : {"10.1.1.77", "10.1.1.78"}) {
    ScriptedPeer stranger(gateway);
    stranger.route.remote = *IpAddress::Parse(address);
    gateway.before_event = [broken = false]() mutable { HITLESS_ASSERT(std::exchange(broken, true)); };
    stranger.SendWithTag({7}, stranger.Plain(kCookieEcho));
    gateway.Advance(11s);  // until it is logged again
  }
  EXPECT_EQ(std::ranges::count(gateway.events, "engine_fault"), 2);
  EXPECT_EQ(gateway.store().associations(), 2u);
}

TEST_F(Containment, BrokenInvariantAsAnAssociationOpensEndsOnlyThatOne) {
  ScriptedPeer third(gateway);
  third.port = 6001;
  third.SendWithTag({}, third.Init());
  third.Take();
  gateway.before_event = [broken = false]() mutable { HITLESS_ASSERT(std::exchange(broken, true)); };
  third.Send(third.CookieEcho() + third.Data(1, "never acknowledged"));
  EXPECT_EQ(third.Take(), Lines{"ABORT cause 12"});
  EXPECT_EQ(gateway.store().associations(), 2u);

  gateway.Advance(5s);
  other.Send(other.Data(1, "after"));
  EXPECT_EQ(inbox().texts(), Lines{"after"});
  EXPECT_TRUE(gateway.store() == gateway.standby_store());
}

TEST_F(Containment, BrokenInvariantAsADialCompletesEndsOnlyThatOne) {
  peer.port = 6002;
  StartDialing();
  peer.Take();
  peer.Send(peer.Init(kInitAck));
  EXPECT_EQ(peer.Take(), Lines{"COOKIE-ECHO"});
  gateway.before_event = [broken = false]() mutable { HITLESS_ASSERT(std::exchange(broken, true)); };
  peer.Send(peer.Plain(kCookieAck) + peer.Data(1, "never acknowledged"));
  EXPECT_EQ(peer.Take(), Lines{"ABORT cause 12"});
  gateway.Advance(5s);
  EXPECT_EQ(gateway.store().associations(), 2u);
  EXPECT_TRUE(inbox().texts().empty());
  EXPECT_TRUE(gateway.store() == gateway.standby_store());
}

TEST_F(Containment, BrokenInvariantAsAPeerRestartsEndsOnlyItsAssociation) {
  peer.tag = {0x22222222};
  peer.SendWithTag({}, peer.Init());
  peer.Take();
  gateway.before_event = [events = 0]() mutable { HITLESS_ASSERT(++events != 2); };  // the first is the old one's end
  peer.Send(peer.CookieEcho() + peer.Data(1, "never acknowledged"));
  EXPECT_EQ(peer.Take(), Lines{"ABORT cause 12"});
  EXPECT_EQ(gateway.store().associations(), 1u);

  gateway.Advance(5s);
  other.Send(other.Data(1, "after"));
  EXPECT_EQ(inbox().texts(), Lines{"after"});
  EXPECT_TRUE(gateway.store() == gateway.standby_store());
}

TEST_F(Containment, FactThatTheStoreRejectsEndsOnlyItsAssociationAndIsNotAcknowledged) {
  gateway.engine().SetDealing(false);  // A forked shard applies its facts itself.
  gateway.rejects_next_fact = true;
  peer.Send(peer.Data(1, "rejected"));
  EXPECT_EQ(peer.Take(), Lines{"ABORT cause 12"});
  gateway.Advance(5s);
  other.Send(other.Data(1, "after"));
  EXPECT_EQ(inbox().texts(), Lines{"after"});
  EXPECT_TRUE(gateway.store() == gateway.standby_store());
}

TEST_F(Containment, BrokenInvariantOfTheStoreStillEndsTheProcess) {
  gateway.before_fact = [](const Fact&) { HITLESS_ASSERT(false); };
  EXPECT_DEATH(peer.Send(peer.Data(1, "x")), "broken invariant");
}

// A wild pointer cannot be contained, and the survivor is given the same packet.
// Fails with: Terminated by signal 11
TEST_F(Containment, KnownBugMemoryErrorInOneAssociationEndsOnlyThatOne) {
  const auto play = [&] {
    gateway.before_event = [raised = false]() mutable {
      if (!std::exchange(raised, true)) std::raise(SIGSEGV);
    };
    peer.Send(peer.Plain(kError));
    std::_Exit(0);
  };
  EXPECT_EXIT(play(), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace hitless::sctp::testing
