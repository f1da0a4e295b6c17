#include "host/spool/timed_folder.h"

#include <gtest/gtest.h>

#include <semaphore>

#include "host/spool/disk_folder.h"
#include "scratch_folder.h"

namespace hitless::host {
namespace {

// Each append waits for a permit.
class StuckFolder final : public spool::Folder {
 public:
  explicit StuckFolder(std::filesystem::path path) : disk_(std::move(path)) {}

  std::optional<std::vector<std::string>> List() override { return disk_.List(); }
  std::optional<Bytes> Read(const std::string& name, uint64_t offset, size_t size) override {
    return disk_.Read(name, offset, size);
  }
  Error Append(const std::string& name, uint64_t offset, ByteView bytes) override {
    permits.acquire();
    return disk_.Append(name, offset, bytes);
  }
  Error Rename(const std::string& from, const std::string& to) override { return disk_.Rename(from, to); }
  Error Remove(const std::string& name) override { return disk_.Remove(name); }
  std::optional<uint64_t> Room() override { return disk_.Room(); }

  std::counting_semaphore<> permits{0};

 private:
  DiskFolder disk_;
};

TEST(TimedFolder, FailsEveryCallWhileOneHangsAndWorksAgainOnceThatReturns) {
  const ScratchFolder scratch;
  const auto stuck = std::make_shared<StuckFolder>(scratch.path() / "spool");
  TimedFolder folder(stuck, 50ms);
  EXPECT_EQ(folder.Append("one", 0, AsBytes(std::string("late"))), "the disk does not answer");
  EXPECT_EQ(folder.List(), std::nullopt);
  EXPECT_EQ(folder.Remove("one"), "the disk does not answer");

  stuck->permits.release();
  std::optional<Bytes> read;
  for (int tries = 0; tries < 6000 && !read; ++tries, std::this_thread::sleep_for(10ms))
    read = folder.Read("one", 0, 9);
  EXPECT_EQ(read, (Bytes{'l', 'a', 't', 'e'}));
}

}  // namespace
}  // namespace hitless::host
