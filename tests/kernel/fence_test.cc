#include "host/packets/packet_sender.h"
#include "host/system/socket.h"
#include "site.h"

namespace hitless::host::kernel {
namespace {

using FenceTest = Site;
IN_BOTH_FAMILIES(FenceTest);

TEST_P(FenceTest, ClosesAtItsDeadlineWithNobodyClosingIt) {
  NEEDS_FENCE();
  const auto a = StartServing(ConfigOf(Side::kA));
  Send(at_a_, kA, kPeer, a->mark());
  EXPECT_EQ(Count(at_peer_, 1), 1);

  a->SetFence(Now() + 20ms);
  std::this_thread::sleep_for(20ms);
  Send(at_a_, kA, kPeer, a->mark());
  EXPECT_TRUE(StaysSilent(at_peer_));

  Send(at_a_, kA, kPeer);
  EXPECT_EQ(Count(at_peer_, 1), 1) << "what is not the gateway's still leaves";
}

TEST_P(FenceTest, PacketFromBeforeItClosedStaysInWhenItReopens) {
  NEEDS_FENCE();
  const auto a = StartServing(ConfigOf(Side::kA));
  const uint32_t before = a->mark();
  a->SetFence(Now() + 1h);
  EXPECT_EQ(a->mark(), before) << "a renewal must not strand packets on their way";

  a->SetFence(kLongAgo);
  a->SetFence(kNever);
  Send(at_a_, kA, kPeer, before);
  EXPECT_TRUE(StaysSilent(at_peer_));
  Send(at_a_, kA, kPeer, a->mark());
  EXPECT_EQ(Count(at_peer_, 1), 1);
}

TEST_P(FenceTest, PacketFromBeforeABriefLapseLeavesOnceTheLeaseIsRenewedButNotFromBeforeALongOne) {
  NEEDS_FENCE();
  const auto a = StartServing(ConfigOf(Side::kA));
  const uint32_t before = a->mark();
  a->SetFence(Now() - 1ms);
  a->SetFence(kNever);
  Send(at_a_, kA, kPeer, before);
  EXPECT_EQ(Count(at_peer_, 1), 1);

  a->SetFence(Now() - 100ms);
  a->SetFence(kNever);
  Send(at_a_, kA, kPeer, before);
  EXPECT_TRUE(StaysSilent(at_peer_));
}

TEST_P(FenceTest, LeaseThatComesTooLateDoesNotMakeALongLapseABriefOne) {
  NEEDS_FENCE();
  const auto a = StartServing(ConfigOf(Side::kA));
  const uint32_t before = a->mark();
  a->SetFence(kLongAgo);
  a->SetFence(Now() - 1ms);
  a->SetFence(kNever);
  Send(at_a_, kA, kPeer, before);
  EXPECT_TRUE(StaysSilent(at_peer_));
  Send(at_a_, kA, kPeer, a->mark());
  EXPECT_EQ(Count(at_peer_, 1), 1);
}

TEST_P(FenceTest, NoPacketIsLostToABriefLapseWhicheverThreadSendsIt) {
  NEEDS_FENCE();
  constexpr int kPackets = 50;
  const auto a = StartServing(ConfigOf(Side::kA));
  const FileDescriptor from = a_.Socket(domain(), SOCK_DGRAM, 0);
  const SocketAddress source(*IpAddress::Parse(Address(kA)), 0), peer(*IpAddress::Parse(Address(kPeer)), kPort);
  ASSERT_EQ(bind(from.get(), source.raw(), source.size()), 0);
  Send(at_a_, kA, kPeer, a->mark());
  ASSERT_EQ(Count(at_peer_, 1), 1) << "or the rest would wait out the lapse for the peer's MAC address";
  // The length of the lapse is judged by a clock that stands still, so no stall of the host can prolong it.
  static const Instant kLapsedAt = Now();
  for (const unsigned threads : {1, 3}) {
    Pool pool(threads);
    PacketSender sender(pool, log_, [] { return kLapsedAt + 10ms; });
    const auto set_fence = [&](Instant deadline) {
      a->SetFenceAsOf(kLapsedAt + 10ms, deadline);
      sender.set_fence(deadline);
      sender.Flush(Now());
      pool.Dispatch(Now());
    };
    for (int i = 0; i < kPackets; ++i)
      sender.Queue({{{source.address(), peer.address(), kPort}, AsBytes("packet")}, from.get(), a->mark()});
    set_fence(kLapsedAt);
    std::this_thread::sleep_for(10ms);
    set_fence(kNever);
    EXPECT_TRUE(Eventually([&] { return sender.Flush(Now()), pool.Dispatch(Now()), sender.backlog() == 0; }));
    EXPECT_EQ(Count(at_peer_, kPackets), kPackets);
  }
}

TEST_P(FenceTest, DeadProcessesHostNeitherAnswersNorAsksAsItsAddress) {
  NEEDS_FENCE();
  StartServingAndDie(ConfigOf(Side::kA), 0ms);
  ASSERT_TRUE(Has(a_, kA));
  Send(at_peer_, kPeer, kA);
  Send(at_a_, kA, kPeer);
  EXPECT_TRUE(StaysSilent(at_a_));
  EXPECT_EQ(PeersIdeaOf(kA), "");
}

TEST_P(FenceTest, NextProcessReplacesTheFilterAndRemovesTheStaleAddress) {
  NEEDS_FENCE();
  StartServingAndDie(ConfigOf(Side::kA), 0ms);
  const auto a = Start(ConfigOf(Side::kA));
  EXPECT_FALSE(Has(a_, kA));
  EXPECT_EQ(a_.Run("tc filter show dev eth0 egress | grep -c handle"), "1\n");

  a->HoldAddresses(Side::kA, true);
  a->SetFence(kNever);
  ASSERT_TRUE(Eventually([&] { return Has(a_, kA); }));
  Send(at_a_, kA, kPeer, a->mark());
  EXPECT_EQ(Count(at_peer_, 1), 1);
}

TEST_P(FenceTest, PairsOnOneInterfaceLeaveEachOtherAlone) {
  NEEDS_FENCE();
  Config second = ConfigOf(Side::kA);
  second.pair = "second";
  second.service = {{{*IpNetwork::Parse(Network(3))}, {*IpNetwork::Parse(Network(4))}}};
  auto first_kernel = StartServing(ConfigOf(Side::kA));
  const auto second_kernel = StartServing(second);

  second_kernel->SetFence(kLongAgo);
  Send(at_a_, 3, kPeer, second_kernel->mark());
  Send(at_a_, kA, kPeer, first_kernel->mark());
  EXPECT_EQ(Count(at_peer_, 2, 200ms), 1);

  second_kernel->SetFence(kNever);
  first_kernel.reset();  // its address was the subnet's primary one
  EXPECT_FALSE(Has(a_, kA));
  Send(at_a_, 3, kPeer, second_kernel->mark());
  EXPECT_EQ(Count(at_peer_, 1), 1);
}

TEST_P(FenceTest, SwitchedOffItWarnsAndRemovesTheOldFilter) {
  StartServingAndDie(ConfigOf(Side::kA), 0ms);
  Config config = ConfigOf(Side::kA);
  config.fence = false;
  const auto a = StartServing(config);
  EXPECT_FALSE(a->fenced());
  EXPECT_TRUE(log_.Has("unfenced"));
  Send(at_a_, kA, kPeer, a->mark());
  EXPECT_EQ(Count(at_peer_, 1), 1);
}

}  // namespace
}  // namespace hitless::host::kernel
