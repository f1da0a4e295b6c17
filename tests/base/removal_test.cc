#include "base/removal.h"

#include <gtest/gtest.h>

namespace hitless {
namespace {

static_assert(!std::is_default_constructible_v<Permit>);

TEST(Removal, NeedsAWalThatIsWholeAndReachesFarEnough) {
  EXPECT_FALSE(PermitRemoval(proof::WholeWal{.reaches = 0, .needed = 0}));
  EXPECT_FALSE(PermitRemoval(proof::WholeWal{.reaches = 4, .needed = 5}));
  EXPECT_TRUE(PermitRemoval(proof::WholeWal{.reaches = 5, .needed = 5}));
}

TEST(Removal, IsRefusedOnHalfAProof) {
  EXPECT_FALSE(PermitRemoval(proof::MemoryInstead{.is_disk_required = false}));
  EXPECT_FALSE(PermitRemoval(proof::MemoryInstead{.is_copy_whole = true}));
  EXPECT_FALSE(PermitRemoval(proof::LaterCopy{.is_provisional = true}));
  EXPECT_FALSE(PermitRemoval(proof::LaterCopy{.is_of_its_lineage = true}));
}

}  // namespace
}  // namespace hitless
