#include "replication/feed.h"

#include <utility>

namespace hitless::replication {

const Batch* Feed::Seal(LogIndex lacks, size_t snapshot_bytes, AwakeTime awake, LogIndex through) {
  if (!std::exchange(wants_receipt_, false) && open_.empty()) return nullptr;
  sealed_ = sealed_.next();
  backlog_ += open_.size();
  pacer_.OnSealed(open_.size() - std::min(open_.size(), snapshot_bytes), snapshot_bytes);
  pacer_.OnSent(snapshot_bytes);
  return &unacknowledged_.emplace_back(Batch{sealed_, open_.Take(), lacks, awake, snapshot_bytes, through});
}

bool Feed::OnAcknowledged(Position position, AwakeTime awake) {
  if (position > sealed_) return false;
  for (; acknowledged_ < position; unacknowledged_.pop_front()) {
    Batch& batch = unacknowledged_.front();
    acknowledged_ = batch.position;
    backlog_ -= batch.facts.size();
    pacer_.OnAcknowledged(batch.snapshot_bytes, awake - batch.sealed_at, awake);
  }
  return true;
}

LogIndex Feed::Holds(LogIndex latest) const {
  return unacknowledged_.empty() ? latest : LogIndex{unacknowledged_.front().lacks.value - 1};
}

}  // namespace hitless::replication
