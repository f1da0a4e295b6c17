#include "host/system/process.h"

#include <fcntl.h>
#include <link.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>

#include <cinttypes>
#include <csignal>
#include <fstream>
#include <span>
#include <thread>
#include <vector>

#include "base/assert.h"
#include "base/bytes.h"
#include "host/system/clock.h"
#include "host/system/durable_file.h"
#include "host/system/errors.h"

namespace hitless::host {
namespace {

// A predecessor that was just killed holds its lock until the kernel has freed its memory.
constexpr Duration kLockTimeout = 2s;

// What is later made durable inside the folder is worth nothing unless the folder is.
absl::Status CreateFolder(const std::filesystem::path& folder) {
  std::error_code error;
  if (std::filesystem::create_directories(folder, error)) {
    for (const std::filesystem::path& each : {folder, folder / ".."}) SyncFolder(each).IgnoreError();
  }
  return error ? absl::UnavailableError("cannot create " + folder.string() + ": " + error.message()) : absl::OkStatus();
}

absl::StatusOr<FileDescriptor> AwaitLock(FileDescriptor lock, const std::filesystem::path& folder) {
  if (!lock.valid()) return SystemError("open " + folder.string());
  for (const Instant give_up = Now() + kLockTimeout; flock(lock.get(), LOCK_EX | LOCK_NB) != 0;) {
    if (Now() > give_up) {
      return absl::UnavailableError("another gateway is using " + folder.string() +
                                    "; stop it, or give this one its own state_dir and run_dir");
    }
    std::this_thread::sleep_for(5ms);
  }
  return lock;
}

}  // namespace

FileDescriptor CatchSignals(std::initializer_list<int> numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : numbers) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor caught(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  HITLESS_ASSERT(caught.valid());
  return caught;
}

absl::Status AsLastWords(absl::Status failure) {
  constexpr int kPatienceMs = 1000;
  if (pollfd log = {STDERR_FILENO, POLLOUT}; poll(&log, 1, kPatienceMs) == 0) close(STDERR_FILENO);
  return failure;
}

absl::StatusOr<FileDescriptor> LockFolder(const std::filesystem::path& folder) {
  if (const absl::Status created = CreateFolder(folder); !created.ok()) return created;
  return AwaitLock(FileDescriptor(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)), folder);
}

absl::StatusOr<FileDescriptor> LockSharedFolder(const std::filesystem::path& folder) {
  if (const absl::Status created = CreateFolder(folder); !created.ok()) return created;
  return AwaitLock(OpenLockIn(folder), folder);
}

FileDescriptor OpenLockIn(const std::filesystem::path& folder) {
  const std::filesystem::path path = folder / "lock";
  FileDescriptor created(open(path.c_str(), O_RDONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!created.valid())
    return errno == EEXIST ? FileDescriptor(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC)) : FileDescriptor();
  if (struct stat owner{}; stat(folder.c_str(), &owner) == 0)
    std::ignore = fchown(created.get(), owner.st_uid, owner.st_gid);  // A command may run as root.
  return created;
}

bool SetRealtimePriority(pthread_t thread, int priority) {
  const sched_param parameters = {.sched_priority = priority};
  const int policy = priority > 0 ? SCHED_FIFO : SCHED_OTHER;
  return pthread_setschedparam(thread, policy | SCHED_RESET_ON_FORK, &parameters) == 0;
}

void FavourThreads(int niceness) {
  setpriority(PRIO_PROCESS, 0, niceness);
  // Where the kernel groups processes by session, that counts only within the group. A shell's session is not ours.
  if (getsid(0) == getpid()) std::ofstream("/proc/self/autogroup") << niceness;
}

void UnshareMemory() {
  constexpr size_t kLargestOwnMapping = 16384 * kMiB;  // A sanitizer maps terabytes.
  const auto page = static_cast<uintptr_t>(sysconf(_SC_PAGESIZE));
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    uintptr_t begin = 0, end = 0;
    if (line.find(" rw-p ") == std::string::npos || sscanf(line.c_str(), "%" SCNxPTR "-%" SCNxPTR, &begin, &end) != 2)
      continue;
    if (end - begin > kLargestOwnMapping) continue;
    std::vector<unsigned char> resident((end - begin) / page);
    char* const pages = reinterpret_cast<char*>(begin);
    if (mincore(pages, end - begin, resident.data()) != 0) continue;
    for (size_t index = 0; index < resident.size(); ++index) {
      if (resident[index] & 1) madvise(pages + index * page, page, MADV_POPULATE_WRITE);
    }
  }
}

void PinCode() {
  dl_iterate_phdr(
      [](dl_phdr_info* object, size_t, void*) {
        for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (segment.p_type != PT_LOAD) continue;
          mlock(reinterpret_cast<void*>(object->dlpi_addr + segment.p_vaddr), segment.p_filesz);
        }
        return 0;
      },
      nullptr);
}

}  // namespace hitless::host
