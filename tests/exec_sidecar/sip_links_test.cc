#include "sidecar/sip_links.h"

#include <gtest/gtest.h>

namespace hitless::exec {
namespace {

Bytes SipWith(std::string_view start, std::string_view via) {
  const std::string text = fmt::format("{}\r\nCall-ID: 1\r\nVia: SIP/2.0/SCTP {}\r\nVia: b\r\n\r\n", start, via);
  return {text.begin(), text.end()};
}

Bytes RequestWith(std::string_view via) { return SipWith("INVITE sip:a SIP/2.0", via); }

class SipLinksTest : public testing::Test {
 protected:
  static constexpr client::Association kNowhere = 0, kFirst = 1, kNeighbour = 2, kFar = 3, kGone = 4;

  SipLinksTest() {
    AddLink(kFirst, "10.0.0.1", 6001);
    AddLink(kNeighbour, "10.0.0.1", 6002);
    AddLink(kFar, "2001:db8::1", 5060);
    sip_.OnSuccession({});
  }

  void AddLink(client::Association id, std::string_view address, uint16_t port) {
    const AssociationRef link = links_[id] = std::make_shared<Association>();
    link->up = {.association = id, .peer_port = port};
    link->peers = {IpAddress::Parse(address).value()};
    link->inherited = true;
    link->state = Association::State::kOpen;
  }

  client::Association LinkOfResponse(std::string_view via, client::Association written_on) {
    const Association* const link = sip_.RouteOf(SipWith("SIP/2.0 200 OK", via), *links_[written_on], links_).link;
    return link ? link->up.association : kNowhere;
  }

  SipLinks sip_;
  SipLinks::Links links_;
};

TEST_F(SipLinksTest, ResponseToAnInheritedRequestTakesItsLinkWhateverPortItsViaNames) {
  sip_.OnInherited(kFirst, RequestWith("10.0.0.1;branch=z1"));
  for (const client::Association written_on : {kFirst, kNeighbour, kFar}) {
    EXPECT_EQ(LinkOfResponse("10.0.0.1;branch=Z1", written_on), kFirst);
  }
}

TEST_F(SipLinksTest, ResponseToAnUnknownRequestGoesToTheAddressInItsVia) {
  EXPECT_EQ(LinkOfResponse("10.0.0.1:6002;branch=z1", kFirst), kNeighbour);
  EXPECT_EQ(LinkOfResponse("name : 5060\r\n ;rport=6001;received=10.0.0.1;branch=z1", kFar), kFirst);
  EXPECT_EQ(LinkOfResponse("[2001:db8::1];branch=z1, SIP/2.0/SCTP 10.0.0.1:6001", kFirst), kFar);
  EXPECT_EQ(LinkOfResponse("[2001:db8::1]:5060;rport;branch=z1", kFar), kFar);
}

TEST_F(SipLinksTest, ResponseToAnUnknownRequestReachesNoLinkThatItsViaDoesNotName) {
  EXPECT_EQ(LinkOfResponse("[2001:db8::1]:5070;branch=z1", kFirst), kNowhere);
  EXPECT_EQ(LinkOfResponse("[2001:db8::1];rport=5070;branch=z1", kFar), kNowhere);
  EXPECT_EQ(LinkOfResponse("10.0.0.1;branch=z1", kFirst), kNowhere);
  EXPECT_EQ(LinkOfResponse("name;branch=z1", kFirst), kNowhere);
}

TEST_F(SipLinksTest, LinkOfAnInheritedRequestCountsForMoreThanItsVia) {
  sip_.OnInherited(kFirst, RequestWith("10.0.0.1:6002;branch=z1"));
  sip_.OnInherited(kFirst, RequestWith("name;branch=z2"));
  EXPECT_EQ(LinkOfResponse("10.0.0.1:6002;branch=z1", kNeighbour), kFirst);
  EXPECT_EQ(LinkOfResponse("name;branch=z2", kNeighbour), kFirst);
}

TEST_F(SipLinksTest, ResponseForAClientThatHasGoneReachesNoOther) {
  sip_.OnInherited(kGone, RequestWith("10.0.0.1:6004;branch=z1"));
  EXPECT_EQ(LinkOfResponse("10.0.0.1:6004;branch=z1", kFirst), kNowhere);
  EXPECT_EQ(LinkOfResponse("10.0.0.1:6004;branch=z2", kFirst), kNowhere);
}

TEST_F(SipLinksTest, OnlyLinkOfAnAddressIsNotTakenForThatOfAClientThatHasLeft) {
  links_.erase(kNeighbour);
  EXPECT_EQ(LinkOfResponse("10.0.0.1;branch=z1", kFirst), kNowhere);
}

TEST_F(SipLinksTest, ResponseToAnOwnRequestStaysWhereItIsWritten) {
  sip_.OnGiven(kFirst, RequestWith("192.168.0.1;branch=z1"));
  sip_.OnGiven(kGone, RequestWith("10.0.0.1;branch=z2"));
  EXPECT_EQ(LinkOfResponse("192.168.0.1;branch=z1", kFirst), kFirst);
  EXPECT_EQ(LinkOfResponse("10.0.0.1;branch=z2", kNeighbour), kNeighbour);
}

TEST_F(SipLinksTest, RequestThatIsRepeatedOnANewLinkIsAnsweredThere) {
  sip_.OnInherited(kGone, RequestWith("10.0.0.1;branch=z1"));
  sip_.OnGiven(kFirst, RequestWith("10.0.0.1;branch=z1"));
  EXPECT_EQ(LinkOfResponse("10.0.0.1;branch=z1", kFirst), kFirst);
}

TEST_F(SipLinksTest, PeerThatCopiesABranchDoesNotGetTheResponse) {
  sip_.OnGiven(kFirst, RequestWith("10.0.0.1;branch=z1"));
  sip_.OnGiven(kFar, RequestWith("10.0.0.1;branch=z1"));
  EXPECT_EQ(LinkOfResponse("10.0.0.1;branch=z1", kFirst), kFirst);
}

TEST_F(SipLinksTest, ResponseToAForgottenRequestReachesNoNeighbour) {
  for (size_t number = 0; number <= 2 * SipLinks::kMostRemembered; ++number) {
    sip_.OnGiven(kFirst, RequestWith(fmt::format("10.0.0.1;branch=z{}", number)));
  }
  EXPECT_EQ(LinkOfResponse("10.0.0.1;branch=z0", kNeighbour), kNowhere);
  EXPECT_EQ(LinkOfResponse("10.0.0.1;rport=6001;branch=z0", kNeighbour), kFirst);
}

TEST_F(SipLinksTest, RequestsThatAreAnsweredDisplaceNoneThatIsOpen) {
  sip_.OnInherited(kFirst, RequestWith("10.0.0.1;branch=ringing"));
  for (size_t number = 0; number <= 2 * SipLinks::kMostRemembered; ++number) {
    const std::string via = fmt::format("10.0.0.1;branch=z{}", number);
    sip_.OnGiven(kNeighbour, RequestWith(via));
    ASSERT_EQ(LinkOfResponse(via, kNeighbour), kNeighbour);
  }
  EXPECT_EQ(LinkOfResponse("10.0.0.1;branch=ringing", kNeighbour), kFirst);
}

TEST_F(SipLinksTest, ProgramWithoutAPredecessorIsLeftAlone) {
  sip_ = {};
  EXPECT_EQ(LinkOfResponse("10.0.0.1:6002;branch=z1", kFar), kFar);
}

}  // namespace
}  // namespace hitless::exec
