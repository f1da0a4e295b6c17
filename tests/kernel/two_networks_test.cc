#include <fmt/core.h>

#include "site.h"

namespace hitless::host::kernel {
namespace {

// Every machine has an `eth1` too, on a second switch.
class TwoNetworksTest : public Site {
 protected:
  static constexpr int kSecond = 1000;  // added to a host's number

  TwoNetworksTest() {
    switch_.Run("ip link add second up type bridge mcast_snooping 0");
    for (const auto& [machine, port] : {std::pair(&a_, "also-a"), {&b_, "also-b"}, {&peer_, "also-peer"}}) {
      switch_.Run(
          fmt::format("ip link add {} up master second type veth peer name eth1 netns {}", port, machine->path()));
      machine->Run("ip link set eth1 up; ip link show eth1");
    }
    peer_.Run(fmt::format("ip address add {} dev eth1", Network(kSecond + kPeer)));
    EXPECT_TRUE(Eventually([&] { return switch_.Run("bridge link | grep -c forwarding || true") == "6\n"; }));
  }

  // The two machines list their networks in different orders.
  Config OnBoth(Side side) const {
    Config config = ConfigOf(side);
    config.service[0].push_back(*IpNetwork::Parse(Network(kSecond + kA)));
    config.service[1].insert(config.service[1].begin(), *IpNetwork::Parse(Network(kSecond + kB)));
    config.interfaces =
        side == Side::kA ? std::vector<std::string>{"eth0", "eth1"} : std::vector<std::string>{"eth1", "eth0"};
    return config;
  }

  bool HasOnSecond(const Machine& machine, int host) const {
    return !machine.Run("ip address show dev eth1 to " + Address(kSecond + host)).empty();
  }

  std::unique_ptr<Kernel> Serve(Side side) {
    auto kernel = Start(OnBoth(side));
    kernel->HoldAddresses(side, true);
    kernel->SetFence(kNever);
    const int host = side == Side::kA ? kA : kB;
    EXPECT_TRUE(Eventually([&] { return Has(MachineOf(side), host) && HasOnSecond(MachineOf(side), host); }));
    return kernel;
  }
};
IN_BOTH_FAMILIES(TwoNetworksTest);

TEST_P(TwoNetworksTest, OneFenceGuardsBothInterfaces) {
  NEEDS_FENCE();
  const auto a = Serve(Side::kA);
  const auto send_on_both = [&] {
    for (const int network : {0, kSecond}) Send(at_a_, network + kA, network + kPeer, a->mark());
  };
  send_on_both();
  EXPECT_EQ(Count(at_peer_, 2), 2);
  a->SetFence(kLongAgo);
  send_on_both();
  EXPECT_TRUE(StaysSilent(at_peer_));
}

TEST_P(TwoNetworksTest, SurvivorAdoptsEachAddressOnItsOwnNetwork) {
  auto a = Serve(Side::kA);
  const auto b = Serve(Side::kB);
  for (const int network : {0, kSecond}) Send(at_peer_, network + kPeer, network + kA);
  EXPECT_EQ(Count(at_a_, 2), 2);
  const std::string before = PeersIdeaOf(kSecond + kA);

  a.reset();
  b->HoldAddresses(Side::kA, true);
  EXPECT_TRUE(Eventually([&] { return PeersIdeaOf(kA) == kMacOfB && PeersIdeaOf(kSecond + kA) != before; }));
  EXPECT_TRUE(Has(b_, kA) && HasOnSecond(b_, kA) && !Has(b_, kSecond + kA));
  for (const int network : {0, kSecond}) Send(at_peer_, network + kPeer, network + kA);
  EXPECT_EQ(Count(at_b_, 2), 2);
}

}  // namespace
}  // namespace hitless::host::kernel
