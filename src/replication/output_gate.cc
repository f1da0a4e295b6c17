#include "replication/output_gate.h"

#include "base/assert.h"

namespace hitless::replication {

void OutputGate::Hold(const Output& output) { AppendRecord(open_, output); }

void OutputGate::HoldAll(ByteBuffer& outputs) {
  Append(open_, outputs);
  outputs.clear();
}

void OutputGate::HoldList(sctp::SharedPackets packets) {
  AppendRecord(open_, NextList{});
  bytes_ += packets->size;
  lists_.push_back(std::move(packets));
}

sctp::SharedPackets OutputGate::TakeList() {
  sctp::SharedPackets packets = std::move(lists_.front());
  lists_.pop_front();
  bytes_ -= packets->size;
  return packets;
}

GateMark OutputGate::Mark() {
  marked_ = true;
  return open_turn();
}

void OutputGate::HoldWith(GateMark mark, const Output& output) {
  if (mark <= passed_) return AppendRecord(late_, output);
  const size_t index = mark.value - passed_.value - 1;
  if (index >= turns_.size()) return Hold(output);
  ByteBuffer& outputs = turns_[index].outputs;
  bytes_ -= outputs.capacity();
  AppendRecord(outputs, output);
  bytes_ += outputs.capacity();
}

void OutputGate::EndTurn(LogIndex needs, Instant now) {
  if (!std::exchange(marked_, false) && open_.empty()) return;
  HITLESS_ASSERT(turns_.empty() || turns_.back().needs <= needs);
  turns_.push_back({needs, now, TakeContent(open_, spares_, turns_.size())});
  bytes_ += turns_.back().outputs.capacity();
}

void OutputGate::DropOldest() {
  ByteBuffer& outputs = turns_.front().outputs;
  bytes_ -= outputs.capacity();
  spares_.Give(std::move(outputs));
  passed_needed_ = turns_.front().needs;
  turns_.pop_front();
  passed_ = passed_.next();
}

}  // namespace hitless::replication
