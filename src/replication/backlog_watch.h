#pragma once

#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace hitless::replication {

// Whether what a snapshot has to restate is much, and is going away by itself.
class BacklogWatch {
 public:
  // Call it in every turn. Until it has seen otherwise, a backlog is taken to drain.
  bool IsLongAndDraining(AwakeTime awake, size_t size) {
    if (awake >= looked_at_ + kLookEvery) {
      looked_at_ = awake;
      drains_ = std::exchange(size_then_, size) >= size + kLeastProgress;
    }
    return size > kLong && drains_;
  }

 private:
  static constexpr size_t kLong = 128 * kMiB;
  static constexpr Duration kLookEvery = 500ms;
  static constexpr size_t kLeastProgress = 8 * kMiB;  // between two looks

  AwakeTime looked_at_ = kLongAgoAwake;
  size_t size_then_ = SIZE_MAX;
  bool drains_ = true;
};

}  // namespace hitless::replication
