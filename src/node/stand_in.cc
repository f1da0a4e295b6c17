#include "node/stand_in.h"

#include "pair/backoff.h"

namespace hitless::node {

StandIn::StandIn(Context& context, Replica& replica, replication::Position applied, std::optional<Unreplicated> unsaved)
    : context_(context), log_(replica), settled_(applied) {
  HITLESS_ASSERT(replica.whole);
  Begin();
  if (unsaved) wal_->RestateFirst(*std::move(unsaved));
}

void StandIn::Begin() {
  const pair::Record& term = context_.membership.term();
  wal_.emplace(context_, log_, replication::WalName{context_.environment.Next(), term.lineage, term.epoch},
               replication::Position{});
}

bool StandIn::Apply(replication::Position position, ByteView facts) {
  if (!log_.Follow(facts)) return false;
  waiting_.emplace_back(log_.EndTurn(), position);
  log_.OnReleased(log_.latest());  // We are the only successor that there can be.
  return true;
}

Instant StandIn::EndTurn(Duration longest_wait) {
  const pair::Config& config = context_.config.pair;
  if (wal_ && (wal_->progress().failed || wal_->progress().delay > config.slow_wal)) GiveUp();
  if (!wal_ && context_.watch.awake() >= rests_until_) Begin();
  if (wal_) wal_->EndTurn();

  const Duration left = wal_ ? longest_wait - wal_->progress().delay : 0s;
  for (; !waiting_.empty() && (left <= 0s || waiting_.front().first <= wal_->Holds()); waiting_.pop_front()) {
    settled_ = waiting_.front().second;
  }
  if (wal_ && wal_->follower().wants_turn()) return context_.watch.now();
  return waiting_.empty() ? kNever : context_.watch.now() + left;
}

void StandIn::GiveUp() {
  if (rest_ > 0s) wal_->RemoveUnlessWhole();
  wal_.reset();
  rest_ = pair::Doubled(rest_);
  rests_until_ = context_.watch.awake() + rest_;
}

}  // namespace hitless::node
