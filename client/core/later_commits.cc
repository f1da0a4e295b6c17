#include "core/later_commits.h"

namespace hitless::client {
namespace {

// Whether the report has the state of an ownership that had not ended before the spool's copy was made.
bool IsCurrent(const CommitReport& report, const mailbox::frame::SpoolOpened& opened) {
  const Tenure& tenure = report.tenure;
  const mailbox::SpoolSummary& summary = opened.summary;
  if (!report.is_kept || tenure.is_deposed) return false;
  if (summary.owner == tenure.instance || summary.seating.Find(tenure.instance) != nullptr) return true;
  if (opened.is_fork) return false;  // The numbers of two branches say nothing about each other.
  return tenure.workers > 0 ? summary.seating.generation <= tenure.generation : summary.last_request <= tenure.accepted;
}

}  // namespace

LaterCommits::LaterCommits(const mailbox::frame::SpoolOpened& opened, CommitReport own,
                           std::vector<CommitReport> others)
    : checkpoint_(opened.summary.checkpoint) {
  const mailbox::InstanceId reader = own.tenure.instance;
  std::vector<CommitReport> reports = std::move(others);
  std::erase_if(reports, [&](const CommitReport& report) { return report.tenure.instance == reader; });
  reports.push_back(std::move(own));
  std::ranges::stable_sort(reports, {}, [](const CommitReport& report) { return report.tenure.order(); });

  const CommitReport* latest = nullptr;
  auto known = std::pair(opened.summary.seating.generation, opened.summary.last_request);  // how far some state reaches
  for (const CommitReport& report : reports) {
    if (!IsCurrent(report, opened)) continue;
    latest = &report;
    known = std::max(known, report.tenure.order());
  }
  for (const CommitReport& report : reports) {
    const Tenure& tenure = report.tenure;
    returned_.insert(report.returned.begin(), report.returned.end());
    // A sole owner's state is the whole application's, so a later owner's replaces it.
    const bool stands = tenure.workers > 0 ? report.is_kept : &report == latest;
    if (stands && IsCurrent(report, opened)) TakeState(report, opened.summary, tenure.instance == reader);
    if (stands) consumed_.AddAll(report.written_off);
    // A message must come again if all that came of it is lost.
    if (stands || !tenure.has_state || tenure.order() <= known) consumed_.AddAll(report.accepted);
  }
}

// Nothing orders the workers' commits of the checkpoint that they share.
void LaterCommits::TakeState(const CommitReport& report, const mailbox::SpoolSummary& summary, bool is_own) {
  if (report.tenure.workers == 0) checkpoint_ = report.checkpoint;
  for (const auto& [tags, bytes] : report.association_checkpoints) association_checkpoints_[tags] = {bytes, is_own};
  // Another worker may have changed the same keys after a commit that the copy has.
  const mailbox::Seat* const seat = summary.seating.Find(report.tenure.instance);
  for (const OpenChanges& changes : report.changes) {
    if (seat == nullptr || changes.request > seat->last_request) Append(changes_, changes.packed);
  }
}

const LaterCommits::Checkpoint* LaterCommits::CheckpointOf(uint64_t tags) const {
  const auto found = association_checkpoints_.find(tags);
  return found == association_checkpoints_.end() ? nullptr : &found->second;
}

}  // namespace hitless::client
