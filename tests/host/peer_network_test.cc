#include "host/packets/peer_network.h"

#include "base/codec.h"
#include "loopback_pair.h"

namespace hitless::host {
namespace {

class PeerNetworkTest : public LoopbackPair, public testing::WithParamInterface<unsigned> {
 protected:
  PeerNetworkTest() {
    EXPECT_TRUE(a_.Open(ConfigOf(Side::kA)).ok());
    EXPECT_TRUE(b_.Open(ConfigOf(Side::kB)).ok());
  }

  const sctp::Route a_to_b_ = {Address(5), Address(6), Ports().sctp_udp};
  std::vector<Bytes> received_;
  sctp::Route last_route_;
  PeerNetwork a_{GetParam(), loop_, log_, nullptr};
  PeerNetwork b_{GetParam(), loop_, log_, [this](const sctp::Datagram& datagram) {
                   last_route_ = datagram.route;
                   received_.emplace_back(datagram.packet.begin(), datagram.packet.end());
                 }};
};

TEST_P(PeerNetworkTest, PacketsKeepTheirOrderThroughSmallTurnsAndLargeOnes) {
  std::vector<Bytes> sent;
  for (int round = 0; round < 20; ++round) {
    for (const int turn : {1, 140, 2, 30, 1}) {
      for (int i = 0; i < turn; ++i) {
        const size_t number = sent.size();
        Encoder{sent.emplace_back()}(number);
        a_.Send({a_to_b_, sent.back()}, 0);
      }
      a_.sender().Flush();
    }
    ASSERT_TRUE(RunUntil([&] { return !a_.sender().Flush() && received_.size() == sent.size(); }));
  }
  EXPECT_TRUE(received_ == sent);
  EXPECT_EQ(last_route_, (sctp::Route{Address(6), Address(5), Ports().sctp_udp}));
}

TEST_P(PeerNetworkTest, PacketsKeepTheirOrderAsAHelperBorrowsTheSocketAndGivesItBack) {
  std::vector<Bytes> sent;
  for (const Instant end = Now() + 200ms; Now() < end;) {
    for (int i = 0; i < 150; ++i) {
      const size_t number = sent.size();
      Encoder{sent.emplace_back()}(number);
      a_.Send({a_to_b_, sent.back()}, 0);
    }
    while (a_.sender().backlog() > 0) a_.sender().Flush();
    ASSERT_TRUE(RunUntil([&] { return received_.size() == sent.size(); }));
    std::this_thread::sleep_for(3ms);
  }
  EXPECT_TRUE(received_ == sent);
}

TEST_P(PeerNetworkTest, PacketThatTheKernelRefusesHoldsUpNoOther) {
  const Bytes too_large(70'000), largest(65'000, 7);
  a_.Send({a_to_b_, too_large}, 0);
  a_.Send({a_to_b_, largest}, 0);
  ASSERT_TRUE(RunUntil([&] { return !a_.sender().Flush() && !received_.empty(); }));
  EXPECT_TRUE(received_.front() == largest);
  EXPECT_EQ(a_.sender().packets_lost(), 1);
}

TEST_P(PeerNetworkTest, LivePacketDoesNotQueueBehindInits) {
  Bytes init(16), data(16);
  init[12] = 1;
  for (int i = 0; i < 100; ++i) a_.Send({a_to_b_, init}, 0);
  a_.Send({a_to_b_, data}, 0);
  while (a_.sender().backlog() > 0) a_.sender().Flush();
  ASSERT_TRUE(RunUntil([&] { return received_.size() == 101; }));
  EXPECT_LT(std::find(received_.begin(), received_.end(), data) - received_.begin(), 50);
}

TEST_P(PeerNetworkTest, LagsForAsLongAsAPacketStaysUnsent) {
  const Instant start = Now();
  a_.Send({a_to_b_, Bytes(16)}, 0);
  EXPECT_FALSE(a_.Lags(start));
  EXPECT_FALSE(a_.Lags(start + 5ms));
  EXPECT_TRUE(a_.Lags(start + 20ms));
  while (a_.sender().backlog() > 0) a_.sender().Flush();
  EXPECT_FALSE(a_.Lags(start + 25ms));
}

TEST_P(PeerNetworkTest, SecondGatewayOnTheSameAddressIsRefused) {
  EXPECT_FALSE(PeerNetwork(1, loop_, log_, nullptr).Open(ConfigOf(Side::kA)).ok());
}

INSTANTIATE_TEST_SUITE_P(Shards, PeerNetworkTest, testing::Values(1, 2, 4));

}  // namespace
}  // namespace hitless::host
