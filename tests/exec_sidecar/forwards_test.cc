#include "sidecar/forwards.h"

#include <gtest/gtest.h>

namespace hitless::exec {
namespace {

constexpr Forwards::Id kRead = 9;

Bytes WithIdentifiers(uint8_t hop_by_hop, uint8_t end_to_end) {
  return {1, 0, 0, 20, 0, 0, 1, 15, 0, 0, 0, 3, 0, 0, 0, hop_by_hop, 0, 0, 0, end_to_end};
}

Bytes FromHost(uint8_t host, Bytes request) {
  request.insert(request.end(), {0, 0, 1, 8, 0x40, 0, 0, 9, host, 0, 0, 0});
  request[3] = static_cast<uint8_t>(request.size());
  return request;
}

bool AnyLink(Forwards::Link) { return true; }

// A predecessor has forwarded the request on the link 1, under the identifier 10. The successor has read it again.
class ForwardsTest : public testing::Test {
 protected:
  ForwardsTest() {
    forwards.Inherit(kRead, {1, 10, IdentityOfRequest(forward)});
    forwards.OnRequestRead(kRead, WithIdentifiers(1, 7));
  }

  Forwards forwards;
  const Bytes forward = WithIdentifiers(20, 7), answer = WithIdentifiers(10, 7);
};

TEST_F(ForwardsTest, TheFirstAnswerWaitsForTheSecondForwardAndIsGivenItsIdentifier) {
  EXPECT_TRUE(forwards.IsEarly(1, answer));
  EXPECT_EQ(forwards.OnRequestWritten(1, forward, AnyLink).sent_on, 1U);
  EXPECT_FALSE(forwards.IsEarly(1, answer));
  EXPECT_EQ(forwards.Readdress(1, answer), std::pair(kRead, Forwards::Hop{1, 20}));
  EXPECT_FALSE(forwards.Readdress(1, WithIdentifiers(10, 8)));
  EXPECT_EQ(forwards.ReadAnsweredBy(1, WithIdentifiers(20, 7)), kRead);
  EXPECT_TRUE(forwards.OnLinkEnded(1).empty());
}

TEST_F(ForwardsTest, ASuccessorThatChoosesAnotherServerRepeatsNothing) {
  EXPECT_EQ(forwards.OnRequestWritten(2, forward, AnyLink).sent_on, 1U);
  EXPECT_EQ(forwards.Readdress(1, answer), std::pair(kRead, Forwards::Hop{2, 20}));
}

TEST_F(ForwardsTest, TheSecondForwardIsSentAfterAllIfTheFirstServersLinkEnds) {
  forwards.OnRequestWritten(2, forward, AnyLink);
  EXPECT_EQ(forwards.OnLinkEnded(1), (std::vector{std::pair(kRead, Forwards::Link{2})}));
}

TEST_F(ForwardsTest, TheSecondForwardIsSentAtOnceIfNoAnswerToTheFirstCanCome) {
  EXPECT_EQ(forwards.OnRequestWritten(2, forward, [](Forwards::Link) { return false; }).sent_on, 0U);
}

TEST_F(ForwardsTest, AForwardThatFitsTwoRequestsIsNotKeptFromTheWire) {
  forwards.OnRequestRead(kRead + 1, WithIdentifiers(2, 7));
  EXPECT_EQ(forwards.OnRequestWritten(1, forward, AnyLink).sent_on, 0U);
}

TEST_F(ForwardsTest, NoAnswerWaitsForARequestThatTheProgramHasFinishedByItself) {
  forwards.Forget(kRead);
  EXPECT_FALSE(forwards.IsEarly(1, answer));
  EXPECT_FALSE(forwards.HasRead(forward));
}

TEST(ForwardIdentityTest, TwoHostsRequestsWithOneEndToEndIdentifierAreBothHandedOver) {
  Forwards forwards;
  for (const uint8_t host : {'a', 'b'}) {
    forwards.Inherit(host, {host, 10, IdentityOfRequest(FromHost(host, WithIdentifiers(10, 7)))});
    forwards.OnRequestRead(host, FromHost(host, WithIdentifiers(host, 7)));
  }
  for (const uint8_t host : {'b', 'a'})
    EXPECT_EQ(forwards.OnRequestWritten(1, FromHost(host, WithIdentifiers(host, 7)), AnyLink).sent_on, host);
}

TEST(ForwardIdentityTest, AProxyMayChangeTheOriginHost) {
  Forwards forwards;
  forwards.OnRequestRead(kRead, FromHost('a', WithIdentifiers(1, 7)));
  EXPECT_EQ(forwards.OnRequestWritten(1, FromHost('p', WithIdentifiers(20, 7)), AnyLink).read, kRead);
}

TEST(ForwardIdentityTest, AForwardThatVersion2HasHandedOverIsKeptFromTheWire) {
  Forwards forwards;
  forwards.Inherit(/*read=*/0, {1, 10, IdentityOfRequest(WithIdentifiers(10, 7))});
  forwards.OnRequestRead(kRead, WithIdentifiers(1, 7));
  EXPECT_EQ(forwards.OnRequestWritten(1, WithIdentifiers(20, 7), AnyLink).sent_on, 1U);
}

}  // namespace
}  // namespace hitless::exec
