// How the server puts off the second half of workers' commits. See journal/commits-beside-shards.md.
#include "mailbox/requests.h"
#include "mailbox/server.h"
#include "sctp/engine.h"

namespace hitless::mailbox {

std::optional<frame::Refusal> Server::OnCommit(Requests& requests, const frame::Commit& commit, ReadFrame& read) {
  // The host limits a turn by the time that its input takes, and does not see what is put off.
  constexpr size_t kMostUnfinished = kMiB;
  if (!service_->engine.deals() || !requests.IsIndependent(commit) || unfinished_bytes_ >= kMostUnfinished) {
    FinishCommits();
    return requests.Execute(commit, read.payloads);
  }
  const RequestNumber before = requests.last();
  std::optional<frame::Refusal> refusal = requests.Begin(commit, read.payloads);
  if (requests.last() == before) return refusal;
  unfinished_bytes_ += read.fields.size();
  unfinished_commits_.push_back({&requests, std::move(read)});
  return std::nullopt;
}

void Server::FinishCommitsWhile(const auto& may_finish) {
  const auto expect = [this](size_t place) {
    if (place >= unfinished_commits_.size()) return;
    unfinished_commits_[place].requests->ExpectFinish(unfinished_commits_[place].commit());
  };
  for (expect(0); !unfinished_commits_.empty(); unfinished_commits_.pop_front()) {
    expect(1);
    const UnfinishedCommit& oldest = unfinished_commits_.front();
    if (!may_finish(oldest)) return;
    oldest.requests->Finish(oldest.commit());
    unfinished_bytes_ -= oldest.read.fields.size();
  }
}

void Server::FinishCommits() {
  FinishCommitsWhile([](const UnfinishedCommit&) { return true; });
}

void Server::FinishCommitsBesideShards() {
  FinishCommitsWhile([](const UnfinishedCommit& each) { return each.requests->FinishesWithinMailbox(each.commit()); });
}

}  // namespace hitless::mailbox
