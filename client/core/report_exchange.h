#pragma once

#include "core/last_copies.h"
#include "core/session.h"

namespace hitless::client {

// Gives this instance's CommitReport to each primary that offers a spool. The spool's reader waits until that is final:
// until the application has worked off what the library had of that lineage, or has hung over it.
// A later lineage's primary that offers none yet is given this instance's last Succession.
class Reporter {
 public:
  Reporter(Inbox& inbox, const std::deque<LostOwnership>& losses, LastCopies& last_copies)
      : inbox_(inbox), losses_(losses), last_copies_(last_copies) {}

  void NoteSuccession(const Session& session);
  void OnDeposed(const Session& owner);
  void OnLastCopiesRead() { idle_since_ = kNever; }
  void Flush(Instant now, std::span<Link> links);
  CommitReport ReportOn(const Lineage& lineage) const;

 private:
  struct Given {
    uint64_t generation = 0;  // of the link
    std::optional<Lineage> lineage;
    bool is_final = false;
    bool has_notices_waiting = false;  // Nobody waits for those of a deposed twin, but it reports again.

    friend bool operator==(const Given&, const Given&) = default;
  };

  void ReportSuccession(Link& link, std::optional<uint64_t>& told_on);
  // Whether the application has yet to receive its Lost, and may commit more, or the notices that follow that.
  bool IsOpen(const Lineage& lineage) const;
  void WatchApplication(Instant now, bool is_awaited);

  Inbox& inbox_;
  const std::deque<LostOwnership>& losses_;
  LastCopies& last_copies_;
  std::deque<std::pair<Lineage, Tenure>> deposals_;  // the last in each of the latest lineages
  std::pair<Place, Ticket> progress_;                // the application's last event and request
  Instant idle_since_ = kNever;                      // while a spool waits for it
  bool has_hung_ = false;
  std::vector<Given> given_;  // by link
  std::optional<std::pair<Lineage, Succession>> succession_;
  std::vector<std::optional<uint64_t>> succession_told_on_;  // by link: the connection
};

// Fetches the other instances' reports for one reading of a spool, one at a time.
class ReportGathering {
 public:
  // So many `workers` beside the reader had a share of that lineage. They may be about to connect, if the present one
  // has been `served_since` a moment only.
  ReportGathering(Instant now, uint32_t reading, const Lineage& lineage, size_t workers, Instant served_since,
                  std::vector<CommitReport> known);

  void Flush(Instant now, Link& link);
  void OnAnswer(const frame::CommitsReported& answer);
  bool is_done() const { return state_ == State::kDone; }
  // Whether it will look at every instance again before it is done, unless it gives one up.
  bool is_waiting(Instant now) const { return is_one_awaited_ || (state_ == State::kDue && now < ask_at_); }
  const std::vector<CommitReport>& reports() const { return reports_; }

 private:
  enum class State : uint8_t { kDue, kAsked, kAtEndOfRound, kDone };

  State state_ = State::kDue;
  frame::AskCommits question_;
  size_t workers_;
  Instant workers_due_at_;
  Instant ask_at_;
  Instant give_up_at_;
  bool is_one_awaited_ = false;  // in this round
  bool is_one_at_work_ = false;  // That one has said so itself.
  std::vector<CommitReport> reports_;
};

}  // namespace hitless::client
