#include "core/restoration.h"

namespace hitless::client {

void Restoration::OnCommit(const Result& result) {
  if (!takes_commits()) return;
  state_ = result ? State::kCommitting : State::kDue;
  last_commit_ = result.ticket;
}

void Restoration::OnResumed(Resumed& resumed, const Inbox& inbox) {
  const bool is_restored = state_ != State::kDue && inbox.Acceptance(last_commit_) == Status::kOk;
  // A sole owner's state is the whole application's, so what a twin has stored since is newer.
  const auto has_checkpoint = [](const auto& each) { return !each.checkpoint.empty(); };
  const bool has_state =
      has_checkpoint(resumed) || !resumed.table.empty() || std::ranges::any_of(resumed.associations, has_checkpoint);
  if (is_restored || (resumed.workers == 0 && has_state)) state_ = State::kDone;
  if (state_ == State::kDone) return;
  state_ = State::kDue;
  ++tries_;
  resumed.fresh = true;
}

}  // namespace hitless::client
