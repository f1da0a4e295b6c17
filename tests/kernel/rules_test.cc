#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/wait.h>

#include <csignal>

#include "host/system/socket.h"
#include "site.h"
#include "wire/writer.h"

namespace hitless::host::kernel {
namespace {

constexpr char kAdmitOnlyNewConnections[] = R"(nft 'table inet host { chain input { type filter hook input priority 0;
    ct state established accept; ct state new sctp dport 2905 accept; meta l4proto sctp drop; }; }')";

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

  // Stops a process that serves, so that nothing can put back what the flush removes.
  void FlushBesideFrozenGateway(const Config& config) {
    frozen_ = fork();
    if (frozen_ == 0) {
      const auto kernel = StartServing(config);
      raise(SIGSTOP);
      _exit(0);
    }
    ASSERT_EQ(waitpid(frozen_, nullptr, WUNTRACED), frozen_);
    a_.Run("nft flush ruleset");
  }

  void TearDown() override {
    if (frozen_ <= 0) return;
    kill(frozen_, SIGKILL);
    waitpid(frozen_, nullptr, 0);
  }

  bool SctpLeaves(uint32_t mark) {
    const FileDescriptor heard = peer_.Socket(domain(), SOCK_RAW, IPPROTO_SCTP);
    Send(a_.Socket(domain(), SOCK_RAW, IPPROTO_SCTP), kA, kPeer, mark);
    return Count(heard, 1, 300ms) == 1;
  }

  // With the pair's tag, and a right checksum.
  bool CookieEchoArrives(uint16_t port, Duration within) {
    const FileDescriptor heard = a_.Socket(domain(), SOCK_RAW, IPPROTO_SCTP);
    const Bytes packet = PacketOf({kPeersPort, port, {kPairsTag}}, {uint32_t{10} << 24 | 4});
    const SocketAddress to(*IpAddress::Parse(Address(kA)), 0);
    sendto(peer_.Socket(domain(), SOCK_RAW, IPPROTO_SCTP).get(), packet.data(), packet.size(), 0, to.raw(), to.size());
    return Count(heard, 1, within) == 1;
  }

  void SendAsGateway(Kernel& kernel, const Bytes& packet) {
    const sctp::Route route{*IpAddress::Parse(Address(kA)), *IpAddress::Parse(Address(kPeer)), 0, sctp::Transport::kIp};
    kernel.BeforeSending({route, packet});
    const FileDescriptor raw = a_.Socket(domain(), SOCK_RAW, IPPROTO_SCTP);
    const SocketAddress from(route.local, 0), to(route.remote, 0);
    ASSERT_EQ(bind(raw.get(), from.raw(), from.size()), 0);
    ASSERT_TRUE(SetOption(raw.get(), SOL_SOCKET, SO_MARK, static_cast<int>(kernel.mark())));
    ASSERT_GT(sendto(raw.get(), packet.data(), packet.size(), 0, to.raw(), to.size()), 0);
  }

  static Bytes PacketOf(const wire::CommonHeader& header, std::initializer_list<uint32_t> words) {
    Bytes packet;
    wire::Writer writer(packet);
    for (const uint32_t word : {uint32_t{header.source_port} << 16 | header.destination_port, header.tag.value, 0U})
      writer.Put32(word);
    for (const uint32_t word : words) writer.Put32(word);
    wire::FillInChecksum(packet);
    return packet;
  }

  void AddSecondInterface() {
    switch_.Run(fmt::format("ip link add to-a1 up master switch type veth peer name eth1 netns {}", a_.path()));
    a_.Run("ip link set eth1 up");
    ASSERT_TRUE(Eventually([&] { return switch_.Run("bridge link | grep -c forwarding || true") == "4\n"; }));
  }

  pid_t frozen_ = 0;
  static constexpr uint16_t kPeersPort = 5000;
  static constexpr uint32_t kPairsTag = 1;
  // RFC 3692. It is unknown to every host, as SCTP is to one without the module.
  static constexpr int kExperimentalProtocol = 253;
};
IN_BOTH_FAMILIES(RulesTest);

// IPv6 answers only on the interface that has the address.
using ArpRulesTest = RulesTest;
INSTANTIATE_TEST_SUITE_P(, ArpRulesTest, testing::Values(Family::kIpv4), [](const auto&) { return "Ipv4"; });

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

TEST_P(RulesTest, HostsOwnConnectionsDoNotUseAServiceAddress) {
  a_.Run("ip address add " + Network(50) + " dev eth0" + (ipv4() ? "" : " nodad"));
  const auto kernel = StartServing(ConfigOf(Side::kA));
  const std::string route = a_.Run("ip route get " + Address(3));  // It is nearest to the service address.
  EXPECT_NE(route.find("src " + Address(50) + " "), std::string::npos) << route;
}

TEST_P(RulesTest, StatefulFirewallJudgesAPacketOfAnUnseenAssociationByItsPort) {
  const auto kernel = StartServing(ConfigOf(Side::kA));
  a_.Run(R"(nft 'table inet host { chain input { type filter hook input priority 0;
            meta l4proto sctp ct state invalid drop; sctp dport 2905 accept; meta l4proto sctp drop; }; }')");
  EXPECT_TRUE(CookieEchoArrives(2905, 3s));
  EXPECT_FALSE(CookieEchoArrives(2906, 300ms));
}

TEST_P(RulesTest, StatefulFirewallLetsOutAPacketOfAnUnseenAssociation) {
  const auto kernel = StartServing(ConfigOf(Side::kA));
  a_.Run(R"(nft 'table inet host { chain output { type filter hook output priority 0;
            meta l4proto sctp ct state invalid drop; }; }')");
  const FileDescriptor heard = peer_.Socket(domain(), SOCK_RAW, IPPROTO_SCTP);
  const Bytes sack = PacketOf({2905, kPeersPort, {7}}, {uint32_t{3} << 24 | 16, 0, 0, 0});
  SendAsGateway(*kernel, sack);
  EXPECT_EQ(Count(heard, 1), 1);
}

// The INIT has reached the mate.
TEST_P(RulesTest, FirewallThatAdmitsOnlyNewConnectionsPassesAHandshakeThatATrialDivides) {
  const auto kernel = StartServing(ConfigOf(Side::kA));
  a_.Run(kAdmitOnlyNewConnections);
  ASSERT_FALSE(CookieEchoArrives(2905, 300ms));
  const FileDescriptor heard = a_.Socket(domain(), SOCK_RAW, IPPROTO_SCTP);
  const Bytes init_ack = PacketOf({2905, kPeersPort, {7}}, {uint32_t{2} << 24 | 20, kPairsTag, 0, 0, 0});
  SendAsGateway(*kernel, init_ack);
  EXPECT_TRUE(StaysSilent(heard)) << "the gateway would get a packet that no peer has sent";
  EXPECT_TRUE(CookieEchoArrives(2905, 3s)) << "The firewall drops the rest of a handshake.";
  EXPECT_FALSE(CookieEchoArrives(2906, 300ms));
}

// The mate has answered the INIT, and then died: journal/bug-trial-strands-handshakes.md
// Fails with: drops the rest of a handshake
TEST_P(RulesTest, KnownBugFirewallThatAdmitsOnlyNewConnectionsPassesAHandshakeThatMeetsATakeover) {
  const auto kernel = StartServing(ConfigOf(Side::kA));
  a_.Run(kAdmitOnlyNewConnections);
  EXPECT_TRUE(CookieEchoArrives(2905, 300ms)) << "The firewall drops the rest of a handshake.";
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

TEST_P(RulesTest, FlushLeavesTheRulesOfALivingProcessInForce) {
  at_a_ = {};
  Config config = ConfigOf(Side::kA);
  config.fence = false;
  FlushBesideFrozenGateway(config);
  EXPECT_EQ(ComplaintsFrom(kA), 0);
  EXPECT_EQ(PeersIdeaOf(kA), kMacOfA) << "the packets must have reached it";
  EXPECT_FALSE(SctpLeaves(0));
}

TEST_P(ArpRulesTest, FlushLetsNoOtherInterfaceAnswerForALivingProcess) {
  AddSecondInterface();
  switch_.Run("ip link set to-a nomaster");
  FlushBesideFrozenGateway(ConfigOf(Side::kA));
  Send(at_peer_, kPeer, kA);
  EXPECT_TRUE(StaysSilent(at_a_));
  EXPECT_EQ(PeersIdeaOf(kA), "");
}

TEST_P(RulesTest, HostOfADeadProcessStaysSilentThroughAFlush) {
  NEEDS_FENCE();
  at_a_ = {};
  StartServingAndDie(ConfigOf(Side::kA), 1h);
  a_.Run("nft flush ruleset");
  EXPECT_EQ(ComplaintsFrom(kA), 0);
  EXPECT_EQ(PeersIdeaOf(kA), kMacOfA) << "the packets must have reached it";
  EXPECT_TRUE(SctpLeaves(0)) << "a raw socket stands for the gateway, whose lease lasts";
  StartServingAndDie(ConfigOf(Side::kA), 0ms);
  a_.Run("nft flush ruleset");
  EXPECT_FALSE(SctpLeaves(0));
}

// journal/firewalls.md
// Fails with: answers by another interface
TEST_P(ArpRulesTest, KnownBugFlushWhileNoProcessRunsLetsNoOtherInterfaceAnswer) {
  AddSecondInterface();
  StartServingAndDie(ConfigOf(Side::kA), 0ms);
  a_.Run("nft flush ruleset");
  Send(at_peer_, kPeer, kA);
  EXPECT_TRUE(StaysSilent(at_a_)) << "the host answers by another interface";
}

TEST_P(RulesTest, BfdLeavesFromAPortThatItsRfcAllows) {
  Config config = ConfigOf(Side::kA);
  config.bgp_port = 7414;
  config.routers = {*IpAddress::Parse(Address(kPeer))};
  const auto a = StartServing(config);
  const SocketAddress from(*IpAddress::Parse(Address(kA)), 40000), to(*IpAddress::Parse(Address(kPeer)), 3784);
  const FileDescriptor bird = a_.Socket(domain(), SOCK_DGRAM, 0), router = peer_.Socket(domain(), SOCK_DGRAM, 0);
  ASSERT_EQ(bind(bird.get(), from.raw(), from.size()), 0);
  ASSERT_EQ(bind(router.get(), to.raw(), to.size()), 0);
  a_.Run("ethtool --offload eth0 tx off > /dev/null");  // So the receiver verifies the checksum.
  sendto(bird.get(), "x", 1, 0, to.raw(), to.size());
  SocketAddress seen = from;
  socklen_t size = seen.size();
  ASSERT_TRUE(Eventually([&] { return recvfrom(router.get(), nullptr, 0, MSG_DONTWAIT, seen.raw(), &size) == 0; }));
  EXPECT_GE(seen.port(), 49152);
}

// As Calico does, and as a rule that restores a connection's mark does.
TEST_P(RulesTest, FirewallThatChangesMarksNeitherSilencesTheGatewayNorOpensItsFence) {
  NEEDS_FENCE();
  Config config = ConfigOf(Side::kA);
  config.udp_port = kPort;
  const auto a = StartServing(config);
  for (const char* mark : {"meta mark and 0xfff0ffff", "0"}) {
    a_.Run(
        fmt::format("nft 'add table inet other; flush table inet other; "
                    "add chain inet other out {{ type filter hook output priority raw; }}; add rule inet other out "
                    "meta mark set {}'",
                    mark));
    for (const bool open : {true, false}) {
      a->SetFence(open ? kNever : kLongAgo);
      EXPECT_EQ(SctpLeaves(a->mark()), open) << mark;
      Send(at_a_, kA, kPeer, a->mark());
      EXPECT_EQ(Count(at_peer_, 1, 300ms), open) << mark;
      EXPECT_FALSE(SctpLeaves(0)) << mark;
    }
  }
}

}  // namespace
}  // namespace hitless::host::kernel
