#include "judge/messages/records.h"

#include <fmt/core.h>

#include <deque>
#include <numeric>
#include <set>

#include "application/entries.h"
#include "judge/evidence/binary_file.h"
#include "judge/messages/tenures.h"
#include "judge/messages/workers.h"

namespace hitless::judge {
namespace {

using peer::Kind;
using peer::Record;

void ReadReferencePeer(const std::vector<std::filesystem::path>& paths, const std::string& host,
                       const std::vector<uint32_t>& associations, Ledger& ledger) {
  for (const std::filesystem::path& path : paths) {
    BinaryFile<Record> file(path);
    while (const Record* record = file.Next()) {
      if (record->entry.kind == Kind::kLaunched) {
        ledger.EnterRelaunch(associations, TimeOf(record->time_ns));
      } else if (record->entry.kind == Kind::kAbort && record->entry.association == peer::kEveryAssociation) {
        for (const uint32_t association : associations) {
          ledger.Enter({record->time_ns, {.association = association, .kind = Kind::kAbort}}, host);
        }
      } else {
        ledger.Enter(*record, host);
      }
    }
  }
}

bool IsOfLivingLineage(const peer::Entry& entry) { return entry.kind == Kind::kUp || entry.kind == drill::kSpooled; }

// Holds a tenure's records back until it is known whether their commit took effect.
class TenureReader {
 public:
  TenureReader(const Run& run, const Tenure& tenure, Ledger& ledger) : run_(run), tenure_(tenure), ledger_(ledger) {}

  void Read() {
    BinaryFile<Record> file(tenure_.path);
    while (const Record* record = file.Next()) {
      if (!tenure_.Covers(*record) || IsHeirsBusiness(record->entry)) continue;
      NoteLoss(record->entry);
      if (record->entry.kind != drill::kCommitConfirmed) {
        open_.push_back(*record);
      } else if (!tenure_.inherited || record->entry.id <= *tenure_.inherited) {
        // An instance that was paused hears late of a commit that its twin has long built on.
        Settle(record->entry.id, std::min(TimeOf(record->time_ns), tenure_.succeeded));
      } else {
        ledger_.findings().Add(Defect::kCommitForgotten, 1, [&] {
          return fmt::format("confirmed at {:.4f} s", run_.SecondsInto(TimeOf(record->time_ns)));
        });
      }
    }
    Settle(tenure_.inherited.value_or(0), tenure_.succeeded);
    for (const Record& record : open_) {
      const bool needs_commit = tenure_.inherited || ((run_.application_is_local || tenure_.followed_by_spool) &&
                                                      record.entry.kind == Kind::kReceived);
      needs_commit ? ledger_.EnterUncommitted(record) : ledger_.Enter(record, host_);
      if (tenure_.until != kNever) ledger_.EnterPassedOver(record);
    }
  }

 private:
  // A fork begins with its library's notices. Earlier sends were taken over by the heir, or never took effect.
  bool IsHeirsBusiness(const peer::Entry& entry) {
    in_new_lineage_ = in_new_lineage_ || IsOfLivingLineage(entry);
    if (in_new_lineage_) return false;
    if (entry.kind == Kind::kSent) own_sends_.emplace(entry.association, entry.id);
    return entry.kind == Kind::kSendFailed && !own_sends_.contains({entry.association, entry.id});
  }

  // From Lost until the next lineage's first event, the notices are the library's own, and need no commit.
  void NoteLoss(const peer::Entry& entry) {
    between_lineages_ = entry.kind == drill::kStateLost || (between_lineages_ && !IsOfLivingLineage(entry));
    if (between_lineages_ && entry.kind == Kind::kSendFailed) ledger_.EnterReturnedSend(entry);
  }

  void Settle(uint64_t commit, Time time) {
    for (; settled_ < commit && !open_.empty(); open_.pop_front()) {
      Record& record = open_.front();
      if (record.entry.kind == drill::kCommitAsked) {
        settled_ = record.entry.id;
        continue;
      }
      if (run_.application_is_local && record.entry.kind == Kind::kReceived) {
        record.time_ns = time.time_since_epoch().count();
      }
      ledger_.Enter(record, host_);
    }
  }

  const Run& run_;
  const Tenure& tenure_;
  Ledger& ledger_;
  const std::string host_ = run_.application_is_local ? Ledger::kEitherMachine : "application";
  std::deque<Record> open_;
  uint64_t settled_ = 0;
  bool between_lineages_ = false;
  bool in_new_lineage_ = !tenure_.forked;
  std::set<std::pair<uint32_t, uint64_t>> own_sends_;  // Until then.
};

}  // namespace

void ReadPeers(const Run& run, Ledger& ledger) {
  for (const Peer& peer : run.peers) ReadReferencePeer(peer.records, peer.name, peer.associations, ledger);
}

void ReadApplication(const Run& run, Ledger& ledger) {
  if (run.subject == "baseline" || run.application_is_peer) {
    std::vector<uint32_t> all(run.associations());
    std::iota(all.begin(), all.end(), 0);
    return ReadReferencePeer(run.application_records, Ledger::kEitherMachine, all, ledger);
  }
  if (run.has_workers) return ReadWorkers(run, ledger);
  for (const Tenure& tenure : FindTenures(run)) {
    if (tenure.is_cold_start) ledger.EnterFreshStart();
    TenureReader(run, tenure, ledger).Read();
  }
}

}  // namespace hitless::judge
