#include "pair/gating.h"

#include <fmt/core.h>

namespace hitless::pair {

Gating::Gating(const Context& context, const Vacancy& vacancy) : context_(context), troubles_(context, vacancy) {
  if (!record().standby) return;
  state_ = State::kAdmitted;
  mate_ = record().standby->incarnation;
}

void Gating::Step(const std::optional<FollowerProgress>& follower) {
  const NodeStatus& mate = context_.mate.node_status();
  // A later incarnation declines too, but output may have gone on by the word of the one that the open swap names.
  const bool is_relied_on = state_ == State::kAlone && context_.arbiter.MayNameStandby(failsafe_through_, {});
  if (!is_relied_on && !record().standby && mate.failsafe_through == record().sequence + 1 &&
      mate.reading == context_.arbiter.reading())
    declined_ = {mate.member.incarnation, mate.failsafe_through};
  if (context_.mate.HasPromisedOn(record())) {
    failsafe_on_ = mate.failsafe_on;
    failsafe_through_ = mate.failsafe_through;
  }
  troubles_.WatchLink();
  if (state_ == State::kAlone && candidacy_.Step(follower)) {
    state_ = State::kAdmitting;
    mate_ = follower->incarnation;
  }
  if (state_ != State::kAlone) WatchMate(follower);
}

void Gating::WatchMate(const std::optional<FollowerProgress>& follower) {
  troubles_.WatchLateness(follower);
  const Trouble trouble = troubles_.Find(*mate_, follower);
  if (state_ == State::kAdmitting && record().standby) {
    state_ = State::kAdmitted;
    candidacy_.OnAdmitted();
    context_.log.Write(
        Severity::kInfo, "protected",
        "The standby is in sync: the pair is protected once both machines have passed their self-tests.");
  }

  if (trouble != Trouble::kNone) last_trouble_ = trouble;
  // Only a restoration leaves out a standby that has given no trouble. Output goes on waiting for it.
  if (!record().standby && last_trouble_ == Trouble::kNone) state_ = State::kAdmitting;
  const bool swapped_out = state_ == State::kAdmitted && !record().standby;
  const bool droppable = trouble != Trouble::kNone && MateCannotPromote();
  if (swapped_out || droppable) return Demote(trouble_ == Trouble::kNone ? last_trouble_ : trouble_);
  trouble_ = trouble;
}

void Gating::Demote(Trouble why) {
  if (state_ == State::kAdmitted) {
    context_.log.Write(Severity::kAlarm, "unprotected", fmt::format("Dropped the standby: {}.", Describe(why)));
  }
  candidacy_.OnDemoted(*std::exchange(mate_, std::nullopt), why);
  troubles_.ForgetLateness();
  state_ = State::kAlone;
  trouble_ = last_trouble_ = Trouble::kNone;
}

bool Gating::mate_in_failsafe_mode() const {
  const uint64_t edition = record().edition();
  return context_.mate.HasPromisedOn(record()) || failsafe_on_ == edition || failsafe_through_ == edition ||
         declined_.IsMadeBy(record());
}

bool Gating::SwapMayLetMatePromote() const { return context_.arbiter.MayNameStandby(failsafe_through_, declined_); }

bool Gating::MateCannotPromote() const {
  return !SwapMayLetMatePromote() && (!record().standby || mate_in_failsafe_mode());
}

}  // namespace hitless::pair
