// A SACK takes another path than its DATA came by, where that spares the primary a packet.

#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class SackPath : public ::testing::Test, protected GatewayAndPeer {
 protected:
  void ConnectBesideMate(bool answers_mate) {
    gateway.engine().SetMateServes(gateway.now(), true);
    Connect();
    gateway.Advance(1s);
    if (answers_mate) peer.AnswerEveryHeartbeat();
    peer.Send(peer.Data(1, "x"));
    gateway.Advance(2s);
    gateway.sent.clear();
  }
  IpAddress SourceOfSackFor(uint32_t number) {
    peer.Send(peer.Data(number, "x"));
    gateway.Advance(20ms);
    EXPECT_EQ(peer.Take(kSack).size(), 1);
    return peer.LastPacketWith(kSack).route.local;
  }
};

TEST_F(SackPath, IsTheMatesOnlyForARoutineOneThatItHasTimeFor) {
  ConnectBesideMate(/*answers_mate=*/true);
  EXPECT_EQ(SourceOfSackFor(2), kSideA);
  gateway.engine().SetMateSendsSacks(true);
  EXPECT_EQ(SourceOfSackFor(3), kSideB);
  EXPECT_EQ(SourceOfSackFor(5), kSideA);
}

TEST_F(SackPath, IsNotTheMatesIfThePeerHasNeverAnsweredThat) {
  ConnectBesideMate(/*answers_mate=*/false);
  gateway.engine().SetMateSendsSacks(true);
  EXPECT_EQ(SourceOfSackFor(2), kSideA);
}

TEST_F(SackPath, IsNotTheMatesAfterALossUntilThatHasAnswered) {
  ConnectBesideMate(/*answers_mate=*/true);
  gateway.engine().SetMateSendsSacks(true);
  ASSERT_EQ(SourceOfSackFor(2), kSideB);
  peer.Send(peer.Data(2, "x"));
  EXPECT_EQ(gateway.sent.front().route.local, kSideA);
  peer.Send(peer.Data(3, "x"));
  EXPECT_EQ(gateway.sent.back().route.local, kSideA);
  peer.AnswerEveryHeartbeat();
  gateway.sent.clear();
  EXPECT_EQ(SourceOfSackFor(4), kSideB);
}

TEST_F(SackPath, IsOurOwnOnceMoreWhenTheMateLeaves) {
  ConnectBesideMate(/*answers_mate=*/true);
  gateway.engine().SetMateSendsSacks(true);
  ASSERT_EQ(SourceOfSackFor(2), kSideB);
  gateway.engine().SetMateServes(gateway.now(), false);
  gateway.Advance(10ms);
  ASSERT_EQ(peer.Take(kSack), Lines{"SACK 2"});
  EXPECT_EQ(peer.LastPacketWith(kSack).route.local, kSideA);
}

TEST_F(SackPath, IsTakenOnceMoreIfWeAdoptTheAddressOfAMateThatHadTheLast) {
  ConnectBesideMate(/*answers_mate=*/true);
  gateway.engine().SetMateSendsSacks(true);
  peer.route.local = kSideB;
  peer.Send(peer.Data(2, "x"), Arrival::kRelayed);
  gateway.Advance(20ms);
  ASSERT_EQ(peer.Take(kSack), Lines{"SACK 2"});
  ASSERT_EQ(peer.LastPacketWith(kSack).route.local, kSideB);
  gateway.engine().SetMateServes(gateway.now(), false);
  gateway.engine().SetHoldsMatesAddress(gateway.now(), true);
  gateway.Advance(10ms);
  EXPECT_EQ(peer.Take(kSack), Lines{"SACK 2"});
  gateway.engine().SetMateServes(gateway.now(), true);
  gateway.Advance(10ms);
  EXPECT_EQ(peer.Take(kSack), Lines{});
}

TEST_F(SackPath, IsTakenOnceMoreIfTheMateWasAwayForOnlyAMoment) {
  ConnectBesideMate(/*answers_mate=*/true);
  gateway.engine().SetMateSendsSacks(true);
  ASSERT_EQ(SourceOfSackFor(2), kSideB);
  for (const bool serves : {false, true}) gateway.engine().SetMateServes(gateway.now(), serves);
  gateway.Advance(10ms);
  EXPECT_EQ(peer.Take(kSack), Lines{"SACK 2"});
}

TEST_F(SackPath, IsThatOfDataWhichLeavesWithIt) {
  ConnectBesideMate(/*answers_mate=*/true);
  gateway.engine().ExtendSackDelay(15ms);
  peer.route.local = kSideB;
  peer.Send(peer.Data(2, "x"), Arrival::kRelayed);
  gateway.sent.clear();
  Send(1);
  ASSERT_EQ(gateway.sent.size(), 1);
  EXPECT_EQ(peer.Take(kSack), Lines{"SACK 2"});
  EXPECT_EQ(peer.LastPacketWith(kSack).route.local, kSideA);
}

}  // namespace
}  // namespace hitless::sctp::testing
