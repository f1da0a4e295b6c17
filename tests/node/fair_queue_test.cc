#include "node/fair_queue.h"

#include <gtest/gtest.h>

#include "support/scripted_peer.h"

namespace hitless::node {
namespace {

using sctp::testing::Ip;
using sctp::testing::ScriptedPeer;

// Two peers, whose packets cost what the test says.
class Sharing : public ::testing::Test, public EventLog {
 protected:
  static constexpr Duration kTurn = 1ms;

  Sharing() {
    modest.route.remote = sctp::testing::kPeerSecond;
    greedy_id = greedy.Connect();
    modest_id = modest.Connect();
  }

  void Offer(const sctp::Route& route, const Bytes& packet, int count = 1) {
    for (int i = 0; i < count; ++i) queue.Offer(now, {route, packet}, sctp::Arrival::kDirect);
  }
  void Offer(const ScriptedPeer& peer, int count = 1) {
    Offer(peer.route, peer.Build(peer.gateway_tag, peer.Heartbeat()), count);
  }
  void Forge(const IpAddress& source, int count) {
    sctp::Route route = greedy.route;
    route.remote = source;
    Offer(route, greedy.Build({7}, greedy.Heartbeat()), count);
  }
  // From so many ports.
  void Dial(int count) {
    const uint16_t port = greedy.port;
    for (greedy.port = 1; greedy.port <= count; ++greedy.port) Offer(greedy.route, greedy.Build({}, greedy.Init()));
    greedy.port = port;
  }
  void Turn(bool congested = false) {
    while (queue.ServeOne(now)) {
    }
    queue.EndTurn(now, congested);
    now += kTurn;
  }
  // The part of a second's work that a flood gets, once any savings are spent.
  double ShareOfFlood(bool congested) {
    for (int turn = 0; turn < 2000; ++turn, Turn(congested)) {
      if (turn == 1000) processed.clear();
      Offer(greedy, 200);
    }
    return processed[greedy.route.remote] * cost / 1.0s;
  }
  void Write(Severity, std::string_view, std::string_view message) override { log.emplace_back(message); }

  sctp::testing::Gateway gateway{sctp::testing::ListeningConfig()};
  ScriptedPeer greedy{gateway}, modest{gateway};
  AssociationId greedy_id, modest_id;
  Instant now{1h};
  Duration cost = 10us;
  bool carries_messages = true;
  std::map<IpAddress, int> processed;
  int inits_processed = 0;
  std::vector<std::string> log;
  Counters counters;
  FairQueue queue{gateway.store(), counters, *this, [this](const sctp::Datagram& datagram, sctp::Arrival) {
                    ++processed[datagram.route.remote];
                    inits_processed +=
                        wire::Packet::Parse(datagram.packet)->chunks.front().type() == wire::ChunkType::kInit;
                    if (carries_messages)
                      ++gateway.store().accounts().Find(greedy.route.remote)->counters.messages_received;
                    return cost;
                  }};
};

TEST_F(Sharing, HandshakeThatHasBegunOvertakesItsSendersInits) {
  Dial(1000);
  const int answered = inits_processed;
  Forge(greedy.route.remote, 1);
  queue.EndTurn(now, /*congested=*/false);
  ASSERT_TRUE(queue.ServeOne(now));
  EXPECT_EQ(inits_processed, answered);
  for (int turn = 0; turn < 10; ++turn) Turn();
  EXPECT_EQ(inits_processed, 1000);
}

TEST_F(Sharing, NodeThatIsBehindAnswersFewInitsButNeverNone) {
  queue.SetBehind(true);
  Dial(5000);
  for (int turn = 0; turn < 1000; ++turn) Turn();
  EXPECT_NEAR(inits_processed, 1000, 100);
  queue.SetBehind(false);
  for (int turn = 0; turn < 50; ++turn) Turn();
  EXPECT_EQ(inits_processed, 5000);
}

TEST_F(Sharing, InitThatIsRepeatedWhileItWaitsIsAnsweredOnce) {
  Forge(greedy.route.remote, 1000);
  Dial(10);
  Dial(10);
  for (int turn = 0; turn < 20; ++turn) Turn();
  EXPECT_EQ(inits_processed, 10);
  Dial(10);
  EXPECT_EQ(inits_processed, 20);
}

TEST_F(Sharing, InitsLeaveRoomForTheCookiesThatFollow) {
  Dial(60'000);
  const uint64_t dropped = counters.packets_over_share;
  ASSERT_GT(dropped, 0u);
  Forge(greedy.route.remote, 1000);
  EXPECT_EQ(counters.packets_over_share, dropped);
}

TEST_F(Sharing, PacketOvertakesAnotherPeersFlood) {
  Offer(greedy, 1000);
  Offer(modest);
  EXPECT_EQ(processed[greedy.route.remote], Share::kSlice / cost);
  EXPECT_EQ(processed[modest.route.remote], 1);
}

TEST_F(Sharing, BurstIsDelayedAndNotLostOrReported) {
  Offer(greedy, 1000);
  EXPECT_EQ(queue.EndTurn(now, false), now);
  for (int turn = 0; turn < 10; ++turn) Turn();
  EXPECT_EQ(processed[greedy.route.remote], 1000);
  EXPECT_EQ(queue.EndTurn(now, false), kNever);
  EXPECT_TRUE(log.empty());
}

TEST_F(Sharing, PacketThatIsOfferedOnceNeverWaits) {
  const Bytes stray = greedy.Build({7}, greedy.Heartbeat());
  for (int i = 0; i < 1000; ++i) queue.OfferOnce(now, {greedy.route, stray}, sctp::Arrival::kDirect);
  for (int turn = 0; turn < 1000; ++turn) Turn();
  EXPECT_EQ(processed[greedy.route.remote], Share::kSlice / cost);
}

TEST_F(Sharing, CostlyPacketLeavesADebt) {
  cost = 5 * Share::kSlice;
  Offer(greedy, 2);
  for (int turn = 0; turn < 5; ++turn) Turn();
  EXPECT_EQ(processed[greedy.route.remote], 1);
  Turn();
  EXPECT_EQ(processed[greedy.route.remote], 2);
}

TEST_F(Sharing, FloodGetsWhatIsToSpareButOnlyAQuarterWhenWorkQueuesUp) {
  EXPECT_NEAR(ShareOfFlood(/*congested=*/false), 1, 0.01);
  EXPECT_NEAR(ShareOfFlood(/*congested=*/true), 0.25, 0.01);
}

TEST_F(Sharing, FloodThatCarriesNoMessagesGetsOnlyATwentieth) {
  carries_messages = false;
  EXPECT_NEAR(ShareOfFlood(/*congested=*/false), 0.05, 0.01);
}

TEST_F(Sharing, PeerWhoseMessagesCrowdTheApplicationGetsOnlyAQuarter) {
  gateway.StopReading();
  for (uint32_t number = 1; number < 5000; ++number) greedy.Post(greedy.Data(number, "x"));
  EXPECT_NEAR(ShareOfFlood(/*congested=*/false), 0.25, 0.01);
}

TEST_F(Sharing, WorkOfTheShardsHoldsAPeerBackUntilItIsPaidFor) {
  const auto account = gateway.store().table().Find(greedy_id)->account.account;
  account->unpaid_work = Share::kSlice;
  queue.Collect(now, account);
  EXPECT_FALSE(account->is_held_back);
  Turn();
  account->unpaid_work = 3 * Share::kSlice;
  queue.Collect(now, account);
  EXPECT_TRUE(account->is_held_back);
  Offer(greedy);
  for (int turn = 0; turn < 3; ++turn) Turn();
  EXPECT_TRUE(processed.empty());
  EXPECT_TRUE(account->is_held_back);
  Turn();
  EXPECT_EQ(processed[greedy.route.remote], 1);
  EXPECT_FALSE(account->is_held_back);
}

TEST_F(Sharing, PeerThatWasHeldBackCatchesUpAtTheRateOfAllThreads) {
  constexpr int kThreads = 6;
  const auto process = [this](const sctp::Datagram& datagram, sctp::Arrival) {
    ++processed[datagram.route.remote];
    return cost;
  };
  FairQueue of_many{gateway.store(), counters, *this, process, kThreads};
  const Bytes packet = greedy.Build(greedy.gateway_tag, greedy.Heartbeat());
  for (int count = 0; count < 1000; ++count) of_many.Offer(now, {greedy.route, packet}, sctp::Arrival::kDirect);
  EXPECT_NEAR(processed[greedy.route.remote], kThreads * Share::kSlice / cost, 1);
}

TEST_F(Sharing, OnlyPeerIsNeverHeldBack) {
  gateway.engine().Abort(modest_id);
  EXPECT_NEAR(ShareOfFlood(/*congested=*/true), 2, 0.01);
}

TEST_F(Sharing, OffenderIsNamedAndItsQueueIsBounded) {
  ShareOfFlood(/*congested=*/true);
  EXPECT_GT(counters.packets_over_share, 0);
  EXPECT_EQ(gateway.store().accounts().Find(greedy.route.remote)->counters.dropped_packets,
            counters.packets_over_share);
  ASSERT_EQ(log.size(), 1u);
  EXPECT_NE(log[0].find("198.51.100.1"), std::string::npos);
  EXPECT_EQ(queue.offenders(), (std::vector<Offender>{{"198.51.100.1", false}}));
  for (int turn = 0; turn < 62'000; ++turn) Turn();
  EXPECT_TRUE(queue.offenders().empty());
}

TEST_F(Sharing, ForgingAPeersAddressDoesNotUseUpItsShare) {
  Forge(modest.route.remote, 100'000);
  processed.clear();
  Offer(modest);
  EXPECT_EQ(processed[modest.route.remote], 1);
  EXPECT_EQ(queue.offenders(), (std::vector<Offender>{{"198.51.100.2", true}}));
}

TEST_F(Sharing, HandshakeWaitsOneTurnBehindAStrangersFlood) {
  Forge(Ip("203.0.113.1"), 100'000);
  Forge(Ip("203.0.113.2"), 1);
  Turn();
  Turn();
  EXPECT_EQ(processed[Ip("203.0.113.2")], 1);
}

TEST_F(Sharing, NoStrangerOvertakesThoseWhoWaitInAnAvalanche) {
  const auto source = [](uint8_t number) { return *IpAddress::FromBytes(Bytes{10, 0, 0, number}); };
  for (int turn = 0; turn < 100; ++turn, Turn()) {
    for (uint8_t number = 0; number < 100; ++number) Forge(source(number), 6);
  }
  EXPECT_NEAR(processed[source(0)], processed[source(99)], 16);
}

TEST_F(Sharing, StrangersTogetherGetOneSliceHoweverManyAddressesTheyUse) {
  for (uint8_t high = 0; high < 100; ++high) {
    for (uint8_t low = 0; low < 100; ++low) Forge(*IpAddress::FromBytes(Bytes{10, 0, high, low}), 1);
  }
  EXPECT_EQ(processed.size(), FairQueue::kStrangersSlice / cost);
}

}  // namespace
}  // namespace hitless::node
