#include "spool/named_commits.h"

namespace hitless::spool {

void NamedCommits::Add(LogStamp batch, std::string application, mailbox::ReleasedNames names) {
  latest_.push_back({batch, std::move(application), std::move(names)});
}

void NamedCommits::OnRevealed(LogStamp through) {
  for (; !latest_.empty() && latest_.front().stamp <= through; latest_.pop_front())
    revealed_[latest_.front().application].AddAll(latest_.front().names);
}

void NamedCommits::Settle(LogStamp end) {
  OnRevealed(end);
  latest_.clear();
}

ConsumedById NamedCommits::Of(const std::string& application) const {
  ConsumedById consumed;
  if (const auto found = revealed_.find(application); found != revealed_.end()) consumed.revealed = found->second;
  for (const OfBatch& batch : latest_) {
    if (batch.application == application) consumed.latest.AddAll(batch.names);
  }
  return consumed;
}

}  // namespace hitless::spool
