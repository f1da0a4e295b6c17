#include "host/wal/revealed_note.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <atomic>

#include "base/codec.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

// All zeros in a new file. The process may die between any two stores, so it writes the slot that is not current.
struct RevealedNote::Page {
  static constexpr uint64_t kLayout = 2;

  uint64_t layout;
  std::atomic<uint64_t> writes;
  std::array<std::array<uint8_t, 64>, 2> slots;
};

namespace {

// A process of the version before or after this one reads the same slots, so their layout is fixed.
void VisitSlot(auto& note, auto&& visit) {
  uint32_t padding = 0;
  visit(note.lineage, note.epoch, padding, note.home, note.self, note.mate, note.stamp.epoch, padding, note.stamp.index,
        note.last_turn);
}

bool IsInMemory(const std::filesystem::path& path) {
  struct statfs system {};
  return statfs(path.c_str(), &system) == 0 && system.f_type == TMPFS_MAGIC;
}

// The page is named after the folder's inode, so that a copy of the folder does not share it.
std::string LinkedPage(const std::filesystem::path& link) {
  struct stat folder {};
  stat(link.parent_path().c_str(), &folder);
  const std::string prefix = fmt::format("/dev/shm/hitless-{:x}-{:x}-", folder.st_dev, folder.st_ino);
  std::error_code ignored;
  std::string page = std::filesystem::read_symlink(link, ignored);
  if (page.starts_with(prefix) && IsInMemory(page)) return page;
  page = prefix + "XXXXXX";
  unlink(link.c_str());
  const bool is_made = IsInMemory("/dev/shm") && FileDescriptor(mkostemp(page.data(), O_CLOEXEC)).valid();
  return is_made && symlink(page.c_str(), link.c_str()) == 0 ? page : "";
}

bool IsOurs(const FileDescriptor& file) {
  struct stat status {};
  return file.valid() && fstat(file.get(), &status) == 0 && status.st_uid == geteuid();
}

}  // namespace

RevealedNote::~RevealedNote() {
  if (page_) munmap(page_, sizeof *page_);
}

absl::StatusOr<pair::Revealed> RevealedNote::Open(const std::filesystem::path& run_dir) {
  const std::filesystem::path name = run_dir / "revealed";
  const std::string path = IsInMemory(run_dir) ? name.string() : LinkedPage(name);
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  const bool has_room = IsOurs(file) && posix_fallocate(file.get(), 0, sizeof(Page)) == 0;
  void* const mapped =
      has_room ? mmap(nullptr, sizeof(Page), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0) : MAP_FAILED;
  if (mapped == MAP_FAILED) {
    unlink(name.c_str());  // It would lack what this process reveals.
    return absl::UnavailableError(fmt::format("cannot keep {} in memory", name.string()));
  }
  page_ = static_cast<Page*>(mapped);
  if (page_->layout != Page::kLayout) Write({});
  page_->layout = Page::kLayout;
  pair::Revealed revealed;
  VisitSlot(revealed, Decoder(page_->slots[page_->writes % 2]));
  return revealed;
}

void RevealedNote::Write(const pair::Revealed& revealed) {
  if (!page_) return;
  const uint64_t writes = page_->writes.load(std::memory_order_relaxed) + 1;
  VisitSlot(revealed, [&](const auto&... fields) { EncodeAt(page_->slots[writes % 2].data(), fields...); });
  page_->writes.store(writes, std::memory_order_release);
}

}  // namespace hitless::host
