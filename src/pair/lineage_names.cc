#include "pair/lineage_names.h"

namespace hitless::pair {

void GiveUnusedName(Record& founding, Epoch latest_known, Duration unix_time, bool has_heard_mate) {
  constexpr std::chrono::sys_days kOrigin = std::chrono::year(2026) / 1 / 1;
  const int64_t seconds = (unix_time - kOrigin.time_since_epoch()) / 1s;
  const bool record_has_forgotten = latest_known >= founding.epoch;
  const uint32_t known = std::max(founding.epoch, latest_known).value;
  // Half of all epochs are left, whatever the clock says and however many wide steps are taken.
  const auto share_of_rest = static_cast<uint32_t>(std::max<int64_t>(int64_t{INT32_MAX} - known, 0) / 1024);
  const uint32_t range = has_heard_mate ? kMostEpochsSkipped : std::max(share_of_rest, kMostEpochsSkipped);
  const auto step = static_cast<uint32_t>(1 + founding.wal.id % (range - 1));  // That id is random.
  Epoch first{seconds > known && seconds < INT32_MAX ? static_cast<uint32_t>(seconds) : known + step};
  if (first.value % 2 != Index(founding.primary.side)) first = first.next();

  SkippedEpochs& skipped = founding.skipped;
  skipped.in_all += first.value - founding.epoch.value;
  skipped.before_lineage += first.value - founding.lineage.first_epoch.value;
  if (record_has_forgotten) skipped.before_lineage = 0;
  founding.lineage.first_epoch = founding.epoch = first;
}

}  // namespace hitless::pair
