// A folder of spools has one owner, and a file that is being written never loses its beginning unnoticed.
#include "host/spare/spool_dispatch.h"

#include <gtest/gtest.h>

#include <thread>

#include "host/spool/disk_folder.h"
#include "loopback_pair.h"

namespace hitless::host {
namespace {

TEST(DiskFolder, DoesNotMakeAFileAnewThatItWasToAppendTo) {
  const ScratchFolder scratch;
  DiskFolder folder(scratch.path());
  ASSERT_FALSE(folder.Append("partial", 0, AsBytes("one")));
  EXPECT_TRUE(folder.Append("partial", 2, AsBytes("two")));
  ASSERT_FALSE(folder.Remove("partial"));
  EXPECT_TRUE(folder.Append("partial", 3, AsBytes("two")));
  EXPECT_EQ(folder.List(), std::vector<std::string>());
}

class SpareWithBothFiles : public testing::Test {
 protected:
  std::filesystem::path WriteFileOf(const char* node) const {
    return scratch_.Write(fmt::format("{}.toml", node), fmt::format(R"(
        pair = "site"
        node = "{}"
        key_file = "pair.key"
        state_dir = "state"
        run_dir = "run"
        nodes.a = {{ service = "192.0.2.1/24", interface = "lo", link = "127.1.0.1", management = "127.2.0.1" }}
        nodes.b = {{ service = "198.18.0.2/24", interface = "lo", link = "127.1.0.2", management = "127.2.0.2" }}
        arbiter.endpoints = ["127.3.0.1"]
        spares = {{ link_interface = "lo", management_interface = "lo" }})",
                                                                    node));
  }

  ScratchFolder scratch_;
  RecordingLog log_;
};

TEST_F(SpareWithBothFiles, ThatHasASideOfItsOwnPassesOverAFileThatCannotBeRead) {
  std::filesystem::permissions(scratch_.Write("pair.key", std::string(64, 'a')), std::filesystem::perms::owner_read);
  const std::filesystem::path broken = scratch_.Write("north.toml", "pair = ");
  const Repertoire repertoire = Repertoire::Load(LoadConfig(WriteFileOf("a")).value(), {broken}, "spare").value();
  EXPECT_EQ(repertoire.pairs().size(), 1U);
  EXPECT_EQ(repertoire.passed_over().size(), 1U);
  EXPECT_FALSE(Repertoire::Load(std::nullopt, {WriteFileOf("a"), broken}, "spare").ok());
}

TEST_F(SpareWithBothFiles, LeavesTheFolderOfItsGatewayAlone) {
  std::filesystem::permissions(scratch_.Write("pair.key", std::string(64, 'a')), std::filesystem::perms::owner_read);
  const Repertoire repertoire = Repertoire::Load(std::nullopt, {WriteFileOf("a"), WriteFileOf("b")}, "spare").value();
  ASSERT_EQ(repertoire.pairs().size(), 2U);
  std::filesystem::create_directories(repertoire.StateDirOf(0));
  DiskFolder folder(SpoolPath(repertoire.StateDirOf(0)));
  const std::string partial = spool::PartialName(spool::FileName({2}));
  ASSERT_FALSE(folder.Append(spool::FileName({1}), 0, {}) || folder.Append(partial, 0, AsBytes("begun")));
  {
    SpoolDispatch dispatch(repertoire, log_);
    dispatch.SetServed(0);
    std::this_thread::sleep_for(200ms);  // It looks at once.
  }
  EXPECT_FALSE(folder.Append(partial, 5, AsBytes("ended")));
}

}  // namespace
}  // namespace hitless::host
