#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace hitless::log {

// How a WAL's room stands while it writes a snapshot, in bytes.
//
// No segment can be removed until the snapshot has ended, and live facts take room meanwhile. So each of those must
// bring its part of the snapshot with it, and the snapshot then ends before the room does. On a slow disk that makes
// commits slower, which holds the input back as any slow disk does.
struct SnapshotRoom {
  size_t total = SIZE_MAX;
  size_t in_earlier_segments = 0;
  size_t in_this_segment = 0;
  size_t unwritten = 0;  // of the snapshot
  size_t next_snapshot = 0;

  // How much of the snapshot must go with so many bytes of live facts.
  size_t DueWith(size_t live) const {
    constexpr double kMostPerLiveByte = 16;
    if (unwritten > free()) return 0;  // Haste would not help.
    const double per_live_byte = static_cast<double>(unwritten) / static_cast<double>(std::max<size_t>(spare(), 1));
    return static_cast<size_t>(static_cast<double>(live) * std::min(per_live_byte, kMostPerLiveByte));
  }
  // The snapshot still fits, but only if no more facts come.
  bool is_spent() const { return unwritten <= free() && free() - unwritten < total / 32; }

 private:
  static size_t Less(size_t amount, size_t part) { return amount - std::min(amount, part); }

  size_t free() const { return Less(total, in_earlier_segments + in_this_segment); }
  // For the errors of the estimates, and the facts that come while the earlier segments are being removed.
  size_t margin() const { return total / 16 + std::min(total / 16, 64 * kMiB); }
  // For live facts. This segment will need a successor too, which is left half of what two snapshots leave.
  size_t spare() const {
    const size_t for_successor = next_snapshot + Less(total, 2 * next_snapshot) / 2;
    return std::min(Less(free(), unwritten + margin()), Less(total, in_this_segment + unwritten + for_successor));
  }
};

}  // namespace hitless::log
