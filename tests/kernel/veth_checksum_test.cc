// journal/bug-veth-without-checksums.md

#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>

#include "host/packets/omitted_checksums.h"
#include "host/packets/peer_socket.h"
#include "site.h"
#include "wire/packet.h"

namespace hitless::host::kernel {
namespace {

class VethChecksums : public Site {
 protected:
  using Queue = PacketQueue;

  IpAddress Ip(int host) const { return *IpAddress::Parse(Address(host)); }

  PeerSocket OpenSocket(PacketRings* rings = nullptr) {
    a_.Enter();
    for (const int host : {kB, kA}) EXPECT_TRUE(witness_.Watch(Ip(host)).ok());
    return PeerSocket::Open(Ip(kA), sctp::Transport::kIp, 0, /*senders=*/1, log_, rings).value();
  }

  // With a zero for its checksum. `left_to_hardware` marks it as Linux's SCTP does; otherwise it is as from a wire.
  void SendWithoutChecksum(wire::ChunkType type, uint8_t fill, bool left_to_hardware, size_t count = 1) {
    constexpr uint8_t kEthernetSize = 14, kSize = 32;
    const Bytes ip = ipv4() ? Bytes{0x08, 0, 0x45, 0, 0, 20 + kSize, 0, 0, 0, 0, 64, IPPROTO_SCTP, 0xf5, 0xe0}
                            : Bytes{0x86, 0xdd, 0x60, 0, 0, 0, 0, kSize, IPPROTO_SCTP, 64};
    const uint8_t sctp_at = kEthernetSize + (ipv4() ? 20 : 40);
    Bytes frame = {left_to_hardware, 0, 0, 0, 0, 0, sctp_at, 0, wire::CommonHeader::kChecksumOffset, 0};  // virtio's
    Append(frame, Bytes{2, 0, 0, 0, 0, 0x0a, 2, 0, 0, 0, 0, 0x64});
    Append(frame, ip);
    for (const int host : {kPeer, kA}) Append(frame, Ip(host).bytes());
    Append(frame, Bytes{0, 1, 0, 1, 0, 0, 0, 1, 0, 0, 0, 0, static_cast<uint8_t>(type), 0, 0, 20});
    Append(frame, Bytes(16, fill));

    peer_.Enter();
    const FileDescriptor socket = peer_.Socket(AF_PACKET, SOCK_RAW, 0);
    ASSERT_TRUE(host::SetOption(socket.get(), SOL_PACKET, PACKET_VNET_HDR, 1));
    const sockaddr_ll to = {.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(if_nametoindex("eth0"))};
    for (; count > 0; --count) {
      ASSERT_GT(sendto(socket.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to),
                0);
    }
  }

  // Whether each of the next packets has a valid checksum.
  std::vector<bool> Verdicts(size_t count, const PacketSource& bare) {
    const PacketSource source = witness_.FillingIn(bare);
    std::vector<bool> verdicts;
    for (pollfd watched = {source.descriptor, POLLIN}; verdicts.size() < count && poll(&watched, 1, 5000) == 1;) {
      source.read(space_, [&](std::span<const sctp::Datagram> datagrams) {
        for (const sctp::Datagram& each : datagrams) verdicts.push_back(wire::HasValidChecksum(each.packet));
      });
    }
    return verdicts;
  }

  OmittedChecksums witness_;
  ReceiveSpace space_;
};
IN_BOTH_FAMILIES(VethChecksums);

TEST_P(VethChecksums, AreFilledInOnlyIfLeftToHardware) {
  const auto a = StartServing(ConfigOf(Side::kA));
  const PeerSocket socket = OpenSocket();
  SendWithoutChecksum(wire::ChunkType::kInit, 1, true);
  SendWithoutChecksum(wire::ChunkType::kData, 2, false);
  SendWithoutChecksum(wire::ChunkType::kData, 3, true);
  SendWithoutChecksum(wire::ChunkType::kData, 3, false);
  EXPECT_EQ(Verdicts(3, socket.source(Queue::kEstablished)), (std::vector{false, true, false}));
  EXPECT_EQ(Verdicts(1, socket.source(Queue::kInits)), std::vector{true});
}

// As when all of a peer's associations come back at once. INITs are read last.
TEST_P(VethChecksums, AreFilledInThoughThousandsWaitInAnotherQueue) {
  constexpr size_t kInits = 3000;
  const auto a = StartServing(ConfigOf(Side::kA));
  const PeerSocket socket = OpenSocket();
  if (!host::SetOption(socket.sender(0), SOL_SOCKET, SO_RCVBUFFORCE, 1)) GTEST_SKIP() << "the queues are short";
  for (int burst = 0; burst < 10; ++burst) SendWithoutChecksum(wire::ChunkType::kInit, 1, true, kInits / 10);
  SendWithoutChecksum(wire::ChunkType::kData, 2, true);
  EXPECT_EQ(Verdicts(1, socket.source(Queue::kEstablished)), std::vector{true});
  EXPECT_EQ(std::ranges::count(Verdicts(kInits, socket.source(Queue::kInits)), true), kInits);
}

TEST_P(VethChecksums, AreFilledInLikewiseInARing) {
  NEEDS_FENCE();
  const auto a = StartServing(ConfigOf(Side::kA));
  const auto rings = PacketRings::Load().value();
  const PeerSocket socket = OpenSocket(rings.get());
  SendWithoutChecksum(wire::ChunkType::kData, 1, true);
  SendWithoutChecksum(wire::ChunkType::kData, 2, false);
  EXPECT_EQ(Verdicts(2, rings->source(Queue::kEstablished)), (std::vector{true, false}));
}

}  // namespace
}  // namespace hitless::host::kernel
