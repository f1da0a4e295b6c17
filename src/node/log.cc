#include "node/log.h"

#include "base/assert.h"
#include "node/follower.h"

namespace hitless::node {

void Log::Record(const sctp::Fact& fact) {
  NoteFact();
  for (Follower* follower : followers_) follower->Add(fact);
  HITLESS_ASSERT(replica_.associations.Apply(fact));
}

void Log::Record(const mailbox::Fact& fact) {
  NoteFact();
  for (Follower* follower : followers_) follower->Add(fact);
  HITLESS_ASSERT(replica_.mailboxes.Apply(fact));
  if (std::holds_alternative<mailbox::Committed>(fact)) unreplicated_commits_.push_back(latest_);
}

void Log::OnReleased(replication::LogIndex index) {
  while (HasUnreplicatedCommitThrough(index)) unreplicated_commits_.pop_front();
}

void Log::NoteFact() {
  if (!std::exchange(turn_has_facts_, true)) latest_ = latest_.next();
}

replication::LogIndex Log::EndTurn() {
  turn_has_facts_ = false;
  return latest_;
}

}  // namespace hitless::node
