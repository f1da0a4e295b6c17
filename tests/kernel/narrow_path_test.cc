#include "host/packets/gso_batches.h"
#include "host/packets/peer_socket.h"
#include "site.h"
#include "wire/ip_fragments.h"

namespace hitless::host::kernel {
namespace {

// The peer routes to a further host, over a link with the smallest MTU that IPv6 allows.
class NarrowPath : public Site {
 protected:
  NarrowPath() {
    const std::string prefix = ipv4() ? "/24" : "/64 nodad";
    peer_.Run("ip link add narrow mtu 1280 up type veth peer name eth0 mtu 1280 netns " + far_.path() +
              " && ip address add " + Beyond(1) + prefix + " dev narrow" +
              " && echo 1 > /proc/sys/net/ipv4/ip_forward && echo 1 > /proc/sys/net/ipv6/conf/all/forwarding");
    far_.Run("ip link set eth0 up && ip address add " + Beyond(2) + prefix + " dev eth0 && ip route add default via " +
             Beyond(1));
    a_.Run("ip address add " + Address(kA) + prefix + " dev eth0 && ip route add " + Beyond(2) + " via " +
           Address(kPeer));
  }

  std::string Beyond(int host) const { return (ipv4() ? "10.99.0." : "fd99::") + std::to_string(host); }

  PeerSocket Open(const Machine& machine, const std::string& address, sctp::Transport transport) {
    absl::StatusOr<PeerSocket> socket;
    std::thread([&] {
      machine.Enter();
      socket = PeerSocket::Open(*IpAddress::Parse(address), transport, kUdpPort, /*senders=*/1, log_);
    }).join();
    return std::move(socket).value();
  }

  bool FullSizePacketArrives(sctp::Transport transport) {
    const PeerSocket sender = Open(a_, Address(kA), transport), receiver = Open(far_, Beyond(2), transport);
    const SocketAddress destination(*IpAddress::Parse(Beyond(2)), transport == sctp::Transport::kUdp ? kUdpPort : 0);
    const Bytes packet(1452);
    ReceiveSpace space;
    return Eventually([&] {
      sendto(sender.sender(0), packet.data(), packet.size(), 0, destination.raw(), destination.size());
      return receiver.Receive(PacketQueue::kEstablished, space, [](auto) {}) > 0;
    });
  }

  static constexpr uint16_t kUdpPort = 19899;
  Machine far_;
};
IN_BOTH_FAMILIES(NarrowPath);

TEST_P(NarrowPath, CarriesFullSizePacketsOverUdp) { EXPECT_TRUE(FullSizePacketArrives(sctp::Transport::kUdp)); }

TEST_P(NarrowPath, GsoBatchThatDoesNotFitTheInterfaceGoesPacketByPacket) {
  a_.Run("ip link set eth0 mtu 1280");
  const auto udp = sctp::Transport::kUdp;
  const PeerSocket sender = Open(a_, Address(kA), udp), receiver = Open(far_, Beyond(2), udp);
  ASSERT_TRUE(Eventually([&] {
    const Bytes content(1452);
    const OutgoingPacket packet = {{{.remote = *IpAddress::Parse(Beyond(2)), .remote_udp_port = kUdpPort}, content},
                                   sender.sender(0)};
    const std::array gso_batch = {&packet, &packet, &packet};
    EXPECT_EQ(SendSome(gso_batch, /*in_gso_batches=*/true, /*too_late=*/[] { return false; }).lost, 0);
    ReceiveSpace space;
    return receiver.Receive(PacketQueue::kEstablished, space, [](auto) {}) >= 3;
  }));
}

TEST_P(NarrowPath, FragmentsThatWeCutAreJoinedByTheFarHost) {
  for (const sctp::Transport transport : {sctp::Transport::kUdp, sctp::Transport::kIp}) {
    const PeerSocket sender = Open(a_, Address(kA), transport), receiver = Open(far_, Beyond(2), transport);
    wire::IpEnvelope envelope{.source = sender.local(), .destination = receiver.local(), .dscp = 46};
    if (transport == sctp::Transport::kUdp) envelope.udp = {kUdpPort, kUdpPort};
    Bytes packet(1452), joined;
    for (size_t at = 0; at < packet.size(); ++at) packet[at] = at % 251;
    ReceiveSpace space;
    EXPECT_TRUE(Eventually([&] {
      for (const Bytes& fragment : wire::CutIntoFragments(envelope, packet, 600)) {
        EXPECT_LE(fragment.size(), 600u);
        const SocketAddress destination(receiver.local(), 0);
        sendto(sender.fragment_sender(), fragment.data(), fragment.size(), 0, destination.raw(), destination.size());
      }
      return receiver.Receive(PacketQueue::kEstablished, space, [&](std::span<const sctp::Datagram> datagrams) {
        joined.assign(datagrams[0].packet.begin(), datagrams[0].packet.end());
      }) > 0;
    }));
    EXPECT_EQ(joined, packet);
  }
}

TEST_P(NarrowPath, PacketToAMulticastGroupIsNotTakenForOurs) {
  const PeerSocket sender = Open(peer_, Address(kPeer), sctp::Transport::kIp);
  const PeerSocket receiver = Open(a_, Address(kA), sctp::Transport::kIp);
  const auto send = [&](const std::string& to, size_t size) {
    const SocketAddress destination(*IpAddress::Parse(to), 0);
    EXPECT_GT(sendto(sender.sender(0), Bytes(size).data(), size, 0, destination.raw(), destination.size()), 0);
  };
  ReceiveSpace space;
  EXPECT_TRUE(Eventually([&] {
    send(ipv4() ? "224.0.0.1" : "ff02::1", 100);
    send(Address(kA), 200);
    return receiver.Receive(PacketQueue::kEstablished, space, [](std::span<const sctp::Datagram> datagrams) {
      for (const sctp::Datagram& each : datagrams) EXPECT_EQ(each.packet.size(), 200u);
    }) > 0;
  }));
}

TEST_P(NarrowPath, CarriesFullSizePacketsDirectlyOverIp) { EXPECT_TRUE(FullSizePacketArrives(sctp::Transport::kIp)); }

}  // namespace
}  // namespace hitless::host::kernel
