#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace hitless::replication {

// Keeps a snapshot behind live traffic, on a link or a disk whose speed nobody has told us.
//
// It allows a window of unacknowledged snapshot bytes, and steers that by delay: the window grows while batches come
// back about as fast as they ever have, and shrinks once they all queue. Delay that comes and goes is a busy host's,
// and a smaller window would not cure it. The window never closes, so a snapshot always ends.
class Pacer {
 public:
  // How many bytes of snapshot this turn may add.
  size_t allowance() const;

  // A log that fills the link leaves a snapshot no room. While new work yields to it, the snapshot therefore earns a
  // third of the link, however long the queue.
  void SetGuaranteed(bool guaranteed) { guaranteed_ = guaranteed; }
  // For every batch.
  void OnSealed(size_t live_bytes, size_t snapshot_bytes);

  // A batch may be this much later without having met a queue, as when it waits for a loss to be mended.
  void Tolerate(Duration lateness) { tolerated_ = lateness; }
  // The window is no wider than that, however prompt the batches are.
  void Limit(size_t window) { limit_ = window; }
  Duration least_delay() const { return least_delay_ == Duration::max() ? 0s : least_delay_; }  // zero at first
  size_t in_flight() const { return in_flight_; }
  void OnSent(size_t bytes) { in_flight_ += bytes; }
  // For every batch: `bytes` of it were snapshot, and it took `delay`.
  void OnAcknowledged(size_t bytes, Duration delay, AwakeTime awake);

 private:
  void NoteDelay(Duration delay, AwakeTime awake);

  size_t window_ = 512 * kKiB;  // a rated pair's control state, so that it goes in one round trip
  size_t limit_ = SIZE_MAX;
  size_t in_flight_ = 0;
  bool guaranteed_ = false;
  int64_t earned_ = 0;  // bytes; one step of a snapshot may overdraw it
  Duration tolerated_{};
  Duration least_delay_ = Duration::max();
  AwakeTime prompt_at_ = kLongAgoAwake;  // when a batch last met no queue
  AwakeTime period_began_ = kLongAgoAwake;
  Duration least_in_period_{};
  Duration least_in_last_period_{};
};

}  // namespace hitless::replication
