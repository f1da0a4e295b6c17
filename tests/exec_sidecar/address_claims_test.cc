#include "sidecar/address_claims.h"

#include <gtest/gtest.h>

namespace hitless::exec {
namespace {

// Two peers list one address, which neither has proven. The parameter is whether the earlier has ended.
class ListedByTwo : public testing::TestWithParam<bool> {
 protected:
  AssociationRef PeerAt(client::Association id, std::string_view address) const {
    AssociationRef peer = std::make_shared<Association>();
    peer->up = {.association = id, .peer_port = 5000};
    peer->peers = {IpAddress::Parse(address).value(), shared_};
    return peer;
  }

  const IpAddress shared_ = IpAddress::Parse("10.0.0.9").value();
};

INSTANTIATE_TEST_SUITE_P(, ListedByTwo, testing::Bool());

TEST_P(ListedByTwo, MeansTheNewcomerOnlyIfTheEarlierHasEnded) {
  const AssociationRef earlier = PeerAt(1, "10.0.0.1");
  const AssociationRef newcomer = PeerAt(2, "10.0.0.2");
  AddressClaims claims;
  claims.Add(earlier, [](Association&) {});
  earlier->down = GetParam();
  claims.Add(newcomer, [](Association&) {});
  EXPECT_EQ(newcomer->IsMeantBy(shared_), GetParam());
  EXPECT_FALSE(earlier->IsMeantBy(shared_));
}

}  // namespace
}  // namespace hitless::exec
