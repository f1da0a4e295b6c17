#include "node/log.h"

#include "base/assert.h"
#include "base/codec.h"
#include "node/follower.h"

namespace hitless::node {

void Log::Record(const sctp::Fact& fact) { HITLESS_ASSERT(Take(fact)); }

void Log::Record(const mailbox::Fact& fact) { HITLESS_ASSERT(Take(fact)); }

void Log::RecordEncoded(const SharedBytes& facts) {
  if (facts.empty()) return;
  RecordNoOp();
  if (!followers_.empty()) Append(encoded_, facts);
}

void Log::RecordNoOp() {
  NoteFact();
  for (Follower* follower : followers_) follower->DemandBatch();
}

bool Log::Follow(ByteView facts, replication::LogIndex index, EarlierCopies earlier) {
  latest_ = index;
  turn_has_facts_ = true;
  const bool restates = std::ranges::any_of(followers_, &Follower::is_restating);
  for (Follower* follower : followers_) follower->DemandBatch();
  const bool fits = restates ? FollowBesideSnapshot(facts) : PassOn(facts, earlier);
  EndTurn();
  return fits;
}

bool Log::PassOn(ByteView facts, EarlierCopies earlier) {
  if (!followers_.empty()) Append(encoded_, facts);
  return replica_.Apply(facts, earlier);
}

// A snapshot must see a fact before it is applied, unless that needs no more than its association's image.
bool Log::FollowBesideSnapshot(ByteView facts) {
  while (!facts.empty()) {
    if (const ByteView routine = TakeRoutineFacts(facts); !routine.empty()) {
      if (!PassOn(routine)) return false;
      continue;
    }
    const auto raw = TakeRecord(facts);
    const auto fact = raw ? DecodeRecord<sctp::Fact>(*raw) : std::nullopt;
    if (!fact || !Take(*fact)) return false;
  }
  return true;
}

// Restates the images that they need. They are so few that those TCBs stay in the cache until they are applied.
ByteView Log::TakeRoutineFacts(ByteView& facts) {
  constexpr size_t kMostAtOnce = 32 * kKiB;
  const ByteView all = facts;
  for (ByteView rest = facts; all.size() - facts.size() < kMostAtOnce; facts = rest) {
    const auto raw = TakeRecord(rest);
    const std::optional<AssociationId> id = raw ? SubjectOfRoutineFact(*raw) : std::nullopt;
    if (id) {
      for (Follower* follower : followers_) follower->HurryImage(*id);
    } else if (!raw || !IsMailboxFact(*raw)) {
      break;
    }
  }
  return all.first(all.size() - facts.size());
}

bool Log::Take(const sctp::Fact& fact) {
  NoteFact();
  for (Follower* follower : followers_) follower->Before(fact);
  if (!followers_.empty()) AppendRecord(encoded_, fact);
  return replica_.associations.Apply(fact);
}

bool Log::Take(const mailbox::Fact& fact) {
  RecordNoOp();
  if (!followers_.empty()) AppendRecord(encoded_, fact);
  if (std::holds_alternative<mailbox::Committed>(fact)) unreplicated_commits_.push_back(latest_);
  return replica_.mailboxes.Apply(fact);
}

void Log::HandOut() {
  for (Follower* follower : followers_) Append(follower->feed().open(), encoded_);
  encoded_.Pop(encoded_.size());
}

bool Log::TakeImagesInShard(size_t shard, const sctp::Tcb& tcb) {
  return std::ranges::any_of(followers_, [&](Follower* follower) { return follower->TakeImageInShard(shard, tcb); });
}

void Log::JoinImages() {
  for (Follower* follower : followers_) follower->JoinImages();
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
