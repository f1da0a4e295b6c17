#include "world/arbiter.h"

#include <gtest/gtest.h>

namespace hitless::sim {
namespace {

// Whether a primary is alone decides if it may remove its WAL, so the checker must not be misled as the nodes are.
class SimulatedArbiter : public testing::Test {
 protected:
  void Write(std::optional<pair::Member> standby) {
    const pair::Record record{.arbiter = arbiter_.reading().arbiter, .primary = {Side::kA}, .standby = standby};
    arbiter_.Ask(Place::kMachineA, {.expected = arbiter_.reading(), .replacement = record}, [](const auto&) {});
    run_.Until(run_.now() + 1s);
    ASSERT_EQ(arbiter_.reading().record, record);
  }
  void RestoreOneWith(std::optional<pair::Member> standby) {
    while (!arbiter_.reading().record || arbiter_.reading().record->standby != standby) arbiter_.RestoreBackup();
  }

  const pair::Member b_{Side::kB};
  sim::Run run_{1, /*tracing=*/false};
  Fabric fabric_{run_};
  Arbiter arbiter_{run_, fabric_, [] {}};
};

TEST_F(SimulatedArbiter, BackupDoesNotTakeAPrimarysStandbyAway) {
  Write(std::nullopt);
  Write(b_);
  RestoreOneWith(std::nullopt);
  EXPECT_FALSE(arbiter_.IsAlone(Side::kA));
}

TEST_F(SimulatedArbiter, LonePrimaryStaysAloneThroughABackupAndAWipe) {
  Write(b_);
  Write(std::nullopt);
  RestoreOneWith(b_);
  EXPECT_TRUE(arbiter_.IsAlone(Side::kA));
  arbiter_.Wipe();
  EXPECT_TRUE(arbiter_.IsAlone(Side::kA));
  EXPECT_FALSE(arbiter_.IsAlone(Side::kB));
}

}  // namespace
}  // namespace hitless::sim
