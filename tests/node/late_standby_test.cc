#include "two_disks_fixture.h"

namespace hitless::node {
namespace {

TEST_F(TwoDisks, ReturningStandbyThatIsLateWithTheLogPutsOffItsSnapshotButNotForLong) {
  pair.PowerOff(Side::kB);
  pair.RunFor(500ms);
  pair.Start(Side::kB);
  pair.OnHostLoad(Side::kB, {.link_wait = 5ms});
  pair.RunFor(1500ms);
  ASSERT_EQ(pair.node(Side::kB).role(), Role::kStandby);
  EXPECT_EQ(state(Side::kB), WalState::kFilling);
  pair.RunFor(1500ms);
  EXPECT_EQ(state(Side::kB), WalState::kComplete);
}

}  // namespace
}  // namespace hitless::node
