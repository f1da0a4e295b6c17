// The arbiter comes back older, or damaged, under the same identity.
#include "two_disks_fixture.h"

namespace hitless::node {
namespace {

class ForgetfulArbiter : public TwoDisks {
 protected:
  Lineage ColdStartOf(Side side) {
    KillBoth();
    pair.Start(side);
    pair.RunFor(10s);
    EXPECT_EQ(pair.node(side).role(), Role::kPrimary);
    return pair.arbiter().record->lineage;
  }

  const pair::Reading earlier = pair.arbiter();
};

TEST_F(ForgetfulArbiter, MakesNoMachineFoundItsLineageAgain) {
  const Lineage forgotten = ColdStartOf(Side::kA);
  pair.arbiter() = earlier;
  EXPECT_GT(ColdStartOf(Side::kA).first_epoch, forgotten.first_epoch);
}

TEST_F(ForgetfulArbiter, MakesNoMachineFoundTheLineageOfItsAbsentMate) {
  pair.writes_spools = true;
  const Lineage forgotten = ColdStartOf(Side::kA);
  tag = pair.Open(Side::kA).value();
  tsn = 0;
  Receive(7);
  pair.RunFor(1s);
  pair.arbiter() = earlier;
  EXPECT_NE(ColdStartOf(Side::kB), forgotten);
  pair.spooled_messages = 0;
  pair.Start(Side::kA);
  pair.RunFor(3s);
  EXPECT_EQ(pair.spooled_messages, 7U);
}

TEST_F(ForgetfulArbiter, RenamesNoLivingLineageByAFlippedBit) {
  pair.arbiter().record->lineage.cluster_id ^= 1;
  pair.RunFor(5s);
  EXPECT_EQ(pair.arbiter().record->lineage, earlier.record->lineage);
  ASSERT_EQ(pair.Switchover(Side::kA), std::nullopt);
  pair.RunFor(1s);
  EXPECT_EQ(pair.node(Side::kB).role(), Role::kPrimary);
  EXPECT_EQ(pair.node(Side::kB).copies().front()->lineage, earlier.record->lineage);
}

}  // namespace
}  // namespace hitless::node
