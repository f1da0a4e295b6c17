// Copies of one INIT. A NAT keeps the tag of the last INIT ACK that it sees, and the peer that of the first.

#include <set>

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class RepeatedInit : public EngineTest {
 protected:
  // Our tag and our first TSN.
  std::pair<uint32_t, uint32_t> AnswerToInit(Arrival arrival = Arrival::kDirect) {
    peer.SendWithTag({}, peer.Init(), arrival);
    EXPECT_EQ(peer.Take(kInitAck).size(), 1u);
    return {peer.gateway_tag.value, peer.gateway_initial_tsn.value};
  }
};
INSTANTIATE_TEST_SUITE_P(, RepeatedInit, ::testing::Bool(), NameOfRun);

TEST_P(RepeatedInit, EveryCopyGetsTheSameTagAndTsn) {
  const auto first = AnswerToInit();
  const Script first_cookie = peer.CookieEcho();
  MaybeHandOver();
  for (const Arrival arrival : {Arrival::kOverheard, Arrival::kReplayed, Arrival::kRelayed, Arrival::kDirect}) {
    EXPECT_EQ(AnswerToInit(arrival), first);
    gateway.Advance(3s);
  }
  peer.Send(first_cookie);
  EXPECT_EQ(inbox().ups.size(), 1u);
}

TEST_P(RepeatedInit, CookiesOfTwoCopiesOpenOneAssociationOnce) {
  AnswerToInit();
  const Script first_cookie = peer.CookieEcho();
  gateway.Advance(1ms);
  AnswerToInit();
  peer.Send(first_cookie + peer.Data(1, "once"));
  MaybeHandOver();
  peer.Send(peer.CookieEcho() + peer.Data(1, "once"));
  peer.Send(peer.Plain(kAbort));
  peer.Send(peer.CookieEcho() + peer.Data(1, "once"));
  EXPECT_EQ(inbox().ups.size(), 1u);
  EXPECT_EQ(inbox().texts(), Lines{"once"});
}

TEST_P(RepeatedInit, AnotherInitOrSenderGetsAnotherTag) {
  std::set<uint32_t> tags{AnswerToInit().first};
  const auto gets_new_tag = [&] { return tags.insert(AnswerToInit().first).second; };
  MaybeHandOver();
  peer.tag = peer.tag.next();
  EXPECT_TRUE(gets_new_tag());
  ++peer.initial_tsn.value;
  EXPECT_TRUE(gets_new_tag());
  ++peer.port;
  EXPECT_TRUE(gets_new_tag());
  ++peer.route.remote_udp_port;
  EXPECT_TRUE(gets_new_tag());
  peer.route.remote = kPeerSecond;
  EXPECT_TRUE(gets_new_tag());
}

TEST_P(RepeatedInit, TagOfALiveOrClosedAssociationIsNotOfferedAgain) {
  Connect();
  const VerificationTag used = peer.gateway_tag;
  MaybeHandOver();
  EXPECT_NE(AnswerToInit().first, used.value);
  peer.SendWithTag(used, peer.Plain(kAbort));
  ASSERT_TRUE(EndedBy(CloseReason::kPeerAborted));
  EXPECT_NE(AnswerToInit().first, used.value);
}

TEST_P(RepeatedInit, StandbysCopyIsNotAnsweredAfterTheHandshake) {
  Connect();
  MaybeHandOver();
  peer.SendWithTag({}, peer.Init(), Arrival::kOverheard);
  EXPECT_EQ(peer.Take(kInitAck), Lines{});
}

TEST_P(RepeatedInit, RejectionOfALateAnswerEndsNothing) {
  MaybeHandOver();
  Connect();
  AnswerToInit();
  const SentPacket answer = peer.LastPacketWith(kInitAck);
  gateway.engine().OnProtocolUnreachable(gateway.now(), {answer.route, answer.bytes});
  gateway.Flush();
  EXPECT_TRUE(inbox().downs.empty());
}

}  // namespace
}  // namespace hitless::sctp::testing
