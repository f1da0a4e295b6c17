#include "replay/contract.h"

#include <gtest/gtest.h>

namespace hitless::exec {
namespace {

using AtRest = Contract::AtRest;
using By = Contract::FinishedBy;

constexpr uint8_t kRequestFlags = 0x80, kAnswerFlags = 0, kAccounting = 15, kWatchdog = 24;

Bytes DiameterHeader(uint8_t flags, uint8_t hop_by_hop, uint8_t command = kAccounting) {
  return {1, 0, 0, 20, flags, 0, 1, command, 0, 0, 0, 3, 0, 0, 0, hop_by_hop, 0, 0, 0, 7};
}

Bytes M3uaData(uint8_t routing_context, uint8_t data) {
  return {1, 0, 1, 1, 0, 0, 0, 24, 0, 6, 0, 8, 0, 0, 0, routing_context, 2, 0x10, 0, 8, 0, 0, 0, data};
}

bool Finishes(const Contract& contract, Protocol protocol, ByteView read, ByteView write, client::Association on = 1) {
  const std::string key = contract.TermsOfRead(protocol, /*link=*/1, read, /*serial=*/5).key;
  return !key.empty() && key == contract.KeyOfWrite(protocol, on, write);
}

TEST(ContractTest, OnlyTheAnswerOnItsOwnLinkFinishesADiameterRequest) {
  const Bytes request = DiameterHeader(kRequestFlags, 1);
  EXPECT_TRUE(Finishes({}, Protocol::kDiameter, request, DiameterHeader(kAnswerFlags, 1)));
  EXPECT_FALSE(Finishes({}, Protocol::kDiameter, request, DiameterHeader(kAnswerFlags, 1), /*on=*/2));
  EXPECT_FALSE(Finishes({}, Protocol::kDiameter, request, DiameterHeader(kAnswerFlags, 2)));
  EXPECT_FALSE(Finishes({}, Protocol::kDiameter, request, request));
}

TEST(ContractTest, AWatchdogIsNeverGivenAgain) {
  EXPECT_TRUE(Contract().TermsOfRead(Protocol::kDiameter, 1, DiameterHeader(kRequestFlags, 1), 5).may_repeat);
  const auto terms =
      Contract{By::kAnswer}.TermsOfRead(Protocol::kDiameter, 1, DiameterHeader(kRequestFlags, 1, kWatchdog), 5);
  EXPECT_FALSE(terms.may_repeat);
  EXPECT_EQ(terms.at_rest, AtRest::kFinished);
}

TEST(ContractTest, M3uasDataIsFinishedWhenItIsPassedOnByAnyLink) {
  EXPECT_TRUE(Finishes({}, Protocol::kM3ua, M3uaData(1, 9), M3uaData(2, 9), /*on=*/2));
  EXPECT_FALSE(Finishes({}, Protocol::kM3ua, M3uaData(1, 9), M3uaData(1, 8)));
  EXPECT_EQ(Contract().TermsOfRead(Protocol::kM3ua, 1, M3uaData(1, 9), 5).at_rest, AtRest::kInDoubt);
}

TEST(ContractTest, OnlyAFinalResponseFinishesASipRequest) {
  const ByteView invite = AsBytes("INVITE sip:a@b SIP/2.0\r\ni: 7@b\r\nCSeq: 1  INVITE\r\n\r\nCSeq: 2 BYE\r\n");
  const auto finishes = [&](std::string_view response) {
    return Finishes({}, Protocol::kNone, invite, AsBytes(response));
  };
  EXPECT_TRUE(finishes("SIP/2.0 486 Busy\r\ncall-id : 7@b\r\nCSeq: 1 INVITE\r\n\r\n"));
  EXPECT_FALSE(finishes("SIP/2.0 180 Ringing\r\nCall-ID: 7@b\r\nCSeq: 1 INVITE\r\n\r\n"));
  EXPECT_FALSE(finishes("SIP/2.0 200 OK\r\nCall-ID: 7@b\r\nCSeq: 1 CANCEL\r\n\r\n"));
  EXPECT_FALSE(finishes("SIP/2.0 200 OK\r\nCall-ID: 8@b\r\nCSeq: 1 INVITE\r\n\r\n"));
  EXPECT_FALSE(Contract().TermsOfRead(Protocol::kNone, 1, invite, 5).may_repeat);
  EXPECT_TRUE(Contract{By::kAnswer}.TermsOfRead(Protocol::kNone, 1, invite, 5).may_repeat);
}

TEST(ContractTest, ASipResponseFinishesOnlyTheForkWithItsTopBranch) {
  const ByteView fork = AsBytes(
      "INVITE sip:a@b SIP/2.0\r\nv: SIP/2.0/SCTP s\r\n ;Branch = z9.1, SIP/2.0/UDP u;branch=z9\r\n"
      "i: 7@b\r\nCSeq: 1 INVITE\r\n\r\n");
  const auto finishes = [&](const std::string& via) {
    const std::string rest = "\r\nVia: SIP/2.0/UDP u;branch=z9\r\ni: 7@b\r\nCSeq: 1 INVITE\r\n\r\n";
    return Finishes({}, Protocol::kNone, fork, AsBytes("SIP/2.0 486 Busy\r\nVia: " + via + rest));
  };
  EXPECT_TRUE(finishes("SIP/2.0/SCTP s;received=192.0.2.1;branch=z9.1;rport=5060"));
  EXPECT_FALSE(finishes("SIP/2.0/SCTP s;branch=z9.2"));
}

TEST(ContractTest, ASipAckAwaitsNoAnswer) {
  const ByteView ack = AsBytes("ACK sip:a@b SIP/2.0\r\nCall-ID: 7@b\r\nCSeq: 1 ACK\r\n\r\n");
  const Contract::Terms terms = Contract{By::kAnswer}.TermsOfRead(Protocol::kNone, 1, ack, 5);
  EXPECT_EQ(terms.at_rest, AtRest::kInDoubt);
  EXPECT_FALSE(terms.may_repeat);
}

TEST(ContractTest, AnAnswerKeyComparesThoseBytesOnOneAssociation) {
  const Contract contract{By::kAnswer, Contract::Range{1, 2}};
  EXPECT_TRUE(Finishes(contract, Protocol::kNone, AsBytes("q12 asks"), AsBytes("a12")));
  EXPECT_FALSE(Finishes(contract, Protocol::kNone, AsBytes("q12"), AsBytes("a12"), /*on=*/2));
  EXPECT_FALSE(Finishes(contract, Protocol::kNone, AsBytes("q12"), AsBytes("a1")));
  EXPECT_FALSE(Finishes(contract, Protocol::kNone, AsBytes("q"), AsBytes("a")));
}

TEST(ContractTest, NoAnswerIsAReceiptUnderAnotherContract) {
  for (const By by : {By::kRest, By::kCall}) {
    const Bytes request = DiameterHeader(kRequestFlags, 1);
    EXPECT_FALSE(Finishes({by}, Protocol::kDiameter, request, DiameterHeader(kAnswerFlags, 1)));
    const Contract::Terms terms = Contract{by}.TermsOfRead(Protocol::kDiameter, 1, request, 5);
    EXPECT_EQ(terms.at_rest, by == By::kRest ? AtRest::kFinished : AtRest::kStaysOpen);
    EXPECT_FALSE(terms.may_repeat);
  }
}

}  // namespace
}  // namespace hitless::exec
