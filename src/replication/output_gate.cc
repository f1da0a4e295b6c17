#include "replication/output_gate.h"

#include "base/assert.h"

namespace hitless::replication {

void OutputGate::Hold(const Output& output) { AppendRecord(open_, output); }

void OutputGate::EndTurn(LogIndex needs, Instant now) {
  if (open_.empty()) return;
  HITLESS_ASSERT(turns_.empty() || turns_.back().needs <= needs);
  bytes_ += open_.capacity();
  turns_.push_back({needs, now, std::exchange(open_, std::move(spare_))});
  open_.clear();
}

void OutputGate::DropOldest() {
  constexpr size_t kLargestSpare = 256 * kKiB;
  Bytes& outputs = turns_.front().outputs;
  bytes_ -= outputs.capacity();
  if (outputs.capacity() <= kLargestSpare) spare_ = std::move(outputs);
  turns_.pop_front();
}

}  // namespace hitless::replication
