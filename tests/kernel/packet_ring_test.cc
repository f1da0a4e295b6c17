#include "host/packets/packet_ring.h"

#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <sys/epoll.h>

#include <numeric>
#include <thread>

#include "host/packets/gso_batches.h"
#include "host/packets/peer_socket.h"
#include "site.h"
#include "wire/packet.h"

namespace hitless::host::kernel {
namespace {

using sctp::Transport;
using wire::ChunkType;

class Rings : public Site {
 protected:
  static constexpr uint16_t kUdpPort = 19899;
  static constexpr std::array kTransports = {Transport::kUdp, Transport::kIp};

  void SetUp() override {
    Site::SetUp();
    NEEDS_FENCE();
    gateway_ = StartServing(ConfigOf(Side::kA));
    rings_ = PacketRings::Load().value();
  }

  IpAddress Ip(int host) const { return *IpAddress::Parse(Address(host)); }
  sctp::Route RouteOf(int from, int to, Transport transport) const {
    return {Ip(from), Ip(to), transport == Transport::kUdp ? kUdpPort : uint16_t{0}, transport};
  }

  void OpenBothEnds(Transport transport) {
    theirs_.reset();
    ours_.reset();
    peer_.Enter();
    theirs_ = PeerSocket::Open(Ip(kPeer), transport, kUdpPort, /*senders=*/1, log_).value();
    a_.Enter();
    ours_ = PeerSocket::Open(Ip(kA), transport, kUdpPort, /*senders=*/1, log_, rings_.get()).value();
  }

  // Its first chunk fills it, unless `first_length` says otherwise.
  static Bytes PacketOf(ChunkType first, size_t size = 100, size_t first_length = 0) {
    Bytes packet(size);
    std::iota(packet.begin(), packet.end(), size);
    const size_t length = first_length != 0 ? first_length : size - wire::CommonHeader::kSize;
    packet[wire::CommonHeader::kSize] = static_cast<uint8_t>(first);
    packet[wire::CommonHeader::kSize + 2] = length >> 8;
    packet[wire::CommonHeader::kSize + 3] = length;
    return packet;
  }

  void Send(const Bytes& content) {
    const OutgoingPacket packet = {{RouteOf(kPeer, kA, ours_->transport()), content}, theirs_->sender(0)};
    SendSome(std::array{&packet}, /*in_gso_batches=*/false, /*too_late=*/[] { return false; });
  }

  // From the peer to A, as a whole frame of that VLAN.
  void SendTagged(const Bytes& content, uint8_t vlan) {
    Bytes frame = {2, 0, 0, 0, 0, 0x0a, 2, 0, 0, 0, 0, 0x64, 0x81, 0, 0xa0, vlan};
    ASSERT_EQ(content.size(), 100u) << "the headers say so";
    if (ipv4()) {
      Append(frame, Bytes{0x08, 0, 0x45, 0, 0, 120, 0, 0, 0, 0, 64, IPPROTO_SCTP, 0xf5, 0x9c});
      for (const uint8_t host : {kPeer, kA}) Append(frame, Bytes{192, 0, 2, host});
    } else {
      Append(frame, Bytes{0x86, 0xdd, 0x60, 0, 0, 0, 0, 100, IPPROTO_SCTP, 64});
      Append(frame, Bytes{0x20, 0x01, 0x0d, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x01, 0x00});
      Append(frame, Bytes{0x20, 0x01, 0x0d, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x00, 0x01});
    }
    Append(frame, content);
    peer_.Enter();
    const FileDescriptor socket = peer_.Socket(AF_PACKET, SOCK_RAW, 0);
    const sockaddr_ll to = {.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(if_nametoindex("eth0"))};
    ASSERT_GT(sendto(socket.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to),
              0);
  }

  // It waits for `expected` packets, and then takes whatever else is there.
  std::vector<Bytes> Arrivals(PacketQueue queue, size_t expected) {
    const PacketSource source = queue == PacketQueue::kInits ? ours_->source(queue) : rings_->source(queue);
    std::vector<Bytes> packets;
    for (pollfd watched = {source.descriptor, POLLIN}; poll(&watched, 1, packets.size() < expected ? 5000 : 0) == 1;) {
      source.read(space_, [&](std::span<const sctp::Datagram> datagrams) {
        for (const sctp::Datagram& each : datagrams) {
          packets.emplace_back(each.packet.begin(), each.packet.end());
          EXPECT_EQ(each.route, RouteOf(kA, kPeer, ours_->transport()));
        }
      });
    }
    return packets;
  }

  std::unique_ptr<Kernel> gateway_;
  std::unique_ptr<PacketRings> rings_;
  std::optional<PeerSocket> ours_, theirs_;
  ReceiveSpace space_;
};
IN_BOTH_FAMILIES(Rings);

TEST_P(Rings, EachPacketComesOnceInTheQueueOfItsFirstChunk) {
  const Bytes init = PacketOf(ChunkType::kInit), cookie = PacketOf(ChunkType::kCookieEcho);
  const Bytes heartbeat = PacketOf(ChunkType::kHeartbeat), answer = PacketOf(ChunkType::kHeartbeatAck);
  const Bytes data = PacketOf(ChunkType::kData), bundled = PacketOf(ChunkType::kHeartbeat, 100, 40);
  for (const Transport transport : kTransports) {
    OpenBothEnds(transport);
    for (const Bytes& packet : {init, cookie, heartbeat, answer, data, bundled}) Send(packet);
    EXPECT_EQ(Arrivals(PacketQueue::kEstablished, 2), (std::vector{data, bundled}));
    EXPECT_EQ(Arrivals(PacketQueue::kHeartbeats, 2), (std::vector{heartbeat, answer}));
    EXPECT_EQ(Arrivals(PacketQueue::kCookies, 1), std::vector<Bytes>{cookie});
    EXPECT_EQ(Arrivals(PacketQueue::kInits, 1), std::vector<Bytes>{init});
  }
}

TEST_P(Rings, WakeNobodyUntilTheyAreWatchedAgain) {
  OpenBothEnds(Transport::kIp);
  const PacketSource source = rings_->source(PacketQueue::kEstablished);
  const FileDescriptor epoll(epoll_create1(0));
  epoll_event event = {.events = EPOLLIN | EPOLLET};
  ASSERT_EQ(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, source.descriptor, &event), 0);
  const auto next_packet_wakes = [&](int within_ms) {
    Send(PacketOf(ChunkType::kData));
    const bool woke = epoll_wait(epoll.get(), &event, 1, within_ms) == 1;
    EXPECT_TRUE(Eventually([&] { return source.read(space_, [](auto) {}) == 1; }));
    return woke;
  };
  EXPECT_TRUE(next_packet_wakes(5000));
  source.set_watched(false);
  EXPECT_FALSE(next_packet_wakes(50));
  EXPECT_FALSE(next_packet_wakes(50));
  source.set_watched(true);
  EXPECT_TRUE(next_packet_wakes(5000));
}

// The largest come in fragments. Together they go round the smallest ring twice.
TEST_P(Rings, PacketsOfEverySizeComeWholeAcrossTheEndOfARing) {
  for (const Transport transport : kTransports) {
    OpenBothEnds(transport);
    for (int round = 0; round < 16; ++round) {
      for (const size_t size : {16, 72, 73, 136, 137, 328, 329, 712, 713, 1480, 1481, 9160, 9161, 60000}) {
        const Bytes packet = PacketOf(ChunkType::kHeartbeat, size);
        Send(packet);
        ASSERT_EQ(Arrivals(PacketQueue::kHeartbeats, 1), std::vector<Bytes>{packet}) << size;
      }
    }
  }
}

TEST_P(Rings, FullRingDropsItsOwnPacketsOnlyAndRecovers) {
  OpenBothEnds(Transport::kIp);
  constexpr size_t kFlood = 5000;
  const Bytes cookie = PacketOf(ChunkType::kCookieEcho, 1400), data = PacketOf(ChunkType::kData);
  for (size_t sent = 0; sent < kFlood; ++sent) Send(cookie);
  Send(data);
  EXPECT_EQ(Arrivals(PacketQueue::kEstablished, 1), std::vector<Bytes>{data});
  EXPECT_LT(Arrivals(PacketQueue::kCookies, 1).size(), kFlood);
  EXPECT_TRUE(Arrivals(PacketQueue::kInits, 0).empty());
  Send(cookie);
  EXPECT_EQ(Arrivals(PacketQueue::kCookies, 1), std::vector<Bytes>{cookie});
}

TEST_P(Rings, HostsFirewallDecidesWhatARingGets) {
  a_.Run(
      "nft 'add table inet wall; add chain inet wall in { type filter hook input priority 0; }; "
      "add rule inet wall in meta length 500-600 drop'");
  const Bytes refused = PacketOf(ChunkType::kData, 520), passed = PacketOf(ChunkType::kData);
  for (const Transport transport : kTransports) {
    OpenBothEnds(transport);
    Send(refused);
    Send(passed);
    EXPECT_EQ(Arrivals(PacketQueue::kEstablished, 1), std::vector<Bytes>{passed});
  }
}

TEST_P(Rings, TakeNoFrameOfAnotherVlan) {
  OpenBothEnds(Transport::kIp);
  const Bytes foreign = PacketOf(ChunkType::kSack), ours = PacketOf(ChunkType::kData);
  SendTagged(foreign, 7);
  SendTagged(ours, 0);  // This tag has only a priority.
  EXPECT_EQ(Arrivals(PacketQueue::kEstablished, 1), std::vector<Bytes>{ours});
}

TEST_P(Rings, FallQuietAndWorkAgainAfterTheInterfaceHasBeenDown) {
  const Bytes data = PacketOf(ChunkType::kData);
  const PacketSource source = rings_->source(PacketQueue::kEstablished);
  for (const Transport transport : kTransports) {
    OpenBothEnds(transport);
    a_.Run("sysctl -qw net.ipv6.conf.eth0.keep_addr_on_down=1; ip link set eth0 down; ip link set eth0 up");
    source.read(space_, [](auto) {});
    pollfd watched = {source.descriptor, POLLIN};
    ASSERT_EQ(poll(&watched, 1, 0), 0);
    EXPECT_TRUE(Eventually([&] {
      Send(data);
      return !Arrivals(PacketQueue::kEstablished, 0).empty();
    }));
    Send(PacketOf(ChunkType::kCookieEcho));  // No DATA is on its way behind this.
    ASSERT_EQ(Arrivals(PacketQueue::kCookies, 1).size(), 1u);
    Arrivals(PacketQueue::kEstablished, 0);
  }
}

TEST_P(Rings, FenceStopsWhatTheirSocketsSend) {
  const Bytes data = PacketOf(ChunkType::kData);
  for (const Transport transport : kTransports) {
    OpenBothEnds(transport);
    const auto arrives = [&](uint32_t mark, int within_ms) {
      const OutgoingPacket packet = {{RouteOf(kA, kPeer, transport), data}, ours_->sender(0), mark};
      SendSome(std::array{&packet}, /*in_gso_batches=*/false, /*too_late=*/[] { return false; });
      pollfd watched = {theirs_->source(PacketQueue::kEstablished).descriptor, POLLIN};
      return poll(&watched, 1, within_ms) == 1 && theirs_->Receive(PacketQueue::kEstablished, space_, [](auto) {}) > 0;
    };
    const uint32_t before = gateway_->mark();
    EXPECT_TRUE(arrives(before, 5000));
    gateway_->SetFence(Now());
    EXPECT_FALSE(arrives(gateway_->mark(), 100));
    gateway_->SetFence(kLongAgo);
    gateway_->SetFence(kNever);
    EXPECT_FALSE(arrives(before, 100));
    EXPECT_TRUE(arrives(gateway_->mark(), 5000));
  }
}

TEST_P(Rings, RingTellsHowLongItsPacketHasWaited) {
  OpenBothEnds(Transport::kUdp);
  const Instant began = Now();
  Send(PacketOf(ChunkType::kData));
  pollfd watched = {rings_->source(PacketQueue::kEstablished).descriptor, POLLIN};
  ASSERT_EQ(poll(&watched, 1, 5000), 1);
  std::this_thread::sleep_for(30ms);
  Arrivals(PacketQueue::kEstablished, 1);
  const Duration age = rings_->source(PacketQueue::kEstablished).age_of_latest();
  EXPECT_GE(age, 30ms);
  EXPECT_LE(age, Now() - began);
}

}  // namespace
}  // namespace hitless::host::kernel
