#include "mailbox/commit_reports.h"

namespace hitless::mailbox {
namespace {

bool IsHeard(const Connection& other, const Connection& asker) {
  constexpr Duration kSilence = 500ms;
  return other.last_heard + kSilence > asker.last_heard;
}

}  // namespace

// It reveals nothing of the present lineage, so it does not wait at the gate.
std::optional<frame::Refusal> PassOnReport(const Connections& connections, const Connection& asker,
                                           const frame::AskCommits& question, Outbox& outbox) {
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
    answer.is_awaited = !(has_reported && other.commits.is_final) && IsHeard(other, asker);
    if (has_reported) answer.report = other.commits.report;
  }
  Bytes encoded;
  AppendRecord(encoded, answer);
  outbox.SendNow(asker.id, encoded);
  return std::nullopt;
}

// A silent reader goes on only if it still owns the mailbox. One that owns it, and has yet to reach this primary, may
// have any claim.
frame::AskKept WithClaims(const Connections& connections, const Position* position, const Connection& asker,
                          frame::AskKept question) {
  if (question.in_doubt.empty()) return question;
  bool is_reader_away = position != nullptr && (position->owner != InstanceId{} || !position->seats.empty());
  for (const auto& [id, other] : connections) {
    if (other->application != asker.application) continue;
    if (other->attachment && other->attachment->share().seat == 0) is_reader_away = false;
    const bool counts = other->claim.lineage && id != asker.id && (other->attachment || IsHeard(*other, asker));
    if (counts && std::ranges::count(question.in_doubt, *other->claim.lineage) > 0)
      question.claims.push_back(other->claim);
  }
  if (is_reader_away) question.claims.push_back({question.in_doubt.front(), /*is_announced=*/false});
  return question;
}

}  // namespace hitless::mailbox
