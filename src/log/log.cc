#include "log/log.h"

#include "base/assert.h"
#include "base/codec.h"
#include "log/follower.h"

namespace hitless::log {

void Log::Record(const sctp::Fact& fact) { HITLESS_ASSERT(Take(fact)); }

void Log::Record(const mailbox::Fact& fact) { HITLESS_ASSERT(Take(fact)); }

void Log::RaiseFormat(FormatLevel level) {
  if (level > format()) HITLESS_ASSERT(Take(FormatRaised{level}));
}

void Log::BeginFork(size_t parts, bool marks_parts) {
  marked_parts_ = marks_parts ? parts : 0;
  for (Follower* follower : followers_) follower->BeginFork(parts);
}

bool Log::Prepare(size_t part, const sctp::Tcb& tcb) {
  return std::ranges::all_of(followers_, [&](Follower* follower) { return follower->Prepare(part, tcb); });
}

bool Log::is_restating() const { return std::ranges::any_of(followers_, &Follower::is_restating); }

void Log::EndFork() {
  for (Follower* follower : followers_) follower->EndFork();
}

void Log::RecordPart(size_t part, const SharedBytes& facts) {
  if (facts.empty()) return;
  RecordNoOp();
  if (followers_.empty()) return;
  if (marked_parts_ > 0)
    AppendRecord(encoded_, PartBegun{static_cast<uint8_t>(part), marked_parts_, static_cast<uint32_t>(facts.size())});
  Append(encoded_, facts);
}

void Log::RecordNoOp() {
  NoteFact();
  for (Follower* follower : followers_) follower->DemandBatch();
}

void Log::BeginFollowing(replication::LogIndex index) {
  latest_ = index;
  turn_has_facts_ = true;
  for (Follower* follower : followers_) follower->DemandBatch();
}

// A snapshot must see each fact before it is applied. The fact is passed on as it came.
bool Log::Follow(ByteView& facts, EarlierCopies earlier) {
  const ByteView before = facts;
  const std::optional<RawRecord> fact = TakeRecord(facts);
  if (!fact) return false;
  if (const auto decoded = is_restating() ? DecodeRecord<sctp::Fact>(*fact) : std::nullopt) return Take(*decoded);
  if (!replica_.Apply(*fact, earlier)) return false;
  if (!followers_.empty()) Append(encoded_, before.first(fact->encoded_size()));
  return true;
}

bool Log::Take(const sctp::Fact& fact) {
  NoteFact();
  for (Follower* follower : followers_) follower->Before(fact);
  if (!replica_.associations.Apply(fact)) return false;
  if (!followers_.empty()) AppendRecord(encoded_, fact);
  return true;
}

bool Log::Take(const mailbox::Fact& fact) {
  const AssertionsThrow never(false);  // A fact is applied whole, or not at all.
  RecordNoOp();
  if (!replica_.mailboxes.Apply(fact)) return false;
  if (!followers_.empty()) AppendRecord(encoded_, fact);
  if (std::holds_alternative<mailbox::Committed>(fact)) unreplicated_commits_.push_back(latest_);
  return true;
}

bool Log::Take(const FormatRaised& fact) {
  RecordNoOp();
  if (!replica_.Apply(fact)) return false;
  if (!followers_.empty()) AppendRecord(encoded_, fact);
  return true;
}

void Log::HandOut() {
  for (Follower* follower : followers_) Append(follower->feed().open(), encoded_);
  encoded_.Pop(encoded_.size());
}

void Log::OnReleased(replication::LogIndex index) {
  released_ = std::max(released_, index);
  while (HasUnreplicatedCommitThrough(index)) unreplicated_commits_.pop_front();
}

bool Log::AreAllCopiesWholeThrough(uint64_t index) const {
  const auto is_whole = [&](const Follower* each) { return each->was_whole() && each->Holds().value >= index; };
  // Beside a whole WAL, nothing rests on a mate that is catching up.
  const bool has_wal = std::ranges::any_of(followers_, &Follower::is_wal);
  const auto is_enough = [&](const Follower* each) {
    return is_whole(each) || (has_wal && !each->is_wal() && each->is_restating());
  };
  return !lacks_wal_ && std::ranges::all_of(followers_, is_enough);
}

void Log::NoteFact() {
  if (!std::exchange(turn_has_facts_, true)) latest_ = latest_.next();
}

replication::LogIndex Log::EndTurn() {
  replica_.mailboxes.StampCommits(latest_.value);
  turn_has_facts_ = false;
  return latest_;
}

}  // namespace hitless::log
