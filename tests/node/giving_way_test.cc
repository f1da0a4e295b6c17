#include <gtest/gtest.h>

#include "probed_pair.h"
#include "wire/packet.h"

namespace hitless::node {
namespace {

using Probe = ProbedPair::Probe;

TEST(PrimaryThatMissesAPeer, GivesWayAgainIfTheFaultReturnsAfterItsRepair) {
  ProbedPair site(2, /*adoption=*/true);
  for (int fault = 0; fault < 2; ++fault) {
    site.is_answered = [](const Probe& probe) { return probe.peer != 0 || probe.from == Side::kB; };
    ASSERT_TRUE(site.Ever([&] { return site.primary() == Side::kB; }, 2s)) << fault;
    site.is_answered = [](const Probe&) { return true; };
    site.Run(7s);
    ASSERT_EQ(site.pair.Switchover(Side::kB), std::nullopt);
    site.Run(1s);
  }
}

// journal/bug-port-fails-again.md
TEST(PrimaryThatMissesAPeer, FaultThatStaysAfterFlappingIsFollowed) {
  ProbedPair site(2, /*adoption=*/true);
  for (int fault = 0; fault < 8; ++fault) {
    const Side broken = site.primary();
    site.is_answered = [=](const Probe& probe) { return probe.peer != 0 || probe.from != broken; };
    ASSERT_TRUE(site.Ever([&] { return site.primary() != broken; }, 3s)) << "fault " << fault << " is not followed";
    site.is_answered = [](const Probe&) { return true; };
    ASSERT_TRUE(site.Ever([&] { return site.verdict().is_redundant(); }, 10s));
    site.Run(1500ms);
  }
}

TEST(PrimaryThatMissesAPeer, FaultThatMovesToTheOtherMachineAfterSomeSecondsIsFollowed) {
  ProbedPair site(2, /*adoption=*/true);
  for (int fault = 0; fault < 8; ++fault) {
    const Side broken = site.primary();
    site.is_answered = [=](const Probe& probe) { return probe.peer != 0 || probe.from != broken; };
    ASSERT_TRUE(site.Ever([&] { return site.primary() != broken; }, 10s)) << "fault " << fault << " is not followed";
    site.Run(1500ms + fault * 1s);
  }
}

// Fails with: fault 2 is not followed
TEST(PrimaryThatMissesAPeer, KnownBugFaultThatStrikesEachMachineInTurnIsFollowed) {
  ProbedPair site(2, /*adoption=*/true);
  for (int fault = 0; fault < 3; ++fault) {
    const Side broken = site.primary();
    site.is_answered = [=](const Probe& probe) { return probe.peer != 0 || probe.from != broken; };
    ASSERT_TRUE(site.Ever([&] { return site.primary() != broken; }, 10s)) << "fault " << fault << " is not followed";
  }
}

// Each peer has one way, from one of two addresses of the primary's. Those on the first are silent to it.
bool MissesNetworkOf(uint8_t peers_on_first, uint8_t answering_on_first) {
  pair::Watch watch(Instant{1000s}, 1s);
  health::PeerTable table(Side::kA, watch);
  for (uint8_t number = 1; number <= peers_on_first + 1; ++number) {
    const IpAddress remote = *IpAddress::Parse(fmt::format("10.9.0.{}", number));
    const IpAddress local = *IpAddress::Parse(number <= peers_on_first ? "10.1.0.1" : "10.2.0.1");
    health::PeerTable::Peer& peer = table.peers[number];
    peer.voter = number;
    peer.is_required = true;
    peer.ways.push_back({.remote = remote, .routes = {{local, remote}}});
  }
  for (int round = 0; round < 20; ++round, watch.Advance(watch.now() + 50ms)) {
    for (uint8_t number = 1; number <= peers_on_first + 1; ++number) {
      const bool answers = number <= answering_on_first || number > peers_on_first;
      table.Note(Side::kA, {.peer = number, .outcome = answers ? pair::Outcome::kAnswered : pair::Outcome::kSilent});
      table.Note(Side::kB, {.peer = number, .outcome = pair::Outcome::kAnswered});
    }
    table.Step(/*knows_all_peers=*/true);
  }
  return table.MissesNetwork();
}

TEST(PortOfOneNetwork, IsTakenForDeadOnlyIfSeveralPeersAreMissedThereAndNoneAnswers) {
  EXPECT_TRUE(MissesNetworkOf(2, 0));
  EXPECT_FALSE(MissesNetworkOf(1, 0));
  EXPECT_FALSE(MissesNetworkOf(3, 1));
}

// From when the primary, which has lost the peers, has given way.
Duration TimeToSetPrimary(bool is_adoption_heeded) {
  using enum wire::ParameterType;
  ProbedPair site(0, /*adoption=*/true);
  wire::Writer offer(site.pair.more_init_parameters);
  offer.PutParameter(kSupportedExtensions, Bytes{0xc1, 0x80, 0x0f});
  offer.PutParameter(kChunkList, Bytes{0xc1, 0x80});
  offer.PutParameter(kHmacAlgorithms, Bytes{0, 1});
  offer.PutParameter(kRandom, Bytes(32, 7));
  site.AddPeerThatProbesBoth();
  site.Run(3s);
  site.is_answered = [=](const Probe& probe) {
    return probe.from == Side::kB && (is_adoption_heeded || probe.address == Side::kB);
  };
  EXPECT_TRUE(site.Ever([&] { return site.primary() == Side::kB; }, 2s));
  const auto has_steered = [&] { return site.pair.node(Side::kB).counters().sctp.set_primary_requests > 0; };
  return site.RunUntil(has_steered, 10s);
}

// journal/bug-steering-keeps-a-back-off.md
TEST(SuccessorOfAPrimaryThatGaveWay, LeavesThePeerAtTheAdoptedAddressUntilItsTimeoutHasRecovered) {
  EXPECT_NEAR(Milliseconds(TimeToSetPrimary(/*is_adoption_heeded=*/true)), 3000, 50);
  EXPECT_NEAR(Milliseconds(TimeToSetPrimary(/*is_adoption_heeded=*/false)), 500, 50);
}

}  // namespace
}  // namespace hitless::node
