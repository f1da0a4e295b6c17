#include <gtest/gtest.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "../host/scratch_folder.h"
#include "aside/lines.h"
#include "aside/open_read.h"
#include "cli/command.h"
#include "cli/spool_decoder.h"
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

std::string ExportOf(const std::string& application, const std::function<void(SpoolExporter&)>& fill) {
  const host::ScratchFolder folder;
  FILE* const file = std::fopen((folder.path() / "export").c_str(), "w");
  const auto exporter = ExportAsJsonLines(file);
  exporter->Begin({.label = {.application = application}}, {});
  fill(*exporter);
  exporter->End();
  std::fclose(file);
  return (std::ostringstream() << std::ifstream(folder.path() / "export").rdbuf()).str();
}

std::vector<aside::Item> Imported(const std::string& text) {
  std::istringstream lines(text);
  return aside::Import(lines).value();
}

TEST(SpoolExport, HasAProxysCopiesInDoubtWithTheSparedFirst) {
  const std::vector<aside::Item> items = Imported(ExportOf("pool/retained/aside", [](SpoolExporter& exporter) {
    for (const uint8_t number : {2, 1}) {
      Bytes block;
      mailbox::AddToBlock(block, 0, {.lineage = 1, .tsn = number, .payload = {&number, 1}});
      mailbox::AddToBlock(block, 0, mailbox::BlockNotes{.readers = {7}, .is_spared = number == 1});
      exporter.Add({}, sctp::Send{.context = 3U - number, .message = {Payload(block)}});
    }
  }));
  ASSERT_EQ(items.size(), 2);
  EXPECT_EQ(items[0].payload, Bytes{1});
  for (const aside::Item& item : items) EXPECT_EQ(item.reason, aside::Item::Reason::kNoReceipt);
}

TEST(SpoolExport, FlagsWhatAnInstanceMayHaveHadInHand) {
  std::istringstream lines(ExportOf("app", [](SpoolExporter& exporter) {
    for (const bool offered : {true, false}) exporter.Add({}, mailbox::SpooledMessage{.offered = offered});
    exporter.Add({}, sctp::Send{});
  }));
  std::vector<bool> flags;
  for (std::string line; std::getline(lines, line);)
    flags.push_back(nlohmann::json::parse(line).contains("maybe_seen"));
  EXPECT_EQ(flags, (std::vector{false, true, false, true}));
}

TEST(SpoolExport, HasTheOpenReadsOfAProgram) {
  Bytes key, value, packed;
  Encoder{key}(aside::kOpenReadTag, uint64_t{1});
  Encoder{value}(uint64_t{1}, uint64_t{2}, uint64_t{3}, uint16_t{0}, uint32_t{0}, false, Bytes{'x'},
                 std::string("192.0.2.7"), uint32_t{0}, int64_t{time(nullptr)}, true, true, uint8_t{0}, uint64_t{0});
  mailbox::TableEntry{.key = key, .value = value}.AppendTo(packed);
  const std::vector<aside::Item> items =
      Imported(ExportOf("app", [&](SpoolExporter& exporter) { SpoolDecoder(exporter, {}).AddCheckpoint({}, packed); }));
  ASSERT_EQ(items.size(), 1);
  EXPECT_EQ(items[0].payload, Bytes{'x'});
  EXPECT_EQ(items[0].reason, aside::Item::Reason::kInDoubt);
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
