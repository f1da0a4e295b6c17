#include "replication/output_gate.h"

#include "base/assert.h"

namespace hitless::replication {

void OutputGate::Hold(const Output& output) { AppendRecord(open_, output); }

void OutputGate::EndTurn(LogIndex needs, Instant now) {
  if (open_.empty()) return;
  HITLESS_ASSERT(turns_.empty() || turns_.back().needs <= needs);
  turns_.push_back({needs, now, TakeContent(open_, spares_, turns_.size())});
  bytes_ += turns_.back().outputs.capacity();
}

void OutputGate::DropOldest() {
  Bytes& outputs = turns_.front().outputs;
  bytes_ -= outputs.capacity();
  spares_.Give(std::move(outputs));
  turns_.pop_front();
}

}  // namespace hitless::replication
