#include "pair/knock.h"

#include "pair/joining_rules.h"

namespace hitless::pair {

bool Knock::NamesAnybody() const {
  const std::optional<Record>& record = context_.arbiter.record();
  return !context_.config.single && record && record->reason != Reason::kEnded;
}

// A swap of our predecessor's may land after we have started, but not upon a knock that we have made since.
void Knock::Listen() {
  if (!NamesAnybody()) return Forget();
  const Record& record = *context_.arbiter.record();
  if (record.knocked && has_knocked_) {
    knocked_on_ = record;
    knocked_late_ = context_.watch.AwakeSince(began_at_) >= kLongestSilenceAtKnock;
  }
  if (record.knocked || !knocked_on_) return;
  const bool names_same_holder =
      record.primary.side == context_.config.side || (record.standby && record.standby == knocked_on_->standby);
  if (record.primary != knocked_on_->primary || !names_same_holder) return Forget();
  if (!answered_at_) answered_at_ = context_.watch.now();
}

void Knock::Forget() {
  has_knocked_ = knocked_late_ = false;
  knocked_on_.reset();
  answered_at_.reset();
}

// A lone primary's renewals leave room for us. Those that go on naming a standby tell us nothing.
Duration Knock::WithoutNews(Duration listening_for) const {
  const std::optional<Record>& record = context_.arbiter.record();
  return record && record->standby ? listening_for : std::min(listening_for, context_.arbiter.unchanged_for());
}

void Knock::KnockIfQuiet(Duration joining_for) {
  if (!NamesAnybody() || context_.mate.IsAliveAs(context_.arbiter.record()->primary.incarnation)) return;
  if (WithoutNews(joining_for) >= answer_within()) FindsNobody();
}

bool Knock::FindsNobody() {
  if (!NamesAnybody()) return true;
  // We have just had our answer.
  if (answered_at_ && knocked_late_ && context_.arbiter.unchanged_for() < answer_within()) return false;
  if (!context_.arbiter.record()->knocked) {
    has_knocked_ = true;
    context_.arbiter.Knock();
  }
  return context_.arbiter.knocked_for() >= answer_within();
}

bool Knock::OutwaitsPrimary(Duration following_for) {
  const Duration quiet = WithoutNews(std::min(context_.mate.silence(), following_for));
  const Duration limit = context_.mate.cold_start_after();
  return quiet >= limit - answer_within() && quiet >= limit / 2 && FindsNobody() &&
         HasGivenUpOnMate(context_.arbiter, context_.mate, following_for);
}

// A primary may answer before it finds that our predecessor is dead, so we look once more when it has had the time.
bool Knock::found_side_taken() const {
  const Duration to_drop_it = context_.mate.deaf_to_successor_for() + context_.config.arbiter_poll / 2;
  return answered_at_ && knocked_late_ && !context_.mate.alive() && !context_.arbiter.record()->knocked &&
         context_.arbiter.confirmed_at() >= *answered_at_ + to_drop_it;
}

}  // namespace hitless::pair
