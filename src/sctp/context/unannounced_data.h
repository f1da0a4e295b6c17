#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "base/names.h"
#include "base/time.h"

namespace hitless::sctp {

// The associations whose DATA has followed the mate's address to its new machine before any heartbeat announced the
// move. A firewall that tracks connections would have dropped that DATA, so many of them show that there is none. It is
// no proof, since the tracking may still know the older associations from an earlier move.
class UnannouncedData {
 public:
  void Note(Instant moved_at, AssociationId id) {
    if (std::exchange(moved_at_, moved_at) != moved_at) ids_.clear();
    if (ids_.size() < kMany && std::ranges::count(ids_, id) == 0) ids_.push_back(id);
  }
  bool IsCommonSince(Instant moved_at) const { return moved_at_ == moved_at && ids_.size() == kMany; }

 private:
  static constexpr size_t kMany = 8;  // in one shard. The self-test's probes may have opened the way for a few.

  Instant moved_at_ = kLongAgo;
  absl::InlinedVector<AssociationId, kMany> ids_;
};

}  // namespace hitless::sctp
