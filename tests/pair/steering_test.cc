#include "pair/steering.h"

#include <gtest/gtest.h>

namespace hitless::pair {
namespace {

TEST(Adoption, PrimaryAnnouncesItsOwnAddressAgainWhenItsMateReturns) {
  Config config;
  config.adoption = true;
  const Watch watch(Instant{1h}, 4ms);
  const Mate mate(config, watch, /*process=*/1);
  Steering steering(config, watch, mate);
  steering.OnRoleChanged(Role::kPrimary, Reason::kTakeover, /*standby_reaches_peers=*/false);
  const auto announces = [&](bool linked) {
    steering.Step(linked, {});
    return steering.PollChanged(config.side);
  };
  EXPECT_TRUE(announces(false));
  EXPECT_FALSE(announces(false));
  EXPECT_TRUE(announces(true));
  EXPECT_FALSE(announces(true));
}

}  // namespace
}  // namespace hitless::pair
