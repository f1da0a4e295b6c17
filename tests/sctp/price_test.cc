#include <ctime>

#include "sctp/state/snapshot.h"
#include "support/engine_test.h"

namespace hitless::sctp::testing {
namespace {

class Price : public ::testing::Test, protected GatewayAndPeer {};

// Such a packet was measured at 374 us.
TEST_F(Price, AsconfsThatRenumberTheAddressesAreChargedFor) {
  peer.offers_asconf = true;
  Connect();
  const Duration before = gateway.engine().work();
  peer.SendAuthenticated([&](wire::Writer& writer) {
    for (uint32_t number = 0; number < 31; ++number) {
      writer.NestChunk(kAsconf, 0, [&] {
        writer.Put32(peer.initial_tsn.value + number);
        wire::WriteAddress(writer, kPeer);
        writer.NestParameter(number % 2 == 0 ? wire::ParameterType::kAddAddress : wire::ParameterType::kDeleteAddress,
                             [&] {
                               writer.Put32(number);
                               wire::WriteAddress(writer, kPeerSecond);
                             });
      });
    }
  });
  ASSERT_EQ(peer.Take(kAsconfAck).size(), 31u);
  EXPECT_GE(gateway.engine().work() - before, 374us);
}

// A message of one-byte fragments has its first and its last, and a hole. A follower is catching up.
TEST_F(Price, FragmentDoesNotBuyAWalkOverItsWholeMessage) {
  const auto fragment = [&](uint32_t number) {
    return peer.Data(number, "x", {.beginning = number == 1, .ending = number == 16'000});
  };
  Connect();
  for (uint32_t number = 1; number <= 8'000; ++number) peer.Post(fragment(number));
  peer.Send(fragment(16'000));
  Replica follower;
  Snapshot snapshot(gateway.store(), follower);
  snapshot.StepControl();
  gateway.before_fact = [&](const Fact& fact) {
    snapshot.Before(fact);
    follower.Record(fact);
  };

  const std::clock_t began = std::clock();  // The processor's time, which a busy machine does not stretch.
  peer.Post([&](wire::Writer& writer) {
    for (uint32_t number = 8'001; number <= 11'200; ++number) fragment(number)(writer);
  });
  const std::clock_t read = std::clock();
  snapshot.CompleteMessages();
  EXPECT_LT(std::clock() - read, 3 * (read - began)) << "for one packet of 64 KB";
  gateway.before_fact = nullptr;
}

}  // namespace
}  // namespace hitless::sctp::testing
