#include "core/last_copies.h"

namespace hitless::client {
namespace {

constexpr Duration kWhileSendsAreInDoubt = 50ms;

}  // namespace

void LastCopies::OnLoss(bool was_confirmed) {
  if (!was_confirmed) return Doubt();
  if (inbox_.losses_waiting() == 0) sure_since_ = silences_.count();
}

void LastCopies::Doubt() {
  sure_since_.reset();
  question_.reset();
}

void LastCopies::Flush(Instant now, Link* primary) {
  const bool is_due = (inbox_.losses_waiting() > 0 && are_held()) || (!sends_.empty() && now >= ask_of_sends_at_);
  if (!is_due || silences_.is_silent() || primary == nullptr) return;
  const Question due{primary, primary->generation(), silences_.count()};
  if (std::exchange(question_, due) == due) return;
  ask_of_sends_at_ = now + kWhileSendsAreInDoubt;
  const frame::AskKept question{++questions_};
  if (primary->role().revision < frame::AskKept::kRevision)
    return OnAnswer({.number = question.number, .is_final = true});
  AppendRecord(primary->output(), question);
}

void LastCopies::OnAnswer(const frame::Kept& answer) {
  if (!question_ || answer.number != questions_) return;
  const uint64_t silences = std::exchange(question_, std::nullopt)->silences;
  sends_.OnAnswer(answer);
  if (!are_held()) return;
  for (const mailbox::KeptLineage& kept : answer.lineages) inbox_.LeaveLostMessagesTo(kept);
  inbox_.FlagLostMessages();
  sure_since_ = silences;
}

}  // namespace hitless::client
