#include "host/packets/packet_ring.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>

#include "host/packets/frame_sender.h"
#include "site.h"
#include "wire/packet.h"

namespace hitless::host::kernel {
namespace {

using sctp::Transport;
using Queue = PeerSocket::Queue;

class PacketRings : public Site {
 protected:
  static constexpr uint16_t kUdpPort = 19899;
  static constexpr std::array kTransports = {Transport::kUdp, Transport::kIp};

  IpAddress Ip(int host) const { return *IpAddress::Parse(Address(host)); }
  sctp::Route RouteOf(int from, int to, Transport transport) const {
    return {Ip(from), Ip(to), transport == Transport::kUdp ? kUdpPort : uint16_t{0}, transport};
  }

  PeerSocket OpenSocket(const Machine& machine, int host, Transport transport) {
    machine.Enter();
    return PeerSocket::Open(Ip(host), transport, kUdpPort, /*senders=*/1, log_).value();
  }

  std::unique_ptr<ReceiveRing> OpenRing(Transport transport) {
    a_.Enter();
    return ReceiveRing::Open("eth0", Ip(kA), transport, kUdpPort).value();
  }

  static std::vector<Bytes> Only(const Bytes& packet) { return {packet}; }

  static Bytes PacketOf(wire::ChunkType first, size_t size = 101) {
    Bytes packet(size, 0xa5);
    packet[wire::CommonHeader::kSize] = static_cast<uint8_t>(first);
    return packet;
  }

  static void Transmit(const OutgoingPacket& packet) {
    SendSome(std::array{&packet}, /*in_gso_batches=*/false, /*too_late=*/[] { return false; });
  }

  // All that comes before the first silence of 100 ms.
  std::vector<Bytes> Arrivals(int descriptor, const std::function<void(const PacketHandler&)>& receive) {
    std::vector<Bytes> packets;
    for (pollfd watched = {descriptor, POLLIN}; poll(&watched, 1, 100) == 1;) {
      receive([&](std::span<const sctp::Datagram> datagrams) {
        for (const sctp::Datagram& each : datagrams) packets.emplace_back(each.packet.begin(), each.packet.end());
        if (!datagrams.empty()) last_route_ = datagrams.back().route;
      });
    }
    return packets;
  }
  std::vector<Bytes> Arrivals(const PeerSocket& socket, Queue queue = Queue::kEstablished) {
    return Arrivals(socket.descriptor(queue), [&](const auto& handler) { socket.Receive(queue, space_, handler); });
  }
  std::vector<Bytes> Arrivals(ReceiveRing& ring) {
    return Arrivals(ring.descriptor(), [&](const auto& handler) { ring.Receive(handler); });
  }

  const Bytes data_ = PacketOf(wire::ChunkType::kData);
  ReceiveSpace space_;
  sctp::Route last_route_;
};
INSTANTIATE_TEST_SUITE_P(, PacketRings, testing::Values(Family::kIpv4), [](const auto&) { return "Ipv4"; });

TEST_P(PacketRings, EachPacketComesOnceByTheRingOrByASocket) {
  const auto a = StartServing(ConfigOf(Side::kA));
  const Bytes init = PacketOf(wire::ChunkType::kInit), cookie = PacketOf(wire::ChunkType::kCookieEcho);
  const Bytes fragmented = PacketOf(wire::ChunkType::kData, 3000);
  for (const Transport transport : kTransports) {
    const PeerSocket peer = OpenSocket(peer_, kPeer, transport), ours = OpenSocket(a_, kA, transport);
    const auto send = [&](const Bytes& packet) { Transmit({{RouteOf(kPeer, kA, transport), packet}, peer.sender(0)}); };
    auto ring = OpenRing(transport);
    for (const Bytes& packet : {init, cookie, data_, fragmented}) send(packet);
    EXPECT_EQ(Arrivals(*ring), Only(data_));
    EXPECT_EQ(last_route_, RouteOf(kA, kPeer, transport));
    EXPECT_EQ(Arrivals(ours), Only(fragmented));
    EXPECT_EQ(Arrivals(ours, Queue::kInits), Only(init));
    EXPECT_EQ(Arrivals(ours, Queue::kCookies), Only(cookie));

    ring.reset();
    send(data_);
    EXPECT_EQ(Arrivals(ours), Only(data_)) << "a ring's rule must not outlive it";
  }
}

TEST_P(PacketRings, RingFallsQuietAndWorksAgainAfterItsInterfaceHasBeenDown) {
  const auto a = StartServing(ConfigOf(Side::kA));
  const auto ring = OpenRing(Transport::kIp);
  a_.Run("ip link set eth0 down; ip link set eth0 up");
  ring->Receive(nullptr);
  pollfd watched = {ring->descriptor(), POLLIN};
  ASSERT_EQ(poll(&watched, 1, 0), 0);

  const PeerSocket peer = OpenSocket(peer_, kPeer, Transport::kIp);
  EXPECT_TRUE(Eventually([&] {
    Transmit({{RouteOf(kPeer, kA, Transport::kIp), data_}, peer.sender(0)});
    return !Arrivals(*ring).empty();
  }));
}

TEST_P(PacketRings, RingTakesNoFrameOfAVlanThatItsInterfaceCarries) {
  const auto a = StartServing(ConfigOf(Side::kA));
  const auto ring = OpenRing(Transport::kIp);
  const FileDescriptor socket = peer_.Socket(AF_PACKET, SOCK_RAW, 0);
  const sockaddr_ll to = {.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(if_nametoindex("eth0"))};
  for (const uint8_t vlan : {7, 0}) {  // The second tag has only a priority.
    Bytes frame = {2, 0, 0, 0, 0, 0x0a, 2, 0, 0, 0, 0, 0x64, 0x81, 0, 0xa0, vlan, 0x08, 0};
    Append(frame, Bytes{0x45, 0, 0, 121, 0, 0, 0, 0, 64, IPPROTO_SCTP, 0xf5, 0x9b, 192, 0, 2, kPeer, 192, 0, 2, kA});
    Append(frame, data_);
    ASSERT_GT(sendto(socket.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to),
              0);
    EXPECT_EQ(Arrivals(*ring).size(), vlan == 0 ? 1 : 0);
  }
}

TEST_P(PacketRings, FenceStopsFramesAsItStopsTheSocketsPackets) {
  NEEDS_FENCE();
  const auto a = StartServing(ConfigOf(Side::kA));
  for (const Transport transport : kTransports) {
    const PeerSocket peer = OpenSocket(peer_, kPeer, transport), ours = OpenSocket(a_, kA, transport);
    const auto frames = FrameSender::Open("eth0", kUdpPort).value();
    // Frames have no socket to fall back on here. After a silence, the first call only looks up the neighbour.
    const auto arrivals = [&](uint32_t mark, FrameSender* by) {
      const OutgoingPacket packet = {{RouteOf(kA, kPeer, transport), data_}, by ? -1 : ours.sender(0), mark, by};
      if (by) by->Send(std::array{&packet});
      Transmit(packet);
      return Arrivals(peer);
    };
    for (FrameSender* const by : {static_cast<FrameSender*>(nullptr), frames.get()}) {
      a->SetFence(kNever);
      const uint32_t before = a->mark();
      EXPECT_EQ(arrivals(before, by), Only(data_));
      EXPECT_EQ(last_route_, RouteOf(kPeer, kA, transport));
      a->SetFence(Now());
      EXPECT_TRUE(arrivals(a->mark(), by).empty());
      a->SetFence(kLongAgo);
      a->SetFence(kNever);
      EXPECT_TRUE(arrivals(before, by).empty());
      EXPECT_EQ(arrivals(a->mark(), by), Only(data_));
    }
  }
}

}  // namespace
}  // namespace hitless::host::kernel
