#include <netinet/in.h>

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
  EXPECT_EQ(ComplaintsFrom(50), 2) << "its other addresses are not ours to silence";
  EXPECT_EQ(ComplaintsFrom(kA), 0);
  EXPECT_EQ(PeersIdeaOf(kA), kMacOfA) << "the packets must have reached it";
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
