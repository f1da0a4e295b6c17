#include <fmt/core.h>
#include <netinet/in.h>

#include "host/system/socket.h"
#include "site.h"

namespace hitless::host::kernel {
namespace {

class RulesTest : public Site {
 protected:
  // How many ICMP errors the peer gets for a UDP packet that nobody listens for, and one of an unknown protocol.
  int ComplaintsFrom(int host) {
    const FileDescriptor icmp = peer_.Socket(domain(), SOCK_RAW, ipv4() ? int{IPPROTO_ICMP} : int{IPPROTO_ICMPV6});
    Send(at_peer_, kPeer, host);
    Send(peer_.Socket(domain(), SOCK_RAW, kExperimentalProtocol), kPeer, host);
    std::this_thread::sleep_for(100ms);
    int errors = 0;
    for (std::array<uint8_t, 32> message; recv(icmp.get(), message.data(), message.size(), 0) > 0;) {
      errors += ipv4() ? message[20] == 3 : message[0] < 128;
    }
    return errors;
  }

  // RFC 3692. It is unknown to every host, as SCTP is to one without the module.
  static constexpr int kExperimentalProtocol = 253;
};
IN_BOTH_FAMILIES(RulesTest);

TEST_P(RulesTest, HostOfADeadProcessSendsNoIcmpErrors) {
  at_a_ = {};
  StartServingAndDie(ConfigOf(Side::kA), 1h);
  a_.Run("ip address add " + Network(50) + " dev eth0");
  // The kernel makes an IPv6 address local a moment after it has been added.
  a_.Run("until ip route get " + Address(50) + " | grep -q ^local; do sleep 0.01; done");
  EXPECT_EQ(ComplaintsFrom(50), 2) << "its other addresses are not ours to silence";
  EXPECT_EQ(ComplaintsFrom(kA), 0);
  EXPECT_EQ(PeersIdeaOf(kA), kMacOfA) << "the packets must have reached it";
}

// A peer that checks its neighbours writes from its link-local address, to which the host always has a route.
TEST_P(RulesTest, HostSendsNoIcmpErrorsForAnAddressThatItHasGivenUp) {
  if (ipv4()) GTEST_SKIP() << "IPv4 drops such a packet in silence";
  StartServingAndDie(ConfigOf(Side::kA), 1h);
  a_.Run(fmt::format("ip address delete {} dev eth0; ip address add fe80::a/64 dev eth0 nodad", Network(kA)));
  peer_.Run("ip address flush dev eth0; ip address add fe80::64/64 dev eth0 nodad; ip -6 route add default dev eth0");
  const auto draws_error = [&](int host) {
    peer_.Run(fmt::format("ip neighbour replace {} lladdr {} dev eth0", Address(host), kMacOfA));
    const FileDescriptor icmp = peer_.Socket(AF_INET6, SOCK_RAW, IPPROTO_ICMPV6);
    const SocketAddress to(*IpAddress::Parse(Address(host)), 9);
    sendto(peer_.Socket(AF_INET6, SOCK_DGRAM, 0).get(), "x", 1, 0, to.raw(), to.size());
    std::this_thread::sleep_for(100ms);
    for (uint8_t type; recv(icmp.get(), &type, 1, 0) > 0;) {
      if (type < 128) return true;
    }
    return false;
  };
  EXPECT_TRUE(draws_error(50)) << "other addresses are not ours to silence";
  EXPECT_FALSE(draws_error(kA));
}

// A raw socket without the mark stands in for the sctp module, whose ABORTs have none either.
TEST_P(RulesTest, OnlyTheGatewaysOwnSctpLeavesAServiceAddress) {
  const auto a = StartServing(ConfigOf(Side::kA));
  const FileDescriptor heard = peer_.Socket(domain(), SOCK_RAW, IPPROTO_SCTP);
  const FileDescriptor raw = a_.Socket(domain(), SOCK_RAW, IPPROTO_SCTP);
  Send(raw, kA, kPeer);
  EXPECT_TRUE(StaysSilent(heard));
  Send(raw, kA, kPeer, a->mark());
  EXPECT_EQ(Count(heard, 1), 1);
}

}  // namespace
}  // namespace hitless::host::kernel
