#include <gtest/gtest.h>

#include <fstream>

#include "../host/scratch_folder.h"
#include "aside/lines.h"
#include "cli/command.h"
#include "cli/pair.h"
#include "cli/spool_filter.h"
#include "host/daemon/ownership.h"
#include "host/spool/disk_folder.h"
#include "spool/file.h"

namespace hitless::cli {
namespace {

class SeveralSpools : public testing::Test {
 protected:
  // Each has a lower id than the one before.
  void Add(Epoch first_epoch, const spool::Head& head, std::string_view text) {
    const spool::Label label{
        .id = {--last_id_}, .application = "echo", .lineage = {1, first_epoch}, .epoch = first_epoch, .blocks = 1};
    Bytes file = spool::FramesOf(label, head).front();
    spool::AppendFrame(file, label, {.number = 1, .sends = {{.message = {Payload(AsBytes(text))}}}});
    ASSERT_FALSE(host::DiskFolder(host::SpoolPath(folder_.path())).Append(spool::FileName(label.id), 0, file));
  }

  void AddFragment(Epoch epoch, uint64_t tsn, const sctp::HeldChunk& chunk) {
    const spool::Label label{
        .id = {--last_id_}, .application = "echo", .lineage = {1, {1}}, .epoch = epoch, .blocks = 1};
    Bytes file = spool::FramesOf(label, {.is_partial = true}).front();
    spool::AppendFrame(file, label, {.number = 1, .fragments = {{{tsn}, chunk}}});
    ASSERT_FALSE(host::DiskFolder(host::SpoolPath(folder_.path())).Append(spool::FileName(label.id), 0, file));
  }

  absl::Status Export() {
    return SpoolExport({.state_dir = folder_.path(), .run_dir = folder_.path()}, {.file = file_}).status();
  }

  std::string Exported() const {
    std::ifstream lines(file_);
    const std::vector<aside::Item> items = aside::Import(lines).value();
    std::string text;
    for (const aside::Item& item : items) text.append(item.payload.begin(), item.payload.end());
    return text;
  }

  const host::ScratchFolder folder_;

 private:
  const std::filesystem::path file_ = folder_.path() / "export";
  uint64_t last_id_ = 100;
};

TEST_F(SeveralSpools, AreExportedOldestFirst) {
  Add({1}, {.index = 7}, "a");
  Add({1}, {.branch = 1, .index = 9}, "b");
  Add({5}, {.index = 2}, "c");
  EXPECT_EQ(Export(), absl::OkStatus());
  EXPECT_EQ(Exported(), "abc");
}

TEST_F(SeveralSpools, AreListedWithTheirTables) {
  const spool::Label label{.id = {1}, .application = "pool", .lineage = {1, {1}}, .epoch = {1}, .blocks = 1};
  Bytes file = spool::FramesOf(label, {}).front();
  spool::AppendFrame(file, label, {.number = 1, .checkpoint = Bytes(20)});
  ASSERT_FALSE(host::DiskFolder(host::SpoolPath(folder_.path())).Append(spool::FileName(label.id), 0, file));
  Add({2}, {}, "a");
  testing::internal::CaptureStdout();
  ASSERT_TRUE(SpoolList({.state_dir = folder_.path(), .run_dir = folder_.path()}, Format::kJson).ok());
  const Json listed = Json::parse(testing::internal::GetCapturedStdout());
  ASSERT_EQ(listed.size(), 2);
  for (const Json& each : listed) EXPECT_EQ(each.value("table", false), each.at("application") == "pool");
}

TEST_F(SeveralSpools, OfAnotherPairAreNotExported) {
  Add({1}, {.index = 7}, "a");
  ASSERT_TRUE(host::NoteOwnership(folder_.path(), "another", /*has_heard_mate=*/true).ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(Export()));
}

TEST_F(SeveralSpools, OfTheMachinesOwnPairAreNotTakenForThoseOfAPairThatItNeverServed) {
  ASSERT_TRUE(host::NoteOwnership(folder_.path(), "own", /*has_heard_mate=*/true).ok());
  const auto folder_for = [&](const std::string& pair) {
    host::Config config{.state_dir = folder_.path(), .run_dir = folder_.path()};
    config.pair = pair;
    config.machines.resize(2);
    config.spares.emplace();
    return AsHeldNow(config).state_dir;
  };
  EXPECT_EQ(folder_for("own"), folder_.path());
  EXPECT_EQ(folder_for("other"), host::SpareFolder(folder_.path()) / "other");
}

// The first is all that is left of the sealed spool, and the second has come late.
TEST_F(SeveralSpools, HaveTheirFragmentsJoined) {
  AddFragment({}, 7, {.payload = Payload(AsBytes("both ")), .beginning = true});
  AddFragment({2}, 8, {.payload = Payload(AsBytes("halves")), .ending = true});
  EXPECT_EQ(Export(), absl::OkStatus());
  EXPECT_EQ(Exported(), "both halves");
}

TEST_F(SeveralSpools, OfOneHistoryGiveOnlyWhatTheLatestHas) {
  Add({1}, {.index = 7}, "consumed");
  Add({1}, {.index = 9}, "unread");
  EXPECT_EQ(Export(), absl::OkStatus());
  EXPECT_EQ(Exported(), "unread");
}

TEST_F(SeveralSpools, OfADamagedWalAreExportedInOrderAndTheLossIsTold) {
  Add({1}, {}, "before ");
  Add({1}, {.is_salvaged = true}, "after");
  EXPECT_TRUE(absl::IsDataLoss(Export()));
  EXPECT_EQ(Exported(), "before after");
}

TEST(OlderSpoolOfSetAsideMessages, IsSupersededOnlyByAWholeCopy) {
  const host::ScratchFolder scratch;
  host::DiskFolder folder(host::SpoolPath(scratch.path()));
  const auto is_superseded_by = [&](const spool::Head& head) {
    const spool::Index older{.label = {.id = {1}, .application = "echo/aside", .epoch = {1}}, .head = spool::Head{}};
    const spool::Index later{.label = {.id = {2}, .application = "echo/aside", .epoch = {2}}, .head = head};
    const SpoolFilters filters({.run_dir = scratch.path()}, folder, {older, later});
    return filters.For(older).LeavesOut({.number = 1, .sends = {{.message = {Payload(AsBytes("one"))}}}}, 0);
  };
  EXPECT_TRUE(is_superseded_by({}));
  EXPECT_FALSE(is_superseded_by({.is_partial = true}));
  EXPECT_FALSE(is_superseded_by({.is_salvaged = true}));
  EXPECT_FALSE(is_superseded_by({.branch = 7}));
}

}  // namespace
}  // namespace hitless::cli
