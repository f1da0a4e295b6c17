#include "sctp/shards/shard_output.h"

namespace hitless::sctp {

StorePart& ShardOutput::Fork() {
  if (!jitter_) jitter_ = std::make_unique<std::mt19937_64>(outlets_.random.Next());
  is_forked_ = true;
  sink_ = &outlets_.host->SinkOf(shard_);
  return part_;
}

void ShardOutput::Join() {
  is_forked_ = false;
  sink_ = &outlets_.sink;
  outlets_.host->Join(shard_, facts_.Take());
  outlets_.store.Join(part_);
  for (const Line& line : std::exchange(lines_, {})) outlets_.log.Write(line.severity, line.event, line.message);
}

// A fact that the store rejects has changed nothing, so the fault is its association's alone.
void ShardOutput::Record(const Fact& fact) { HITLESS_ASSERT(RecordIfItFits(fact)); }

// The store and the log are everybody's, so no fault within them can be contained.
bool ShardOutput::RecordIfItFits(const Fact& fact) {
  const AssertionsThrow never(false);
  if (!is_forked_) return outlets_.recorder.RecordIfItFits(fact);
  if (!outlets_.store.Apply(fact, part_)) return false;
  AppendRecord(facts_, fact);
  return true;
}

// To count a second owner of the payload would take an atomic step, which waits until all of its bytes are written.
template <typename T>
void ShardOutput::RecordAndMove(T& fact) {
  if (!is_forked_) return Record(std::move(fact));
  const size_t before = facts_.size();
  const bool fits = [&] {
    const AssertionsThrow never(false);
    AppendFreshRecord(facts_, fact);
    return outlets_.store.Apply(std::move(fact), part_);
  }();
  if (!fits) facts_.Retract(facts_.size() - before);
  HITLESS_ASSERT(fits);
}

void ShardOutput::RecordFresh(MessageReceived&& fact) { RecordAndMove(fact); }

void ShardOutput::RecordFresh(SendQueued&& fact) { RecordAndMove(fact); }

void ShardOutput::RecordFresh(HorizonMoved&& fact) { RecordAndMove(fact); }

void ShardOutput::RecordFresh(SendsAcknowledged&& fact) { RecordAndMove(fact); }

void ShardOutput::Write(Severity severity, std::string_view event, std::string_view message) {
  if (!is_forked_) return outlets_.log.Write(severity, event, message);
  lines_.push_back({severity, std::string(event), std::string(message)});
}

}  // namespace hitless::sctp
