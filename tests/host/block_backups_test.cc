#include <gtest/gtest.h>

#include "host/daemon/backups.h"

namespace hitless::host {
namespace {

TEST(BackupOfBlocks, OutlastsSuccessorsThatHaveWrittenNoneUnlessOneMayBeOfVersionOne) {
  pair::Record record{.epoch = {7}, .reason = pair::Reason::kResumed};
  EXPECT_EQ(EpochsWhoseBlocksCount(record), (std::vector<Epoch>{{7}}));
  record.epoch_ends.stamps = {{{3}, 10}, {{5}, 20}, {{6}, 30}};
  EXPECT_EQ(EpochsWhoseBlocksCount(record), (std::vector<Epoch>{{7}, {6}, {5}}));
}

}  // namespace
}  // namespace hitless::host
