#include "sidecar/forwards.h"

#include <gtest/gtest.h>

namespace hitless::exec {
namespace {

constexpr Forwards::Link kClient = 9;

Bytes WithIdentifiers(uint8_t hop_by_hop, uint8_t end_to_end) {
  return {1, 0, 0, 20, 0, 0, 1, 15, 0, 0, 0, 3, 0, 0, 0, hop_by_hop, 0, 0, 0, end_to_end};
}

TEST(ForwardsTest, OnlyTheAnswerToAPredecessorsCopyOfARepeatedRequestIsSuperseded) {
  Forwards forwards;
  forwards.OnRequestRepeated(WithIdentifiers(1, 7));
  forwards.OnRequestRead(kClient, WithIdentifiers(1, 7));
  forwards.OnRequestWritten(/*link=*/1, WithIdentifiers(20, 7));
  forwards.OnRequestWritten(/*link=*/2, WithIdentifiers(21, 7));  // one of its own, alike by chance
  forwards.OnEffect();
  EXPECT_TRUE(forwards.IsSuperseded(1, WithIdentifiers(10, 7)));
  EXPECT_FALSE(forwards.IsSuperseded(1, WithIdentifiers(20, 7)));
  EXPECT_FALSE(forwards.IsSuperseded(2, WithIdentifiers(21, 7)));
  EXPECT_FALSE(forwards.IsSuperseded(1, WithIdentifiers(11, 8)));
}

TEST(ForwardsTest, AnAnswerThatARestartHasHandedOverIsNotSuperseded) {
  Forwards forwards;
  const Bytes request = WithIdentifiers(20, 7);
  forwards.Inherit(/*link=*/1, {{IdentityOfRequest(request), 10}});
  forwards.OnRequestRepeated(request);
  forwards.OnRequestRead(kClient, request);
  EXPECT_FALSE(forwards.OnRequestWritten(1, request));
  EXPECT_FALSE(forwards.IsSuperseded(1, WithIdentifiers(10, 7)));
}

Bytes FromHost(uint8_t host, Bytes request) {
  request.insert(request.end(), {0, 0, 1, 8, 0x40, 0, 0, 9, host, 0, 0, 0});
  request[3] = static_cast<uint8_t>(request.size());
  return request;
}

TEST(ForwardsTest, TwoHostsRequestsWithOneEndToEndIdentifierAreBothHandedOver) {
  Forwards first, second;
  for (Forwards* const relay : {&first, &second}) {
    relay->OnRequestRead(kClient, FromHost('a', WithIdentifiers(1, 7)));
    relay->OnRequestRead(kClient, FromHost('b', WithIdentifiers(2, 7)));
    relay->OnRequestRead(kClient, FromHost('c', WithIdentifiers(3, 7)));
    relay->OnAnswerWritten(kClient, WithIdentifiers(3, 7));
    EXPECT_EQ(relay->OnRequestWritten(1, FromHost('b', WithIdentifiers(20, 7))), relay == &first);
    EXPECT_EQ(relay->OnRequestWritten(1, FromHost('a', WithIdentifiers(21, 7))), relay == &first);
    EXPECT_FALSE(relay->HasRead(FromHost('c', WithIdentifiers(3, 7))));
    second.Inherit(1, first.ForSuccessor()[1]);
  }
}

TEST(ForwardsTest, AProxyMayChangeTheOriginHost) {
  Forwards forwards;
  forwards.OnRequestRead(kClient, FromHost('a', WithIdentifiers(1, 7)));
  forwards.OnRequestWritten(1, FromHost('p', WithIdentifiers(20, 7)));
  EXPECT_EQ(forwards.size(), 1U);
}

// Fails with: a second server
TEST(ForwardsTest, KnownBugASuccessorThatChoosesAnotherServerRepeatsNothing) {
  Forwards forwards;
  const Bytes request = WithIdentifiers(20, 7);
  forwards.Inherit(/*link=*/1, {{IdentityOfRequest(request), 10}});
  forwards.OnRequestRead(kClient, request);
  EXPECT_FALSE(forwards.OnRequestWritten(/*link=*/2, request)) << "a second server";
}

}  // namespace
}  // namespace hitless::exec
