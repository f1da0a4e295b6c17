// Evidence counts only for the service that it has tested, and for the port that it has passed.

#include <gmock/gmock.h>

#include <random>

#include "probed_pair.h"

namespace hitless::node {
namespace {

using Probe = ProbedPair::Probe;

constexpr uint16_t kSecondPort = 3868;

// Of "echo"'s port and the second one. A listener without a side has both machines' addresses.
struct Listeners {
  std::optional<Side> first_floats_on, second_floats_on;

  void operator()(sctp::Config& config) const {
    sctp::Listener second = config.listeners.front();
    second.port = kSecondPort;
    if (second_floats_on) second.local_addresses = config.addresses[Index(*second_floats_on)];
    if (first_floats_on) config.listeners.front().local_addresses = config.addresses[Index(*first_floats_on)];
    config.listeners.push_back(second);
  }
};

class EvidenceSite : public ProbedPair {
 public:
  explicit EvidenceSite(const Listeners& listeners) : ProbedPair(0, /*adoption=*/true, std::nullopt, listeners) {
    pair.reaches_mate = [](Side, size_t) { return true; };
    follows_announcements = true;
  }

  void OpenToSecondPort(Side dialled) {
    pair.service_port = kSecondPort;
    AddAssociation(dialled);
    pair.service_port = fuzz::SmallPair::kPort;
  }
  Side receiver(const Probe& probe) const { return pair.announced_by[Index(probe.address)]; }
  bool EverSays(std::string_view word, Duration within) {
    return Ever([&] { return verdict().Word() == word; }, within);
  }
  bool MovesRoleToB(Duration within) {
    return Ever([&] { return primary() == Side::kB; }, within);
  }
};

// Of A's address.
struct MoveCount {
  explicit MoveCount(ProbedPair& site) {
    site.on_tick = [this, &site, holder = Side::kA]() mutable {
      const Side latest = site.pair.announced_by[Index(Side::kA)];
      moves += std::exchange(holder, latest) != latest ? 1 : 0;
    };
  }

  int moves = 0;
};

class SecondPort : public testing::TestWithParam<std::optional<Side>> {};
INSTANTIATE_TEST_SUITE_P(FloatingOrNot, SecondPort, testing::Values(Side::kA, std::nullopt));

TEST_P(SecondPort, ThatTheStandbyDropsAtItsMatesAddressIsFound) {
  for (const bool is_dropped : {false, true}) {
    EvidenceSite site({.second_floats_on = GetParam()});
    site.is_answered = [&](const Probe& probe) {
      return !is_dropped || probe.port != kSecondPort || probe.address != Side::kA || site.receiver(probe) != Side::kB;
    };
    site.AddPeerThatProbesBoth();
    ASSERT_TRUE(site.EverSays("protected", 3s));
    site.OpenToSecondPort(Side::kA);
    site.Run(300ms);
    EXPECT_EQ(site.EverSays("protected", 8s), !is_dropped);
    EXPECT_EQ(site.verdict().Word(), is_dropped ? "unprotected" : "protected");
  }
}

TEST(ManyNewPorts, MoveAnAddressOnlyAsOftenAsAFabricAllows) {
  ProbedPair site(0, /*adoption=*/true, std::nullopt, [](sctp::Config& config) {
    for (uint16_t port = kSecondPort; port < kSecondPort + 6; ++port) {
      config.listeners.push_back(config.listeners.front());
      config.listeners.back().port = port;
    }
  });
  site.follows_announcements = true;
  MoveCount count(site);
  site.AddPeerThatProbesBoth();
  for (uint16_t port = kSecondPort; port < kSecondPort + 6; ++port) {
    site.Run(4s);
    site.pair.service_port = port;
    site.AddAssociation(Side::kA);
  }
  site.Run(4s);
  EXPECT_EQ(count.moves, 6);
  EXPECT_EQ(site.verdict().Word(), "partly-protected");
  for (const Side side : kSides) site.pair.AskForTrials(side);
  EXPECT_TRUE(site.Ever([&] { return site.verdict().Word() == "protected"; }, 2s));
}

TEST(FloatingAddressThatTheStandbyDrops, StaysAFailureWhileItsPeerIsBetweenAssociations) {
  EvidenceSite site({.first_floats_on = Side::kA});
  site.is_answered = [&](const Probe& probe) { return site.receiver(probe) == Side::kA; };
  site.AddPeer(Side::kA);
  ASSERT_TRUE(site.Ever([&] { return site.verdict().Fails(Side::kB, pair::Check::kWayIn); }, 5s));
  site.AbortFirstPeer();
  EXPECT_FALSE(site.Ever([&] { return !site.verdict().is_unprotected(); }, 5s));
  EXPECT_TRUE(site.Ever([&] { return site.verdict().is_redundant(); }, 6s)) << site.verdict().WhyUnprotected();
}

TEST(TwoDialsOfOnePeer, AreEachAServiceOfTheirOwn) {
  sctp::Config config;
  sctp::Tcb one(sctp::Image{}), other(sctp::Image{});
  one.identity.peer_port = other.identity.peer_port = kSecondPort;
  one.identity.local_port = 6000;
  other.identity.local_port = 6001;
  config.dials.push_back({.addresses = {sctp::NameOfPeer(one)}, .port = kSecondPort});
  const auto key_of = [&](const sctp::Tcb& tcb) {
    return health::PeerTable::KeyOf(sctp::NameOfPeer(tcb), sctp::Service::Of(config, tcb));
  };
  EXPECT_NE(key_of(one), key_of(other));
  one.connect_context = other.connect_context = 1;
  EXPECT_EQ(key_of(one), key_of(other)) << "an application's own dials take any port";
}

TEST(PeerOnTwoFloatingAddresses, IsProtectedAndItsPrimaryGivesWayAtACut) {
  EvidenceSite site({Side::kA, Side::kB});
  site.AddPeer(Side::kA);
  site.OpenToSecondPort(Side::kB);
  site.Run(3s);
  EXPECT_FALSE(site.Ever([&] { return site.verdict().Word() != "protected"; }, 5s)) << site.verdict().WhyUnprotected();
  site.is_answered = [&](const Probe& probe) { return probe.from == Side::kB && site.receiver(probe) == Side::kB; };
  EXPECT_TRUE(site.MovesRoleToB(2s));
}

// Each takes only the address that it has dialled.
TEST(PeersBehindOneNat, ThatDialDifferentAddressesDoNotFailTheTrial) {
  EvidenceSite site({});
  const uint16_t port_of_first = site.pair.peer_port;
  site.is_answered = [&](const Probe& probe) {
    return (probe.address == Side::kA) == (probe.peer_port == port_of_first);
  };
  site.AddPeer(Side::kA);
  site.AddAssociation(Side::kB);
  site.Run(3s);
  for (int trial = 0; trial < 4; ++trial) {
    for (const Side side : kSides) site.pair.AskForTrials(side);
    EXPECT_FALSE(site.EverSays("unprotected", 2s)) << site.verdict().WhyUnprotected();
    for (const Side side : kSides)
      EXPECT_EQ(site.verdict().of(side)[pair::Check::kAdoption].result(), pair::Result::kPassed);
  }
}

TEST(BusyPrimary, SendsThroughTheHolderOfAFloatingAddressOnceItsOwnPortIsCut) {
  EvidenceSite site({.first_floats_on = Side::kA});
  site.pair.forks = true;
  site.pair.Kill(Side::kB);
  site.pair.Start(Side::kB);
  site.AddPeer(Side::kA);
  site.Run(3s);
  ASSERT_EQ(site.pair.Switchover(Side::kA), std::nullopt);
  site.Run(2s);
  site.is_answered = [&](const Probe& probe) { return probe.from == Side::kA && site.receiver(probe) == Side::kA; };
  site.Run(700ms);
  std::optional<Side> sender;
  site.pair.on_packet = [&, answer = site.pair.on_packet](Side from, const sim::Packet& packet) {
    if (packet.Has(sim::ChunkType::kData) && !sender) sender = from;
    answer(from, packet);
  };
  ASSERT_EQ(site.primary(), Side::kB);
  site.Retransmit();
  site.pair.Attach(Side::kB);
  site.Run(100ms);
  EXPECT_EQ(sender, Side::kA);
}

// Every answer to the standby's probes passes the primary's port.
class HolderOfFloatingAddress : public testing::Test {
 protected:
  HolderOfFloatingAddress() {
    site_.AddPeer(Side::kA);
    site_.AddPeer(Side::kA);
    site_.Run(3s);
  }

  EvidenceSite site_{{.first_floats_on = Side::kA}};
  std::minstd_rand random_{1};
};

TEST_F(HolderOfFloatingAddress, GivesWayIfItsPortLosesHalf) {
  site_.is_answered = [&](const Probe& probe) { return site_.receiver(probe) == Side::kB || random_() % 2 == 0; };
  EXPECT_TRUE(site_.MovesRoleToB(2s));
  EXPECT_FALSE(site_.EverSays("protected", 10s));
  site_.is_answered = [](const Probe&) { return true; };
  EXPECT_TRUE(site_.EverSays("protected", 10s));
}

TEST_F(HolderOfFloatingAddress, GivesWayIfItsPortDropsLargePackets) {
  site_.is_answered = [&](const Probe& probe) { return site_.receiver(probe) == Side::kB || !probe.is_full_size; };
  EXPECT_TRUE(site_.MovesRoleToB(2s));
  EXPECT_FALSE(site_.EverSays("protected", 10s));
}

TEST_F(HolderOfFloatingAddress, DoesNotGetItBackAfterGivingWayForDeafness) {
  site_.is_answered = [&](const Probe& probe) { return site_.receiver(probe) == Side::kB; };
  ASSERT_TRUE(site_.Ever([&] { return site_.pair.node(Side::kB).role() == Role::kPrimary; }, 2s));
  site_.Run(20ms);
  EXPECT_FALSE(site_.Ever([&] { return site_.pair.announced_by[Index(Side::kA)] == Side::kA; }, 3s));
}

TEST_F(HolderOfFloatingAddress, KeepsItsRoleIfThePeersOwnWaysLoseHalf) {
  site_.is_answered = [&](const Probe&) { return random_() % 2 == 0; };
  MoveCount count(site_);
  EXPECT_FALSE(site_.MovesRoleToB(20s));
  EXPECT_LE(count.moves, 10);
}

}  // namespace
}  // namespace hitless::node
