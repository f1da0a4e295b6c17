// When the log's format level rises, and whom that keeps out.
#include "wal_fixture.h"

namespace hitless::node {
namespace {

using enum FormatLevel;

class Upgrade : public WalOnDisk {
 protected:
  Upgrade() {
    pair.wal_always = true;
    pair.writes_spools = true;
    pair.formats = {k3_0, k3_0};
    pair.on_event = [this](std::string_view event) { refusals += event == "link_version" ? 1 : 0; };
  }

  void RestartWith(Side side, FormatLevel format) {
    pair.Kill(side);
    pair.RunFor(500ms);
    pair.formats[Index(side)] = format;
    pair.Start(side);
    pair.RunFor(3s);
  }
  void FormUpgraded() {
    pair.formats = {k3_1, k3_1};
    pair.Form();
    ASSERT_EQ(LevelOn(Side::kA), k3_1);
  }
  FormatLevel LevelOn(Side side) const { return pair.node(side).copies().back()->format; }
  Role RoleOf(Side side) const { return pair.node(side).role(); }

  int refusals = 0;
};

TEST_F(Upgrade, RaisesTheLevelOnceTheSecondMachineIsInSync) {
  pair.Form();
  RestartWith(Side::kB, k3_1);
  EXPECT_EQ(LevelOn(Side::kB), k3_0);
  RestartWith(Side::kA, k3_1);
  for (const Side side : kSides) EXPECT_EQ(LevelOn(side), k3_1);
  EXPECT_EQ(refusals, 0);
}

TEST_F(Upgrade, CanBeUndoneThoughTheNewVersionHasServedAlone) {
  pair.Form();
  RestartWith(Side::kB, k3_1);
  RestartWith(Side::kA, k3_0);
  ASSERT_EQ(RoleOf(Side::kB), Role::kPrimary);
  EXPECT_EQ(RoleOf(Side::kA), Role::kStandby);
  EXPECT_EQ(LevelOn(Side::kB), k3_0);
  RestartWith(Side::kB, k3_0);
  EXPECT_EQ(RoleOf(Side::kB), Role::kStandby);
}

TEST_F(Upgrade, IsNotCompleteWhileTheSecondMachineCannotCatchUp) {
  pair.Form();
  RestartWith(Side::kB, k3_1);
  pair.carries_log = [](pair::Network) { return false; };
  RestartWith(Side::kA, k3_1);
  EXPECT_EQ(LevelOn(Side::kB), k3_0);
}

TEST_F(Upgrade, IsNotCompleteWhileAMachineIsInMaintenance) {
  pair.formats = {k3_1, k3_0};
  pair.Form();
  pair.Kill(Side::kB);
  pair.formats[Index(Side::kB)] = k3_1;
  pair.Start(Side::kB);
  pair.SetMaintenance(Side::kB, true);
  pair.RunFor(3s);
  ASSERT_EQ(RoleOf(Side::kB), Role::kStandby);
  EXPECT_EQ(LevelOn(Side::kA), k3_0);
  pair.SetMaintenance(Side::kB, false);
  pair.RunFor(100ms);
  EXPECT_EQ(LevelOn(Side::kB), k3_1);
}

TEST_F(Upgrade, OfASingleGatewayIsCompleteAtOnce) {
  pair.configure = [](pair::Config& config) { config.single = true; };
  pair.formats = {k3_1, k3_1};
  pair.Start(Side::kA);
  pair.RunFor(1s);
  EXPECT_EQ(LevelOn(Side::kA), k3_1);
}

TEST_F(Upgrade, KeepsTheEarlierVersionOutOnceItIsComplete) {
  FormUpgraded();
  tag = pair.Open(Side::kA).value();
  RestartWith(Side::kB, k3_0);
  EXPECT_FALSE(pair.arbiter().record->standby);
  EXPECT_GT(refusals, 0);
  EXPECT_TRUE(IsSackedWithin(100ms));
  RestartWith(Side::kB, k3_1);
  EXPECT_EQ(RoleOf(Side::kB), Role::kStandby);
  EXPECT_EQ(LevelOn(Side::kB), k3_1);
}

TEST_F(Upgrade, OutlastsTheProcessOfALonePrimary) {
  FormUpgraded();
  tag = pair.Open(Side::kA).value();
  pair.Kill(Side::kB);
  ASSERT_TRUE(IsSackedWithin(500ms));
  pair.Kill(Side::kA);
  pair.Start(Side::kA);
  pair.RunFor(1s);
  ASSERT_EQ(pair.arbiter().record->reason, pair::Reason::kResumed);
  EXPECT_EQ(LevelOn(Side::kA), k3_1);
}

TEST_F(Upgrade, OutlastsTheLineageThoughOneMachineReturnsAlone) {
  FormUpgraded();
  for (const Side side : kSides) pair.PowerOff(side);
  pair.Start(Side::kA);
  pair.RunFor(30s);
  ASSERT_EQ(pair.arbiter().record->reason, pair::Reason::kColdStart);
  EXPECT_EQ(LevelOn(Side::kA), k3_1);
}

TEST_F(Upgrade, IsNotCompletedByAColdStart) {
  pair.formats = {k3_1, k3_0};
  pair.Form();
  for (const Side side : kSides) pair.PowerOff(side);
  pair.Start(Side::kA);
  pair.RunFor(30s);
  ASSERT_EQ(pair.arbiter().record->reason, pair::Reason::kColdStart);
  pair.Start(Side::kB);
  pair.RunFor(3s);
  EXPECT_EQ(RoleOf(Side::kB), Role::kStandby);
}

}  // namespace
}  // namespace hitless::node
