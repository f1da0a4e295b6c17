#include "sidecar/sip_links.h"

#include <gtest/gtest.h>

namespace hitless::exec {
namespace {

Bytes SipWith(std::string_view start, std::string_view vias) {
  const std::string text = std::string(start) + "\r\nCall-ID: 1\r\n" + std::string(vias) + "\r\n\r\nVia: a;i=9";
  return {text.begin(), text.end()};
}

Bytes ResponseWith(std::string_view vias) { return SipWith("SIP/2.0 200 OK", vias); }

Bytes Delivered(const SipLinks& links, Bytes message) {
  links.BeforeDelivery(message);
  return message;
}

TEST(SipLinksTest, AResponseKeepsOnlyANumberThatThisProgramHasWrittenForItsBranch) {
  SipLinks links;
  links.OnWritten(SipWith("INVITE sip:a SIP/2.0", "Via: SIP/2.0/SCTP p;branch=z1;i=2"));
  const Bytes own = ResponseWith("Via: SIP/2.0/SCTP p;received=q;branch=Z1;i=2");
  EXPECT_EQ(Delivered(links, own), own);
  EXPECT_EQ(Delivered(links, ResponseWith("Via: p;branch=z1;i=3")), ResponseWith("Via: p;branch=z1"));
  EXPECT_EQ(Delivered(links, ResponseWith("v : p\r\n ;i=2;branch=z2")), ResponseWith("v : p\r\n ;branch=z2"));
}

TEST(SipLinksTest, OnlyTheTopViaOfAResponseIsChanged) {
  for (const Bytes& message : {ResponseWith("Via: p;branch=z1, q;i=2"), ResponseWith("Via: p\r\nVia: q;i=2"),
                               ResponseWith("To: p"), SipWith("INVITE sip:a SIP/2.0", "Via: p;i=2"), Bytes{}}) {
    EXPECT_EQ(Delivered({}, message), message);
  }
}

}  // namespace
}  // namespace hitless::exec
