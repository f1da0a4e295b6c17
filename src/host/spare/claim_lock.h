#pragma once

#include <absl/status/status.h>

#include <filesystem>

#include "base/time.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

// Two things can put an idle machine's name in a record: its own claim, and `hitless reclaim`. Each runs on that
// machine, and this lets only one be under way, so that the machine is never named for two sides.
//
// The spare holds the lock for as long as its claim may land. `reclaim` leaves a reservation, because the hand-back
// that it asks for can land after the command has ended.
class ClaimLock {
 public:
  static constexpr Duration kReservationLasts = 30s;

  explicit ClaimLock(const std::filesystem::path& run_dir);

  // For the spare. Take() fails while `reclaim` has the lock or a reservation.
  absl::Status Take();
  void Release() { lock_ = {}; }

  // For `reclaim`. It fails while the spare has the lock.
  absl::Status Reserve();
  void EndReservation() const;

 private:
  bool TryLock();

  std::filesystem::path folder_;
  FileDescriptor lock_;
};

}  // namespace hitless::host
