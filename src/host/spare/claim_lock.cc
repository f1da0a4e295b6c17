#include "host/spare/claim_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "host/config/config.h"
#include "host/system/errors.h"
#include "host/system/process.h"

namespace hitless::host {
namespace {

constexpr char kReservationFile[] = "reserved";

}  // namespace

ClaimLock::ClaimLock(const std::filesystem::path& run_dir) : folder_(SpareFolder(run_dir) / "claims") {
  std::error_code shown_by_the_lock;
  std::filesystem::create_directories(folder_, shown_by_the_lock);
}

bool ClaimLock::TryLock() {
  if (!lock_.valid()) lock_ = OpenLockIn(folder_);
  return lock_.valid() && flock(lock_.get(), LOCK_EX | LOCK_NB) == 0;
}

absl::Status ClaimLock::Take() {
  const bool is_locked = TryLock();
  if (!lock_.valid()) return SystemError("open " + folder_.string());
  std::error_code absent;
  const auto reserved_at = std::filesystem::last_write_time(folder_ / kReservationFile, absent);
  const bool is_reserved =
      !absent && abs(std::filesystem::file_time_type::clock::now() - reserved_at) < kReservationLasts;
  if (is_locked && !is_reserved) return absl::OkStatus();
  Release();
  return absl::FailedPreconditionError("`hitless reclaim` is giving this machine its own side");
}

absl::Status ClaimLock::Reserve() {
  absl::Status status;
  if (!TryLock()) {
    status = lock_.valid() ? absl::FailedPreconditionError("this machine is claiming a side just now")
                           : SystemError("open " + folder_.string());
  } else if (const FileDescriptor file(
                 open((folder_ / kReservationFile).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
             !file.valid() || futimens(file.get(), nullptr) != 0) {
    status = SystemError("write in " + folder_.string());
  }
  Release();
  return status;
}

void ClaimLock::EndReservation() const { unlink((folder_ / kReservationFile).c_str()); }

}  // namespace hitless::host
