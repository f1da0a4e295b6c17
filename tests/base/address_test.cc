#include "base/address.h"

#include <gtest/gtest.h>

namespace hitless {
namespace {

TEST(IpNetwork, ContainsOnlyItsOwnFamilyAndPrefix) {
  const IpNetwork network = IpNetwork::Parse("192.0.2.128/25").value();
  EXPECT_TRUE(network.Contains(*IpAddress::Parse("192.0.2.255")));
  EXPECT_FALSE(network.Contains(*IpAddress::Parse("192.0.2.127")));
  EXPECT_FALSE(IpNetwork::Parse("::/0")->Contains(*IpAddress::Parse("192.0.2.1")));
  EXPECT_FALSE(IpNetwork::Parse("192.0.2.0/33"));
}

}  // namespace
}  // namespace hitless
