#include "core/report_exchange.h"

#include "mailbox/seal.h"

namespace hitless::client {
namespace {

constexpr Duration kPatienceForReports = 1s;
constexpr Duration kPatienceForApplication = 10s;
constexpr Duration kForWorkersToConnect = 300ms;
constexpr Duration kBetweenRounds = 50ms;

}  // namespace

void Reporter::NoteSuccession(const Session& session) {
  const std::optional<Succession> succession = session.succession();
  if (!succession) return;
  const std::pair latest(session.lineage(), *succession);
  if (std::exchange(succession_, latest) != latest) succession_told_on_.clear();
}

// The gateway keeps one report for each connection, and only that for an earlier lineage's spool may be replaced.
void Reporter::ReportSuccession(Link& link, std::optional<uint64_t>& told_on) {
  if (!succession_ || !link.role().serving || link.role().lineage == succession_->first) return;
  if (const std::optional<Lineage>& offer = link.role().spool) {
    const bool is_earlier = offer->first_epoch < succession_->first.first_epoch;
    told_on = is_earlier ? std::nullopt : std::optional(link.connection());
  } else if (std::exchange(told_on, link.connection()) != link.connection()) {
    frame::ReportCommits given{succession_->first};
    Encoder{given.report}(succession_->second);
    AppendRecord(link.output(), given);
  }
}

void Reporter::OnDeposed(const Session& owner) {
  NoteSuccession(owner);
  if (deposals_.empty() || deposals_.back().first != owner.lineage()) deposals_.emplace_back(owner.lineage(), Tenure{});
  Tenure& last = deposals_.back().second;
  const bool had_state = std::exchange(last, owner.tenure()).has_state;
  last.has_state |= had_state;
  if (deposals_.size() > mailbox::Seals::kMost) deposals_.pop_front();
}

bool Reporter::IsOpen(const Lineage& lineage) const {
  return std::ranges::count(losses_, lineage, &LostOwnership::lineage) > 0 &&
         (inbox_.HasOwnWaitingOf(lineage) || !last_copies_.empty());
}

void Reporter::WatchApplication(Instant now, bool is_awaited) {
  const std::pair progress(inbox_.taken(), inbox_.settled());
  if (std::exchange(progress_, progress) != progress || !is_awaited) idle_since_ = kNever;
  idle_since_ = std::min(idle_since_, now);
  has_hung_ = now - idle_since_ >= kPatienceForApplication;
  last_copies_.SetApplicationHung(has_hung_);
}

void Reporter::Flush(Instant now, std::span<Link> links) {
  const auto awaits_application = [&](const Link& link) { return link.role().spool && IsOpen(*link.role().spool); };
  WatchApplication(now, std::ranges::any_of(links, awaits_application));
  given_.resize(links.size());
  succession_told_on_.resize(links.size());
  for (size_t endpoint = 0; endpoint < links.size(); ++endpoint) {
    Link& link = links[endpoint];
    ReportSuccession(link, succession_told_on_[endpoint]);
    const std::optional<Lineage>& offer = link.role().spool;
    const Given due{link.generation(), offer, offer && (has_hung_ || !IsOpen(*offer)),
                    offer && inbox_.HasOwnWaitingOf(*offer)};
    if (std::exchange(given_[endpoint], due) == due || !offer) continue;
    frame::ReportCommits given{*offer, due.is_final};
    const CommitReport report = ReportOn(*offer);
    if (report.tenure.instance != mailbox::InstanceId{} && EncodedSize(report) <= frame::ReportCommits::kMaxReport)
      Encoder{given.report}(report);
    AppendRecord(link.output(), given);
  }
}

CommitReport Reporter::ReportOn(const Lineage& lineage) const {
  const auto loss = std::ranges::find(losses_, lineage, &LostOwnership::lineage);
  if (loss == losses_.end()) {
    const auto deposal = std::ranges::find(deposals_, lineage, &std::pair<Lineage, Tenure>::first);
    if (deposal == deposals_.end()) return {};
    return {
        .tenure = deposal->second, .accepted = inbox_.had().Of(lineage), .returned = inbox_.SendsReturnedOf(lineage)};
  }
  CommitReport report{loss->tenure, /*is_kept=*/true, loss->checkpoint, {}, loss->changes, loss->accepted_messages};
  report.returned = inbox_.SendsReturnedOf(lineage);
  for (const mailbox::ReleasedNames::Range& range : inbox_.had().Of(lineage).messages) {
    const auto* const known = report.accepted.FindRange(range.tags, range.tsns.first);
    if (known == nullptr || *known != range) report.written_off.messages.push_back(range);
  }
  const bool is_at_work = inbox_.owner() && losses_.end() - loss == static_cast<ptrdiff_t>(inbox_.losses_waiting());
  const Tally* const tally = is_at_work ? inbox_.tally() : nullptr;
  for (const auto& [tags, bytes] : tally != nullptr ? tally->LastCheckpoints() : loss->association_checkpoints)
    report.association_checkpoints.push_back({tags, bytes});
  std::ranges::sort(report.association_checkpoints, {}, &CommitReport::Checkpoint::tags);
  return report;
}

ReportGathering::ReportGathering(Instant now, uint32_t reading, const Lineage& lineage, size_t workers,
                                 Instant served_since, std::vector<CommitReport> known)
    : question_{reading, lineage},
      workers_(workers),
      workers_due_at_(served_since + kForWorkersToConnect),
      ask_at_(now),
      give_up_at_(now + kPatienceForReports),
      reports_(std::move(known)) {}

void ReportGathering::Flush(Instant now, Link& link) {
  if (state_ == State::kAtEndOfRound) {
    if (std::exchange(is_one_at_work_, false)) give_up_at_ = now + kPatienceForReports;
    const bool lacks_some =
        std::exchange(is_one_awaited_, false) || (reports_.size() < workers_ && now < workers_due_at_);
    state_ = lacks_some && now < give_up_at_ ? State::kDue : State::kDone;
    ask_at_ = now + kBetweenRounds;
  }
  if (state_ != State::kDue || now < ask_at_) return;
  state_ = State::kAsked;
  AppendRecord(link.output(), question_);
}

void ReportGathering::OnAnswer(const frame::CommitsReported& answer) {
  if (state_ != State::kAsked) return;
  question_.after = answer.by;
  state_ = answer.by == ConnectionId{} ? State::kAtEndOfRound : State::kDue;
  is_one_awaited_ |= answer.is_awaited;
  CommitReport report;
  if (!DecodeFields(answer.report, report)) return;
  is_one_at_work_ |= answer.is_awaited;
  std::erase_if(reports_, [&](const CommitReport& one) { return one.tenure.instance == report.tenure.instance; });
  reports_.push_back(std::move(report));
}

}  // namespace hitless::client
