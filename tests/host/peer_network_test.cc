#include "host/packets/peer_network.h"

#include <random>

#include "base/codec.h"
#include "frozen_thread.h"
#include "loopback_pair.h"

namespace hitless::host {
namespace {

class PeerNetworkTest : public LoopbackPair, public testing::WithParamInterface<unsigned> {
 protected:
  PeerNetworkTest() {
    EXPECT_TRUE(a_.Open(ConfigOf(Side::kA)).ok());
    EXPECT_TRUE(b_.Open(ConfigOf(Side::kB)).ok());
  }

  bool Flushed() {
    a_.sender().Flush(Now());
    pool_.Dispatch(Now());
    return a_.sender().backlog() == 0;
  }

  // The ports, a tag that changes as it does when an association is opened again, and then a number.
  static Bytes PacketOf(uint32_t association, size_t number, size_t size = 24) {
    Bytes packet;
    Encoder{packet}(association, static_cast<uint32_t>(number % 3), uint64_t{0}, number);
    packet.resize(size);
    return packet;
  }

  const sctp::Route a_to_b_ = {Address(5), Address(6), Ports().sctp_udp};
  std::vector<Bytes> received_;
  sctp::Route last_route_;
  Pool pool_{GetParam()};
  PeerNetwork a_{pool_, loop_, log_, nullptr};
  PeerNetwork b_{pool_, loop_, log_, [this](std::unique_ptr<sctp::SortedPackets> packets) {
                   for (const sctp::Datagram& datagram : packets->datagrams()) {
                     EXPECT_FALSE(datagram.checksum_verified) << "none of these has a checksum";
                     last_route_ = datagram.route;
                     received_.emplace_back(datagram.packet.begin(), datagram.packet.end());
                   }
                   return true;
                 }};
};

TEST_P(PeerNetworkTest, PacketsKeepTheirOrderThroughSmallTurnsAndLargeOnes) {
  std::vector<Bytes> sent;
  for (int round = 0; round < 20; ++round) {
    for (const int turn : {1, 140, 2, 30, 1}) {
      for (int i = 0; i < turn; ++i) {
        sent.push_back(PacketOf(1, sent.size(), 24 + sent.size() % 7 / 3 * 100));
        a_.Send({a_to_b_, sent.back()}, 0);
      }
      Flushed();
    }
    ASSERT_TRUE(RunUntil([&] { return Flushed() && received_.size() == sent.size(); }));
  }
  EXPECT_TRUE(received_ == sent);
  EXPECT_EQ(last_route_, (sctp::Route{Address(6), Address(5), Ports().sctp_udp}));
}

TEST_P(PeerNetworkTest, ListsAndSinglePacketsKeepTheirOrderAndListsAreFreed) {
  std::vector<Bytes> sent;
  std::weak_ptr<sctp::PacketList> last;
  for (int round = 0; round < 20; ++round) {
    auto list = std::make_shared<sctp::PacketList>();
    list->local = a_to_b_.local;
    for (int count = 0; count < 50; ++count) {
      Append(list->bytes, sent.emplace_back(PacketOf(1, sent.size())));
      const ByteView packet = list->bytes.pieces().back().bytes.last(sent.back().size());
      list->Add({a_to_b_, packet});
      list->Add({{a_to_b_.local, Address(7), 9}, packet});
    }
    last = list;
    a_.SendAll(std::exchange(list, nullptr), 0);
    a_.Send({a_to_b_, sent.emplace_back(PacketOf(1, sent.size()))}, 0);
    if (round % 2 == 0) continue;
    ASSERT_TRUE(RunUntil([&] { return Flushed() && received_.size() == sent.size(); }));
  }
  EXPECT_TRUE(received_ == sent);
  EXPECT_TRUE(last.expired());
}

TEST_P(PeerNetworkTest, OnlyLoneHeartbeatsWaitForATurnAndOnlyIfTheyMay) {
  const auto packet_of = [](std::initializer_list<wire::ChunkType> types) {
    Bytes packet;
    wire::Writer writer = wire::BeginPacket(packet, {1, 2});
    for (const wire::ChunkType type : types) writer.PutChunk(type, Bytes(5));
    writer.Pad();
    return packet;
  };
  using enum wire::ChunkType;
  const Bytes heartbeat = packet_of({kHeartbeat}), answer = packet_of({kHeartbeatAck});
  const Bytes with_data = packet_of({kHeartbeatAck, kData});
  b_.SetPace({}, /*heartbeats_may_wait=*/true);
  for (const Bytes& packet : {heartbeat, answer, with_data}) a_.Send({a_to_b_, packet}, 0);
  ASSERT_TRUE(RunUntil([&] { return Flushed() && !received_.empty(); }));
  EXPECT_EQ(received_, std::vector<Bytes>{with_data});
  b_.PollHeartbeats();
  EXPECT_EQ(received_, (std::vector{with_data, heartbeat, answer}));

  b_.SetPace({}, /*heartbeats_may_wait=*/false);
  a_.Send({a_to_b_, answer}, 0);
  EXPECT_TRUE(RunUntil([&] { return Flushed() && received_.size() == 4; }));
}

TEST_P(PeerNetworkTest, PacketLeavesWithItsDscpAndHopLimit) {
  const SocketAddress to(Address(7), Ports().sctp_udp);
  const FileDescriptor socket = BindSocket(to, SOCK_DGRAM, IPPROTO_UDP).value();
  for (const int option : {IP_RECVTOS, IP_RECVTTL}) SetOption(socket.get(), SOL_IP, option, 1);
  const Bytes packet = PacketOf(1, 1);
  a_.Send({.route = {Address(5), Address(7), to.port()}, .packet = packet, .dscp = 46, .hop_limit = 247}, 0);

  alignas(cmsghdr) std::array<char, 128> control;
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  ASSERT_TRUE(RunUntil([&] { return Flushed() && recvmsg(socket.get(), &message, MSG_DONTWAIT) >= 0; }));
  std::map<int, int> options;
  for (cmsghdr* each = CMSG_FIRSTHDR(&message); each; each = CMSG_NXTHDR(&message, each)) {
    options[each->cmsg_type] = *CMSG_DATA(each);
  }
  EXPECT_EQ(options, (std::map<int, int>{{IP_TOS, 46 << 2}, {IP_TTL, 247}}));
}

TEST_P(PeerNetworkTest, PacketsKeepTheirOrderAsAHelperBorrowsTheSocketAndGivesItBack) {
  std::vector<Bytes> sent;
  std::mt19937 random(3);
  for (const Instant end = Now() + 200ms; Now() < end;) {
    for (int i = 0; i < 150; ++i) {
      sent.push_back(PacketOf(1, sent.size(), 24 + sent.size() % 7 / 3 * 100));
      a_.Send({a_to_b_, sent.back()}, 0);
    }
    const auto arrived = [&] {
      b_.SetPace({.offloads_receiving = random() % 2 == 0});
      std::this_thread::sleep_for(random() % 300 * 1us);
      return Flushed() && received_.size() == sent.size();
    };
    ASSERT_TRUE(RunUntil(arrived));
  }
  b_.SetPace({});
  std::this_thread::sleep_for(250ms);
  EXPECT_FALSE(pool_.Hangs(Now()) || pool_.Hangs(Now() + 1s))
      << "A socket that the loop has taken back is no longer the helper's business.";
  EXPECT_TRUE(received_ == sent);
}

TEST_P(PeerNetworkTest, GsoBatchesOfMixedSizesArriveAsTheyWereSentAndInEachAssociationsOrder) {
  std::mt19937 random(7);
  std::vector<Bytes> sent;
  a_.SetPace({.heavy = true});
  for (size_t number = 0; number < 20'000; ++number) {
    constexpr std::array<size_t, 5> kSizes = {28, 28, 280, 1472, 3000};
    sent.push_back(PacketOf(random() % 12, number, kSizes[random() % kSizes.size()]));
    a_.Send({a_to_b_, sent.back()}, 0);
    if (number % 100 != 99) continue;
    const auto arrived = [&] {
      Flushed();
      return received_.size() == sent.size();
    };
    ASSERT_TRUE(RunUntil(arrived));
  }
  EXPECT_TRUE(received_ != sent) << "nothing was sorted by size";
  const auto by_association = [](const Bytes& a, const Bytes& b) { return a[0] < b[0]; };
  std::stable_sort(sent.begin(), sent.end(), by_association);
  std::stable_sort(received_.begin(), received_.end(), by_association);
  EXPECT_TRUE(received_ == sent);
}

TEST_P(PeerNetworkTest, PacketInNoHurryWaitsOnlyForABusyPeerAndNotForLong) {
  PacketSender& sender = a_.sender();
  a_.SetPace({.wait_for_company = 4ms});
  const Bytes packet = PacketOf(1, 0);
  const Instant start = Now();
  // Returns when the sender wants to be flushed again.
  const auto send = [&](Duration at, bool may_wait) {
    a_.Send({a_to_b_, packet, may_wait}, 0);
    const Instant again = sender.Flush(start + at);
    while (pool_.Help()) continue;
    return again;
  };
  EXPECT_EQ(send(0ms, true), kNever);
  EXPECT_EQ(send(1ms, false), kNever);
  EXPECT_LE(send(2ms, true), start + 7ms);
  EXPECT_EQ(sender.backlog(), 1);
  EXPECT_EQ(send(3ms, false), kNever);
  EXPECT_EQ(sender.backlog(), 0);
  EXPECT_EQ(sender.Flush(send(4ms, true)), kNever);
  pool_.Dispatch(Now());
  EXPECT_TRUE(RunUntil([&] { return received_.size() == 5; }));
}

TEST_P(PeerNetworkTest, BacklogForOnePeerDoesNotHoldUpAnother) {
  SendQueue queue;
  const FileDescriptor socket = BindSocket({Address(5), 0}, SOCK_DGRAM, IPPROTO_UDP).value();
  const Bytes packet = PacketOf(1, 0);
  for (int count = 0; count < 5000; ++count) queue.Add({{{Address(5), Address(4), 9}, packet}, socket.get()});
  queue.Add({{a_to_b_, packet}, socket.get()});
  queue.Submit();
  while (queue.backlog() > 4800) queue.Serve(false, [](uint32_t) { return false; });
  EXPECT_TRUE(RunUntil([&] { return received_.size() == 1; }));
}

TEST_P(PeerNetworkTest, PacketThatTheKernelRefusesHoldsUpNoOther) {
  const Bytes too_large(70'000), largest(65'000, 7);
  a_.Send({a_to_b_, too_large}, 0);
  a_.Send({a_to_b_, largest}, 0);
  ASSERT_TRUE(RunUntil([&] { return Flushed() && !received_.empty(); }));
  EXPECT_TRUE(received_.front() == largest);
  EXPECT_EQ(a_.sender().packets_lost(), 1);
}

TEST_P(PeerNetworkTest, LivePacketDoesNotQueueBehindInits) {
  Bytes init(16), data(16);
  init[12] = 1;
  for (int i = 0; i < 100; ++i) a_.Send({a_to_b_, init}, 0);
  a_.Send({a_to_b_, data}, 0);
  while (!Flushed()) continue;
  ASSERT_TRUE(RunUntil([&] { return received_.size() == 101; }));
  EXPECT_LT(std::find(received_.begin(), received_.end(), data) - received_.begin(), 50);
}

TEST_P(PeerNetworkTest, LagsForAsLongAsAPacketStaysUnsent) {
  const auto lags = [&](Instant now) {
    a_.WatchBacklog(now);
    return a_.WaitForThreads(now) > 10ms;
  };
  const Instant start = Now();
  a_.Send({a_to_b_, Bytes(16)}, 0);
  EXPECT_FALSE(lags(start));
  EXPECT_FALSE(lags(start + 5ms));
  EXPECT_TRUE(lags(start + 20ms));
  while (!Flushed()) continue;
  EXPECT_FALSE(lags(start + 25ms));
}

TEST_P(PeerNetworkTest, PacketsWaitWhileALapsedLeaseMayYetBeRenewedAndAreThrownAwayIfItIsNot) {
  for (const size_t count : {1, 50}) {  // The loop sends a few itself.
    const Instant lapsed = Now();
    a_.sender().set_fence(lapsed);
    for (size_t number = 0; number < count; ++number) a_.Send({a_to_b_, PacketOf(1, number)}, 0);
    ASSERT_TRUE(RunUntil([&] { return Flushed(); }));
    EXPECT_GE(Now() - lapsed, 100ms);
  }
  a_.sender().set_fence(kNever);
  a_.Send({a_to_b_, PacketOf(2, 0)}, 0);
  ASSERT_TRUE(RunUntil([&] { return Flushed() && !received_.empty(); }));
  EXPECT_TRUE(received_.front() == PacketOf(2, 0));
}

TEST_P(PeerNetworkTest, PacketsQueuedBeforeTheFenceClosedStayInWhenItReopens) {
  for (size_t number = 0; number < 50; ++number) a_.Send({a_to_b_, PacketOf(1, number)}, 0);
  a_.sender().set_fence(kLongAgo);
  a_.sender().set_fence(kNever);
  a_.Send({a_to_b_, PacketOf(1, 50)}, 0);
  ASSERT_TRUE(RunUntil([&] { return Flushed() && !received_.empty(); }));
  EXPECT_TRUE(received_.front() == PacketOf(1, 50));
}

TEST_P(PeerNetworkTest, SecondGatewayOnTheSameAddressIsRefused) {
  EXPECT_FALSE(PeerNetwork(pool_, loop_, log_, nullptr).Open(ConfigOf(Side::kA)).ok());
}

INSTANTIATE_TEST_SUITE_P(Threads, PeerNetworkTest, testing::Values(1, 2, 4));

using StarvedWorker = LoopbackPair;

TEST_F(StarvedWorker, LoopSendsWhatLagsAndStillSeesAHang) {
  Pool pool(2);
  PeerNetwork network(pool, loop_, log_, nullptr);
  ASSERT_EQ(network.Open(ConfigOf(Side::kA)), absl::OkStatus());
  const FrozenThread frozen("pool");
  const auto backlog_after_turn = [&](Instant now) {
    network.sender().Flush(now);
    for (Instant due = kLongAgo; due <= Now() && network.sender().backlog() > 0;) due = pool.Dispatch(now);
    return network.sender().backlog();
  };
  const Instant start = Now();
  EXPECT_FALSE(pool.Hangs(start));
  network.SetPace({.offloads_receiving = true});
  pool.Dispatch(start);
  for (int count = 0; count < 50; ++count) network.Send({{Address(5), Address(6), Ports().sctp_udp}, Bytes(100)}, 0);
  EXPECT_EQ(backlog_after_turn(start), 50u);
  const Instant woken = Now();  // The job is due by the real clock, which on a slow host is long past `start`.
  EXPECT_EQ(backlog_after_turn(start + 5ms), 50u);
  EXPECT_EQ(backlog_after_turn(woken + 20ms), 0u);
  EXPECT_FALSE(pool.Hangs(start + 200ms));
  EXPECT_TRUE(pool.Hangs(start + 400ms));
}

}  // namespace
}  // namespace hitless::host
