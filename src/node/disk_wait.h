#pragma once

#include "pair/config.h"

namespace hitless::node {

// How long this machine's disk may hold up the log between the machines.
//
// A disk that is slow but works gets the time that it has lately needed. One that was quick until now has hung, so it
// gets little: the peers may have waited for the other machine's disk already.
class DiskWait {
 public:
  explicit DiskWait(const pair::Config& config) : config_(config) {}

  static Duration Shortest(const pair::Config& config) { return std::min(config.slow_standby, config.slow_wal) / 4; }
  // Every commit may take this long, so it is short of the peers' timeouts. See journal/bug-disk-given-up.md.
  static Duration Longest(const pair::Config& config) { return std::min(config.slow_standby, config.slow_wal) * 3 / 5; }

  // Something has reached the disk, after so long. Beyond `slow_wal` the disk is bad, and not slow.
  void OnSynced(AwakeTime awake, Duration took) {
    if (took > config_.slow_wal || (took < slowest_ && slowest_at_ > awake - kRememberedFor)) return;
    slowest_ = took;
    slowest_at_ = awake;
  }
  Duration limit() const { return std::clamp(kMargin * slowest_, Shortest(config_), Longest(config_)); }

 private:
  static constexpr Duration kRememberedFor = 2s;
  static constexpr int kMargin = 3;  // A batch may wait for the sync before its own.

  const pair::Config& config_;
  Duration slowest_{};
  AwakeTime slowest_at_ = kLongAgoAwake;
};

}  // namespace hitless::node
