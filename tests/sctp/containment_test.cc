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

TEST_F(Containment, BrokenInvariantOfTheStoreStillEndsTheProcess) {
  gateway.before_fact = [](const Fact&) { HITLESS_ASSERT(false); };
  EXPECT_DEATH(peer.Send(peer.Data(1, "x")), "broken invariant");
}

// A wild pointer cannot be contained, and the survivor is given the same packet.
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
