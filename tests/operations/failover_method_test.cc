#include "host/daemon/failover_method.h"

#include <gmock/gmock.h>

namespace hitless::host {
namespace {

using sctp::AssociationStatus;
using testing::HasSubstr;

TEST(FailoverMethod, IsWhicheverMovesTheTrafficSoonest) {
  const AssociationStatus quick = {.offers_set_primary = true, .reached = {true, true}, .peer_failover = 400ms};
  EXPECT_EQ(OutlookOf(quick, {.adoption = true, .shadowing = true}).failover_method, FailoverMethod::kShadowing);
  EXPECT_EQ(OutlookOf(quick, {.adoption = true}).failover_method, FailoverMethod::kPeerTimers);
  const AssociationStatus slow = {.offers_set_primary = true, .reached = {true, true}, .peer_failover = 30s};
  EXPECT_EQ(OutlookOf(slow, {.adoption = true}).failover_method, FailoverMethod::kAdoption);
  EXPECT_EQ(OutlookOf(slow, {}).failover_method, FailoverMethod::kSetPrimary);
}

TEST(FailoverMethod, ByTheOtherAddressCountsOnlyOnceThePeerHasReachedIt) {
  const AssociationStatus fresh = {.offers_set_primary = true, .reached = {true, false}, .peer_failover = 400ms};
  EXPECT_TRUE(OutlookOf(fresh, {}).exposed());
  EXPECT_THAT(OutlookOf(fresh, {}).remedy, HasSubstr("both addresses"));
  EXPECT_FALSE(OutlookOf(fresh, {.adoption = true}).exposed());
}

TEST(FailoverMethod, PrivateAddressesThatThePeerMayNotUseExposeItToACrashButNotToAStop) {
  const AssociationStatus behind_nat = {.may_not_use_private_addresses = true};
  EXPECT_THAT(OutlookOf(behind_nat, {.adoption = true}).remedy, HasSubstr("`public`"));
  Census census;
  census.Add(behind_nat, {.adoption = true});
  EXPECT_EQ(census.exposed(), 1);
  EXPECT_EQ(census.exposed_to[Index(Side::kA)], 0);
}

TEST(FailoverMethod, NothingCoversAnAssociationWhosePathsAllRunThroughOneMachine) {
  const AssociationStatus lame = {.peer_primary = Side::kB, .reached = {true, true}, .reaches = {true, false}};
  EXPECT_THAT(OutlookOf(lame, {.adoption = true, .shadowing = true}).remedy, HasSubstr("no working path"));
  Census census;
  census.Add(lame, {.adoption = true, .shadowing = true});
  EXPECT_EQ(census.exposed_to[Index(Side::kA)], 1);
  EXPECT_EQ(census.exposed_to[Index(Side::kB)], 0) << "to stop the machine that has no path takes none away";
}

// journal/bug-drain-refuses-for-a-new-association.md
TEST(FailoverMethod, AdoptionCoversAnAssociationWhoseFirstHeartbeatIsUnderWay) {
  AssociationStatus fresh = {.paths = {{}, {.state = sctp::PathState::kUnconfirmed}}, .reaches = {true, false}};
  EXPECT_TRUE(OutlookOf(fresh, {.adoption = true}).exposed()) << "it has had time enough";
  const auto is_exposed_at_once = [&](const pair::Config& pair) {
    fresh.opened_at = std::chrono::system_clock::now().time_since_epoch();
    return OutlookOf(fresh, pair).exposed();
  };
  EXPECT_TRUE(is_exposed_at_once({}));
  EXPECT_FALSE(is_exposed_at_once({.adoption = true}) && is_exposed_at_once({.adoption = true}))
      << "twice, since the host may stand still";
  fresh.paths.back().state = sctp::PathState::kUnavailable;
  EXPECT_TRUE(is_exposed_at_once({.adoption = true}));
}

TEST(FailoverMethod, OnlyShadowingOrShortTimersCoverAPeerThatHasLostOneOfTwoNetworks) {
  AssociationStatus halved = {.offers_set_primary = true, .reached = {true, true}};
  for (const char* address : {"192.0.2.1", "192.0.2.2", "198.51.100.1", "198.51.100.2"})
    halved.paths.push_back({.local = *IpAddress::Parse(address), .side = kSides[halved.paths.size() % 2]});
  EXPECT_FALSE(OutlookOf(halved, {}).exposed());
  halved.paths[2].state = halved.paths[3].state = sctp::PathState::kPotentiallyFailed;
  EXPECT_THAT(OutlookOf(halved, {}).remedy, HasSubstr("mend its way to that network"));
  EXPECT_TRUE(OutlookOf(halved, {.adoption = true}).exposed());
  EXPECT_FALSE(OutlookOf(halved, {.adoption = true, .shadowing = true}).exposed());
  halved.peer_failover = 400ms;
  EXPECT_FALSE(OutlookOf(halved, {}).exposed());
}

TEST(FailoverMethod, CensusShowsAnAddressThatReachesNobody) {
  const IpAddress first = *IpAddress::Parse("192.0.2.1"), second = *IpAddress::Parse("198.51.100.1");
  using enum sctp::PathState;
  Census census;
  census.Add(
      {.paths = {{.local = first}, {.local = first, .state = kUnconfirmed}, {.local = second, .state = kInactive}}},
      {});
  EXPECT_EQ(census.reach[first].reached, 1);
  EXPECT_EQ(census.reach[second].reached, 0);
  EXPECT_EQ(census.reach[second].associations, 1);
}

TEST(FailoverMethod, TimersThatMissThePromiseAreNoFailoverMethod) {
  const Outlook outlook = OutlookOf({.reached = {true, true}, .peer_failover = 2990ms}, {});
  EXPECT_EQ(outlook.failover_method, FailoverMethod::kNone);
  EXPECT_THAT(outlook.remedy, HasSubstr("shorten its timers"));
}

TEST(FailoverMethod, CensusBlamesOnlyTheMachineThatThePeerSendsTo) {
  Census census;
  census.Add({.peer_primary = Side::kA}, {});
  census.Add({}, {});
  census.Add({.peer_primary = Side::kB, .reached = {true, true}, .peer_failover = 400ms}, {});
  EXPECT_EQ(census.exposed(), 2);
  EXPECT_EQ(census.unprobed, 2);
  EXPECT_THAT(census.exposed_to, testing::ElementsAre(2, 1));
}

}  // namespace
}  // namespace hitless::host
