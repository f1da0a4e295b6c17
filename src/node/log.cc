#include "node/log.h"

#include "base/assert.h"
#include "base/codec.h"
#include "node/follower.h"
#include "sctp/containers/prefetch.h"

namespace hitless::node {

void Log::Record(const sctp::Fact& fact) { HITLESS_ASSERT(Take(fact)); }

void Log::Record(const mailbox::Fact& fact) { HITLESS_ASSERT(Take(fact)); }

void Log::RaiseFormat(FormatLevel level) {
  if (level > format()) HITLESS_ASSERT(Take(FormatRaised{level}));
}

void Log::RecordEncoded(const SharedBytes& facts) {
  if (facts.empty()) return;
  RecordNoOp();
  if (!followers_.empty()) Append(encoded_, facts);
}

void Log::RecordNoOp() {
  NoteFact();
  for (Follower* follower : followers_) follower->DemandBatch();
}

// A snapshot must see each fact before it is applied. Otherwise the batch is passed on as it came.
bool Log::Follow(ByteView facts, replication::LogIndex index, EarlierCopies earlier) {
  latest_ = index;
  turn_has_facts_ = true;
  const bool restates = std::ranges::any_of(followers_, &Follower::is_restating);
  for (Follower* follower : followers_) follower->DemandBatch();
  if (!restates && !followers_.empty()) Append(encoded_, facts);
  const bool fits = restates ? TakeEach(facts) : replica_.Apply(facts, earlier);
  EndTurn();
  return fits;
}

bool Log::TakeEach(ByteView facts) {
  for (size_t count = 0; !facts.empty(); ++count) {
    if (count % sctp::kLookAhead == 0) replica_.ExpectNext(facts);
    const auto raw = TakeRecord(facts);
    if (!raw) return false;
    if (const auto fact = DecodeRecord<sctp::Fact>(*raw)) {
      if (!Take(*fact)) return false;
    } else if (const auto raised = DecodeRecordAs<FormatRaised>(*raw)) {
      if (!Take(*raised)) return false;
    } else if (const auto other = DecodeRecord<mailbox::Fact>(*raw); !other || !Take(*other)) {
      return false;
    }
  }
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

bool Log::IsAwaitedBySnapshot(const sctp::Tcb& tcb) const {
  return std::ranges::any_of(followers_, [&](const Follower* follower) { return follower->Awaits(tcb); });
}

void Log::OnReleased(replication::LogIndex index) {
  released_ = std::max(released_, index);
  while (HasUnreplicatedCommitThrough(index)) unreplicated_commits_.pop_front();
}

bool Log::AreAllCopiesWholeThrough(uint64_t index) const {
  const auto is_whole = [&](const Follower* each) { return each->has_snapshot() && each->Holds().value >= index; };
  return !lacks_wal_ && std::ranges::all_of(followers_, is_whole);
}

void Log::NoteFact() {
  if (!std::exchange(turn_has_facts_, true)) latest_ = latest_.next();
}

replication::LogIndex Log::EndTurn() {
  replica_.mailboxes.StampCommits(latest_.value);
  turn_has_facts_ = false;
  return latest_;
}

}  // namespace hitless::node
