#include "host/daemon/maintenance.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "scratch_folder.h"

namespace hitless::host {
namespace {

TEST(Maintenance, ThatRootHasWrittenBelongsToTheGatewaysUser) {
  constexpr uid_t kGatewaysUser = 54321;
  const ScratchFolder state;
  if (chown(state.path().c_str(), kGatewaysUser, kGatewaysUser) != 0) GTEST_SKIP() << "needs root";
  ASSERT_EQ(WriteMaintenance(state.path(), "a fan"), absl::OkStatus());
  struct stat file {};
  ASSERT_EQ(stat((state.path() / "maintenance").c_str(), &file), 0);
  EXPECT_EQ(file.st_uid, kGatewaysUser);
}

TEST(Maintenance, IsNotWrittenThroughALink) {
  const ScratchFolder state;
  const std::filesystem::path other = state.Write("other", "untouched");
  std::filesystem::create_symlink(other, state.path() / "maintenance.new");
  ASSERT_EQ(WriteMaintenance(state.path(), "a fan"), absl::OkStatus());
  EXPECT_EQ(std::filesystem::file_size(other), 9);
}

TEST(Maintenance, HoldsIfItsFileCannotBeRead) {
  const ScratchFolder state;
  EXPECT_EQ(ReadMaintenance(state.path()), std::nullopt);
  std::filesystem::create_symlink("maintenance", state.path() / "maintenance");
  EXPECT_NE(ReadMaintenance(state.path()), std::nullopt);
}

TEST(Maintenance, BackupYieldsToTheOperator) {
  const ScratchFolder state;
  EXPECT_FALSE(KnowsOfMaintenance(state.path()));
  ASSERT_EQ(WriteMaintenance(state.path(), std::nullopt), absl::OkStatus());
  ASSERT_EQ(RestoreMaintenance(state.path(), "a fan"), absl::OkStatus());
  EXPECT_EQ(ReadMaintenance(state.path()), std::nullopt);
}

}  // namespace
}  // namespace hitless::host
