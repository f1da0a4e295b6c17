#pragma once

#include <deque>

#include "base/shared_bytes.h"
#include "base/time.h"
#include "replication/pacer.h"
#include "replication/position.h"

namespace hitless::replication {

// The facts of one turn, which a follower applies all together or not at all.
struct Batch {
  Position position;
  SharedBytes facts;

  LogIndex lacks;  // until it has this batch, the follower lacks this index and all later ones
  AwakeTime sealed_at;
  size_t snapshot_bytes = 0;
  LogIndex through;  // with it, the follower has the log up to here
};

// The log on its way to one follower, the mate or the WAL. Batches stay until they are acknowledged, so that a
// broken link can resume.
class Feed {
 public:
  explicit Feed(Position after = {}) : sealed_(after), acknowledged_(after) {}

  // The encoded facts of the current turn, to append to.
  SharedBytes& open() { return open_; }
  const SharedBytes& open() const { return open_; }
  // The turn makes a batch even if it adds nothing. The follower has then had all that was sent before that batch.
  Position AskForReceipt() {
    wants_receipt_ = true;
    return sealed_.next();
  }
  // Ends the turn. `snapshot_bytes` of it count against the pacer. Returns nothing if the turn added nothing.
  const Batch* Seal(LogIndex lacks, size_t snapshot_bytes, AwakeTime awake, LogIndex through = {});
  // Returns false for a position that was never sealed.
  [[nodiscard]] bool OnAcknowledged(Position position, AwakeTime awake);

  // The follower has every fact up to the result, of a log that ends at `latest`.
  LogIndex Holds(LogIndex latest) const;
  // How long the oldest unacknowledged batch has waited.
  Duration Delay(AwakeTime awake) const {
    return unacknowledged_.empty() ? 0s : awake - unacknowledged_.front().sealed_at;
  }

  const std::deque<Batch>& unacknowledged() const { return unacknowledged_; }
  size_t backlog() const { return backlog_; }
  size_t live_backlog() const { return backlog_ - std::min(backlog_, pacer_.in_flight()); }  // without a snapshot's
  Position sealed() const { return sealed_; }
  Position acknowledged() const { return acknowledged_; }
  Pacer& pacer() { return pacer_; }
  size_t snapshot_allowance() const { return pacer_.allowance(); }

 private:
  SharedBytes open_;
  std::deque<Batch> unacknowledged_;
  size_t backlog_ = 0;
  bool wants_receipt_ = false;
  Position sealed_;
  Position acknowledged_;
  Pacer pacer_;
};

}  // namespace hitless::replication
