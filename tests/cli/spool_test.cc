#include <gtest/gtest.h>

#include "../host/scratch_folder.h"
#include "cli/command.h"

namespace hitless::cli {
namespace {

TEST(SpoolExport, DoesNotOverwriteAnEarlierExport) {
  const host::ScratchFolder folder;
  const auto export_to = [&](const std::filesystem::path& file) {
    return SpoolExport({.state_dir = folder.path()}, {.file = file}).status();
  };
  const std::filesystem::path earlier = folder.Write("spool.jsonl", "{}\n");
  EXPECT_TRUE(absl::IsFailedPrecondition(export_to(earlier)));
  EXPECT_EQ(std::filesystem::file_size(earlier), 3);
  EXPECT_EQ(export_to(folder.path() / "new"), absl::OkStatus());
  EXPECT_EQ(export_to(folder.Write("empty", "")), absl::OkStatus());
  EXPECT_EQ(export_to("/dev/null"), absl::OkStatus());
}

}  // namespace
}  // namespace hitless::cli
