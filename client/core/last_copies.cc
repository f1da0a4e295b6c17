#include "core/last_copies.h"

namespace hitless::client {

void LastCopies::OnLoss(bool was_confirmed) {
  if (!was_confirmed) return Doubt();
  if (inbox_.losses_waiting() == 0) sure_since_ = silences_.count();
}

void LastCopies::Doubt() {
  sure_since_.reset();
  question_.reset();
}

void LastCopies::Flush(Link* primary) {
  if (inbox_.losses_waiting() == 0 || !are_held() || silences_.is_silent() || primary == nullptr) return;
  const Question due{primary, primary->generation(), silences_.count()};
  if (std::exchange(question_, due) == due) return;
  const frame::AskKept question{++questions_};
  if (primary->role().revision < frame::AskKept::kRevision) return OnAnswer({question.number});
  AppendRecord(primary->output(), question);
}

void LastCopies::OnAnswer(const frame::Kept& answer) {
  if (!question_ || answer.number != questions_) return;
  for (const mailbox::KeptLineage& kept : answer.lineages) inbox_.LeaveLostMessagesTo(kept);
  inbox_.FlagLostMessages();
  sure_since_ = std::exchange(question_, std::nullopt)->silences;
}

}  // namespace hitless::client
