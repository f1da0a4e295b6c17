// What an application does differently as one of several workers. application.cc has the rest.
#include "site/application.h"

namespace hitless::sim {

// An association's checkpoint is all that can show a successor that a transaction was real, and it goes with the Down.
// So the last events of an association are in no transaction. They count as soon as all before them do, like a write
// to a database that may be repeated, and are consumed afterwards.
void Application::ConsumeLastWords() {
  if (last_words_.empty() || !consumed_.empty()) return;
  if (!unaccepted_.empty()) {
    last_words_wait_for_ = last_words_wait_for_.value_or(unaccepted_.back().ticket);
    if (unaccepted_.front().ticket <= *last_words_wait_for_) return;
  }
  std::vector<client::Progress> progress;
  for (const client::Event& event : last_words_) {
    progress.push_back({event.association(), event.sequence});
    ledger_.OnLastWord(owner_since_, event);
  }
  const client::Result result = core_.CommitProgress(progress, {}, std::nullopt);
  if (!result) return;
  NoteCommit(result.ticket);
  for (const client::Event& event : std::exchange(last_words_, {})) {
    if (const auto letter = LetterIn(event)) unaccepted_last_words_.emplace_back(result.ticket, *letter);
  }
}

void Application::SettleLastWords(client::Ticket settled) {
  for (auto& words = unaccepted_last_words_; !words.empty() && words.front().first <= settled; words.pop_front()) {
    if (core_.Acceptance(words.front().first) == client::Status::kOk) ledger_.OnLastWordCommitted(words.front().second);
  }
}

client::Result Application::CommitShare(std::span<const client::Outgoing> sends, ByteView checkpoint,
                                        ByteView changes) {
  std::map<client::Association, uint64_t> through;
  for (const client::Outgoing& send : sends) {
    if (streams_.contains(send.association)) through[send.association];
  }
  for (const client::Event& event : consumed_) through[event.association()] = event.sequence;
  std::vector<client::Progress> progress;
  touched_.clear();
  for (const auto& [association, sequence] : through) {
    progress.push_back({association, sequence, checkpoint});
    touched_.push_back(association);
  }
  return core_.CommitProgress(progress, sends, std::nullopt, changes);
}

}  // namespace hitless::sim
