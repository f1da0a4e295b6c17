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

// usrsctp makes no fast retransmission across a change of its primary path.
TEST(SuccessorOfAPrimaryThatGaveWay, LetsThePeerResendToTheAdoptedAddressBeforeItSteersIt) {
  using enum wire::ParameterType;
  ProbedPair site(0, /*adoption=*/true);
  wire::Writer offer(site.pair.more_init_parameters);
  offer.PutParameter(kSupportedExtensions, Bytes{0xc1, 0x80, 0x0f});
  offer.PutParameter(kChunkList, Bytes{0xc1, 0x80});
  offer.PutParameter(kHmacAlgorithms, Bytes{0, 1});
  offer.PutParameter(kRandom, Bytes(32, 7));
  site.AddPeerThatProbesBoth();
  site.Run(3s);
  site.is_answered = [](const Probe& probe) { return probe.from == Side::kB; };
  ASSERT_TRUE(site.Ever([&] { return site.primary() == Side::kB; }, 2s));
  const auto has_steered = [&] { return site.pair.node(Side::kB).counters().sctp.set_primary_requests > 0; };
  EXPECT_FALSE(site.Ever(has_steered, 400ms));
  EXPECT_TRUE(site.Ever(has_steered, 200ms));
}

}  // namespace
}  // namespace hitless::node
