#include "core/inspections.h"

namespace hitless::client {

Figures FiguresIn(const frame::Inspected& answer) {
  Figures figures{answer.peer_window, answer.unacknowledged_chunks, answer.queued_bytes, answer.unread_bytes,
                  answer.fragment_size};
  for (const frame::Inspected::Path& path : answer.paths) {
    using std::chrono::ceil, std::chrono::microseconds;
    figures.paths.push_back({path.address.ToString(), path.primary, path.confirmed, path.up,
                             ceil<microseconds>(path.round_trip), ceil<microseconds>(path.rto), path.congestion_window,
                             path.mtu});
  }
  return figures;
}

Status Inspections::Ask(AssociationId id, frame::Inspected& answer) {
  const auto [question, is_new] = questions_.try_emplace(id);
  if (is_new) unwritten_.push_back(id);
  if (!question->second) return Status::kTimedOut;
  answer = *std::move(question->second);
  questions_.erase(question);
  return answer.paths.empty() ? Status::kNoAssociation : Status::kOk;
}

void Inspections::OnAnswer(const frame::Inspected& answer) {
  if (const auto question = questions_.find(answer.association); question != questions_.end())
    question->second = answer;
}

void Inspections::Rewind() {
  unwritten_.clear();
  for (const auto& [id, answer] : questions_) {
    if (!answer) unwritten_.push_back(id);
  }
}

void Inspections::Write(Bytes& output) {
  for (const AssociationId id : unwritten_) AppendRecord(output, frame::Inspect{id});
  unwritten_.clear();
}

}  // namespace hitless::client
