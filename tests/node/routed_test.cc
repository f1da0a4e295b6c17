// A pair on a routed site, where a router may send the packets for one machine to the other.

#include <gtest/gtest.h>

#include "probed_pair.h"

namespace hitless::node {
namespace {

class RoutedPair : public testing::Test {
 protected:
  RoutedPair() {
    site_.on_tick = [this] {
      for (const Side side : kSides) {
        health::HostFaults faults = faults_[Index(side)];
        faults.route_proven_at = Instant{} + 1s + site_.now;
        faults.between_route_trials = 1min;
        site_.pair.OnHostFaults(side, faults);
      }
    };
    site_.Run(1s);
  }

  // The standby's own pings find the trial over after `told_for`, though the router still prefers its route.
  void TryRoute(Duration told_for) {
    faults_[Index(Side::kB)].diverts = true;
    site_.all_routes_lead_to = Side::kB;
    site_.Run(told_for);
    faults_[Index(Side::kB)].diverts = false;
  }
  bool DoesRoleMoveWithin(Duration limit) {
    return site_.Ever([&] { return site_.primary() == Side::kB; }, limit);
  }

  ProbedPair site_{1, /*adoption=*/true};
  std::array<health::HostFaults, 2> faults_;
};

TEST_F(RoutedPair, TrialMovesNoRoleHoweverLongTheRouterKeepsTheAddress) {
  for (const Duration told_for : {0ms, 100ms, 1800ms, 3000ms}) {
    ASSERT_TRUE(site_.verdict().is_redundant()) << site_.verdict().WhyUnprotected();
    TryRoute(told_for);
    ASSERT_FALSE(DoesRoleMoveWithin(7s));
    site_.all_routes_lead_to.reset();
    ASSERT_FALSE(DoesRoleMoveWithin(1100ms));
  }
}

TEST_F(RoutedPair, IsNotProtectedWhileTheRouterKeepsThePrimarysAddressWithTheStandby) {
  TryRoute(100ms);
  site_.Run(site_.verdict().of(Side::kA)[pair::Check::kOwnRoute].lasts());
  EXPECT_EQ(site_.verdict().FlawNames(), std::vector<std::string>{"primary-own-route"});
  EXPECT_FALSE(site_.Ever([&] { return site_.verdict().AllowsStopping(Side::kB); }, 10s));
}

TEST_F(RoutedPair, PrimaryThatCannotSendGivesWayThoughTheRouterKeepsItsAddress) {
  TryRoute(100ms);
  ASSERT_FALSE(DoesRoleMoveWithin(5s));
  site_.is_answered = [](const ProbedPair::Probe& probe) { return probe.from == Side::kB; };
  EXPECT_TRUE(DoesRoleMoveWithin(1400ms));
}

TEST_F(RoutedPair, PrimaryWhoseBfdIsDownGivesWayThoughItCanSend) {
  faults_[Index(Side::kA)].bfd = true;
  site_.all_routes_lead_to = Side::kB;
  EXPECT_TRUE(DoesRoleMoveWithin(1400ms));
}

}  // namespace
}  // namespace hitless::node
