#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "../host/scratch_folder.h"
#include "aside/lines.h"
#include "cli/command.h"
#include "cli/spool_export.h"
#include "mailbox/retained_block.h"

namespace hitless::cli {
namespace {

TEST(SpoolExport, OfRetainedReadsIsImportedOnlyIfItIsWhole) {
  const host::ScratchFolder folder;
  const std::filesystem::path path = folder.path() / "export";
  Bytes block;
  for (const uint64_t tsn : {1, 2}) mailbox::AddToBlock(block, 0, {.tsn = tsn, .payload = AsBytes("read")});
  FILE* const file = std::fopen(path.c_str(), "w");
  const auto exporter = ExportAsJsonLines(file);
  exporter->Begin({.label = {.application = "app/retained/aside"}}, {});
  exporter->Add({}, sctp::Send{.message = {Payload(block)}});
  exporter->End();
  std::fclose(file);

  std::ifstream whole(path);
  std::string first_line;
  std::getline(whole, first_line);
  std::istringstream cut_off(first_line);
  EXPECT_FALSE(aside::Import(cut_off).ok());
  EXPECT_EQ(aside::Import(whole.seekg(0)).value().size(), 2);
}

TEST(SpoolExport, HasRetainedReadsInTheOrderInWhichThePairGotThem) {
  const host::ScratchFolder folder;
  const std::filesystem::path path = folder.path() / "export";
  FILE* const file = std::fopen(path.c_str(), "w");
  const auto exporter = ExportAsJsonLines(file);
  exporter->Begin({.label = {.application = "app/retained/aside"}}, {});
  for (const uint8_t number : {2, 1}) {
    Bytes block;
    mailbox::AddToBlock(block, 0, {.tsn = number, .payload = {&number, 1}});
    exporter->Add({}, sctp::Send{.context = number, .message = {Payload(block)}});
  }
  exporter->End();
  std::fclose(file);
  std::ifstream lines(path);
  EXPECT_EQ(aside::Import(lines).value().front().payload, Bytes{1});
}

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
