#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Closing : public EngineTest {};
INSTANTIATE_TEST_SUITE_P(, Closing, ::testing::Bool(), NameOfRun);

TEST_P(Closing, OursWaitsForEverySendAndStillTakesData) {
  Connect();
  Send(1);
  gateway.engine().Shutdown(id);
  MaybeHandOver();
  gateway.Flush();
  EXPECT_FALSE(gateway.store().SendingOf(id)->open);
  EXPECT_EQ(peer.Take(kShutdown), Lines{});
  peer.Send(peer.Sack(1));
  EXPECT_EQ(peer.Take(), Lines{"SHUTDOWN 0"});
  MaybeHandOver();
  peer.Send(peer.Data(1, "last words"));
  EXPECT_EQ(peer.Take(), (Lines{"SACK 1", "SHUTDOWN 1"}));
  peer.Send(peer.Plain(kShutdownAck));
  EXPECT_EQ(peer.Take(), Lines{"SHUTDOWN-COMPLETE"});
  EXPECT_EQ(inbox().texts(), Lines{"last words"});
  EXPECT_EQ(inbox().downs, (std::vector<Inbox::Down>{{id, CloseReason::kShutdown, false}}));
}

TEST_P(Closing, OursEndsForAPeerWhoseSourceAddressWeCannotReach) {
  peer.other_addresses = {kPeerSecond};
  Connect();
  MaybeHandOver();
  const auto works = [](const Route& route) { return route.remote == kPeerSecond; };
  gateway.engine().Shutdown(id);
  const auto reaches_peer = [&](wire::ChunkType type) {
    peer.AnswerEveryHeartbeat(works);
    std::erase_if(gateway.sent, [&](const SentPacket& each) { return !works(each.route); });
    return !peer.Take(type).empty();
  };
  for (int tries = 0; !reaches_peer(kShutdown); gateway.Advance(50ms)) ASSERT_LT(++tries, 100);
  peer.Send(peer.Plain(kShutdownAck));
  EXPECT_TRUE(reaches_peer(kShutdownComplete));
}

class ClosingGaps : public ::testing::Test, protected GatewayAndPeer {};

TEST_F(ClosingGaps, SuccessorEndsOursForAPeerWhoseSourceAddressItCannotReach) {
  peer.other_addresses = {kPeerSecond};
  Connect();
  gateway.Advance(1s);
  peer.AnswerEveryHeartbeat();  // Or our SHUTDOWN could not have gone to the second address either.
  gateway.engine().Shutdown(id);
  gateway.Flush();
  gateway.HandOver();
  peer.route.local = own_address();
  const auto works = [](const Route& route) { return route.remote == kPeerSecond; };
  for (int repeats = 0; repeats < 10; ++repeats, gateway.Advance(100ms)) {
    peer.Send(peer.Plain(kShutdownAck));
    peer.AnswerEveryHeartbeat(works);
    std::erase_if(gateway.sent, [&](const SentPacket& each) { return !works(each.route); });
    if (!peer.Take(kShutdownComplete).empty()) return;
  }
  FAIL() << "no SHUTDOWN COMPLETE has reached the peer";
}

TEST_P(Closing, ThePeersLetsUsFinishSending) {
  Connect();
  Send(5, 1400);
  peer.Send(peer.Shutdown(0));
  MaybeHandOver();
  peer.Take();
  peer.Send(peer.Shutdown(3));
  EXPECT_EQ(peer.Take(kData), (GetParam() ? Lines{"DATA 5", "DATA 4"} : Lines{"DATA 4", "DATA 5"}));
  if (GetParam()) peer.Send(peer.Shutdown(4));
  peer.Take();
  peer.Send(peer.Shutdown(5));
  EXPECT_EQ(peer.Take(), Lines{"SHUTDOWN-ACK"});
  MaybeHandOver();
  peer.Send(peer.Plain(kShutdownComplete));
  EXPECT_TRUE(EndedBy(CloseReason::kShutdown));
  EXPECT_EQ(inbox().confirmed, RequestNumber{5});
}

TEST_P(Closing, BothEndsMayBeginAtOnce) {
  Connect();
  gateway.engine().Shutdown(id);
  gateway.Flush();
  peer.Send(peer.Shutdown(0));
  EXPECT_EQ(peer.Take(), (Lines{"SHUTDOWN 0", "SHUTDOWN-ACK"}));
  MaybeHandOver();
  peer.Send(peer.Plain(kShutdownAck));
  EXPECT_EQ(peer.Take(), Lines{"SHUTDOWN-COMPLETE"});
  EXPECT_TRUE(EndedBy(CloseReason::kShutdown));
}

TEST_P(Closing, ShutdownIsRepeatedUntilThePeerIsGivenUp) {
  Connect();
  MaybeHandOver();
  gateway.engine().Shutdown(id);
  gateway.Advance(5min);
  EXPECT_EQ(peer.Take(kShutdown).size(), 11u);
  EXPECT_TRUE(EndedBy(CloseReason::kPeerUnreachable));
}

TEST_P(Closing, PeerThatHasForgottenUsCompletesWithItsOwnTag) {
  Connect();
  peer.Send(peer.Shutdown(0));
  MaybeHandOver();
  peer.SendWithTag(peer.tag, peer.Plain(kShutdownComplete, {}, wire::kTagReflected));
  EXPECT_TRUE(EndedBy(CloseReason::kShutdown));
}

TEST_P(Closing, NoRestartWhileTheShutdownAckIsUnanswered) {
  Connect();
  ScriptedPeer restarted(gateway);
  restarted.tag = {0x22222222};
  restarted.SendWithTag({}, restarted.Init());
  restarted.Take();
  peer.Send(peer.Shutdown(0));
  MaybeHandOver();
  peer.Take();
  restarted.Send(restarted.CookieEcho());
  restarted.SendWithTag({}, restarted.Init());
  EXPECT_EQ(peer.Take(), (Lines{"ERROR cause 10", "SHUTDOWN-ACK", "SHUTDOWN-ACK"}));
}

TEST_P(Closing, InitThatOvertookTheShutdownCompleteIsAnsweredWithoutBeingRepeated) {
  Connect();
  peer.Send(peer.Shutdown(0));
  MaybeHandOver();
  ScriptedPeer again(gateway);
  again.tag = {0x22222222};
  again.SendWithTag({}, again.Init());
  peer.Take();
  peer.Send(peer.Plain(kShutdownComplete));
  EXPECT_EQ(again.Take(), Lines{"INIT-ACK"});
}

TEST_P(Closing, LatePacketAfterAGracefulCloseDrawsNoAbort) {
  Connect();
  gateway.engine().Shutdown(id);
  gateway.Flush();
  peer.Send(peer.Plain(kShutdownAck));
  MaybeHandOver();
  peer.Take();
  peer.Send(peer.Sack(0));
  peer.Send(peer.Plain(kShutdownAck));
  EXPECT_EQ(peer.Take(), Lines{"SHUTDOWN-COMPLETE"});
}

TEST_P(Closing, ApplicationsAbortReachesThePeerEvenIfThePacketIsLost) {
  Connect();
  gateway.engine().Abort(id);
  gateway.engine().Abort(id);
  gateway.Flush();
  EXPECT_EQ(peer.Take(), Lines{"ABORT cause 12"});
  MaybeHandOver();
  peer.Send(peer.Data(1, "x"));
  EXPECT_EQ(peer.Take(), Lines{"ABORT"});
  EXPECT_TRUE(EndedBy(CloseReason::kApplicationAborted));
}

}  // namespace
}  // namespace hitless::sctp::testing
