#include "pair_fixture.h"

namespace hitless::pair {
namespace {

TEST_F(Pair, StandbyWhoseLeasesAreNeverOfUseIsDropped) {
  a_->config.max_timeout = b_->config.max_timeout = 0s;  // So no lease grows with the distance.
  // Whole heartbeats still come often enough, but each echoes one that is as old as a lease is long.
  a_->held_up = b_->held_up = true;
  for (int turn = 0; turn < 1000; ++turn) {
    Run(1ms);
    for (const auto& [from, to] : {std::pair(a_.get(), b_.get()), std::pair(b_.get(), a_.get())}) {
      if (from->on_their_way.size() < 3) continue;
      for (const Network network : kNetworks) to->mate.OnHeartbeat(network, from->on_their_way.front());
      from->on_their_way.pop_front();
    }
  }
  const Membership& primary = RoleOf(a_) == Role::kPrimary ? a_->membership : b_->membership;
  EXPECT_GE(primary.fence(), world_.now + a_->config.lease_reserve());
}

}  // namespace
}  // namespace hitless::pair
