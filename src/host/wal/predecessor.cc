#include "host/wal/predecessor.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <chrono>

#include "host/wal/plain_segment.h"

namespace hitless::host {
namespace {

std::chrono::nanoseconds ToDuration(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::chrono::nanoseconds ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return ToDuration(time);
}

}  // namespace

// A disk's snapshot keeps the time of its last write. A file that was moved into place, or was given its former times,
// has changed since that write.
bool HasVersionOneJustWritten(const std::filesystem::path& state_dir, const std::filesystem::path& socket) {
  const absl::StatusOr<std::set<uint64_t>> segments = ListPlainSegments(state_dir);
  if (!segments.ok() || segments->empty()) return false;
  struct stat listener {};
  struct stat segment {};
  if (stat(socket.c_str(), &listener) != 0) return false;
  if (stat(PlainSegmentPath(state_dir, *segments->rbegin()).c_str(), &segment) != 0) return false;

  const auto now = ReadClock(CLOCK_REALTIME);
  const auto booted = now - ReadClock(CLOCK_BOOTTIME);
  const auto began = ToDuration(listener.st_mtim);
  const auto written = ToDuration(segment.st_mtim);
  return std::ranges::is_sorted(std::array{booted, began, written, now}) && ToDuration(segment.st_ctim) == written;
}

void MarkAsOfThisVersion(const std::filesystem::path& socket) {
  constexpr std::array<timespec, 2> kNoDates{};
  utimensat(AT_FDCWD, socket.c_str(), kNoDates.data(), 0);
}

}  // namespace hitless::host
