#include "mailbox/commit_reports.h"

namespace hitless::mailbox {

// It reveals nothing of the present lineage, so it does not wait at the gate.
std::optional<frame::Refusal> PassOnReport(const Connections& connections, const Connection& asker,
                                           const frame::AskCommits& question, Outbox& outbox) {
  constexpr Duration kSilence = 500ms;
  if (outbox.Backlog(asker.id) > 4 * frame::kMaxCredit)
    return frame::Refusal{frame::Fault::kOverrun, "it reads no answers"};
  frame::CommitsReported answer{question.reading};
  const auto can_report = [&](const auto& entry) {
    const Connection& other = *entry.second;
    return &other != &asker && other.application == asker.application;
  };
  const auto next = std::find_if(connections.upper_bound(question.after), connections.end(), can_report);
  if (next != connections.end()) {
    const Connection& other = *next->second;
    const bool has_reported = other.commits.lineage == question.lineage;
    answer.by = other.id;
    answer.is_awaited = !(has_reported && other.commits.is_final) && other.last_heard + kSilence > asker.last_heard;
    if (has_reported) answer.report = other.commits.report;
  }
  Bytes encoded;
  AppendRecord(encoded, answer);
  outbox.SendNow(asker.id, encoded);
  return std::nullopt;
}

}  // namespace hitless::mailbox
