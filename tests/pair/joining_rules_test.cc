#include "pair/joining_rules.h"

#include <gtest/gtest.h>

namespace hitless::pair {
namespace {

TEST(HadNoSuccessor, IsShownOnlyByTheStoreUnderWhichTheCopyWasWritten) {
  const Lineage ended{.cluster_id = 7, .first_epoch = {2}};
  Record record;
  record.arbiter = 100;
  record.former = {ended};
  record.lineage = {.cluster_id = 7, .first_epoch = {4}};
  Remains remains{.lineage = ended, .epoch = {3}, .sound = true, .home = record.home()};
  EXPECT_TRUE(HadNoSuccessor(remains, record));
  ++remains.home;
  EXPECT_FALSE(HadNoSuccessor(remains, record));
}

}  // namespace
}  // namespace hitless::pair
