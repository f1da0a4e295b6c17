#include "wire/ip.h"

#include <gtest/gtest.h>

namespace hitless::wire {
namespace {

TEST(IpHeaders, TakeInOptionsAndUdp) {
  Bytes packet = {0x46, 0, 0, 32, 0, 0, 0, 0, 64, 17, 0, 0, 192, 0, 2, 1, 192, 0, 2, 2};
  packet.resize(24 + kUdpHeaderSize);
  const auto headers = IpHeaders::Parse(packet);
  ASSERT_TRUE(headers);
  EXPECT_EQ(headers->source.ToString(), "192.0.2.1");
  EXPECT_EQ(headers->destination.ToString(), "192.0.2.2");
  EXPECT_EQ(headers->size(), packet.size());
}

TEST(IpHeaders, AreRefusedWhenCutShortOrOfAnotherVersion) {
  Bytes packet(kIpv6HeaderSize + kUdpHeaderSize);
  EXPECT_FALSE(IpHeaders::Parse(packet));
  packet[0] = 0x60;
  packet[6] = 17;
  EXPECT_TRUE(IpHeaders::Parse(packet));
  for (size_t size = 0; size < packet.size(); ++size) EXPECT_FALSE(IpHeaders::Parse(ByteView(packet).first(size)));
}

}  // namespace
}  // namespace hitless::wire
