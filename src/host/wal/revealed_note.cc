#include "host/wal/revealed_note.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <atomic>
#include <fstream>

#include "host/system/file_descriptor.h"

namespace hitless::host {

// All zeros in a new file. The process may die between any two stores.
struct RevealedNote::Page {
  std::atomic<bool> is_begun;
  std::atomic<Duration::rep> known_since;
  std::atomic<Lineage> lineage;
  std::atomic<Epoch> epoch;
  std::atomic<uint64_t> index;
};

namespace {

std::string FirstLineOf(const std::filesystem::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// A missing page alone does not show a boot: somebody may have emptied the folder. If the id cannot be written down,
// a later process of this boot would take itself for the first, so the old one must go.
bool IsFirstSinceBoot(const std::filesystem::path& note) {
  const std::string boot = FirstLineOf("/proc/sys/kernel/random/boot_id"), last = FirstLineOf(note);
  if (boot == last) return false;
  const bool is_removed = unlink(note.c_str()) == 0;
  std::ofstream(note) << boot << '\n';
  return is_removed && !boot.empty() && last.size() == boot.size();
}

}  // namespace

RevealedNote::~RevealedNote() {
  if (page_) munmap(page_, sizeof *page_);
}

node::Revealed RevealedNote::Open(const std::filesystem::path& run_dir, const std::filesystem::path& state_dir,
                                  Instant now) {
  const node::Revealed nothing{.known_since = IsFirstSinceBoot(state_dir / "boot") ? Instant{} : now};
  struct statfs system {};
  if (statfs(run_dir.c_str(), &system) != 0 || system.f_type != TMPFS_MAGIC) return nothing;
  const std::filesystem::path path = run_dir / "revealed";
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  const bool has_room = file.valid() && posix_fallocate(file.get(), 0, sizeof(Page)) == 0;
  void* const mapped =
      has_room ? mmap(nullptr, sizeof(Page), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0) : MAP_FAILED;
  if (mapped == MAP_FAILED) {
    unlink(path.c_str());  // It would lack what this process reveals.
    return nothing;
  }
  page_ = static_cast<Page*>(mapped);
  if (!page_->is_begun) page_->known_since = nothing.known_since.time_since_epoch().count();
  page_->is_begun = true;
  return {page_->lineage, {page_->epoch, page_->index}, Instant(Duration(page_->known_since))};
}

// A stamp that is left half written is lower than the new one, of which nothing has been revealed yet.
void RevealedNote::Write(const Lineage& lineage, pair::LogStamp stamp) {
  if (!page_) return;
  page_->index.store(stamp.index, std::memory_order_release);
  page_->epoch.store(stamp.epoch, std::memory_order_release);
  page_->lineage.store(lineage, std::memory_order_release);
}

}  // namespace hitless::host
