#include "judge/messages/workers.h"

#include <algorithm>
#include <map>
#include <set>

#include "application/entries.h"
#include "judge/evidence/binary_file.h"

namespace hitless::judge {
namespace {

using peer::Record;

struct Outcome {
  uint32_t last_generation = 0;
  std::map<uint64_t, uint64_t> last_commit;  // By tenure: confirmed to it, or shown to another by a checkpoint.
  std::set<uint64_t> deposed;
};

Outcome FindOutcome(const Run& run) {
  Outcome outcome;
  const auto note = [&](uint64_t tenure, uint64_t commit) {
    outcome.last_commit[tenure] = std::max(outcome.last_commit[tenure], commit);
  };
  for (const std::filesystem::path& path : run.application_records) {
    BinaryFile<Record> file(path);
    uint64_t tenure = 0;
    while (const Record* record = file.Next()) {
      const peer::Entry& entry = record->entry;
      if (entry.kind == drill::kResumed) {
        tenure = entry.id;
        outcome.last_generation = std::max(outcome.last_generation, entry.protocol);
      }
      if (tenure == 0) throw std::runtime_error(path.string() + " is not a tenure's record");
      if (entry.kind == drill::kResumed || entry.kind == drill::kInherited) note(entry.due_ns, entry.size);
      if (entry.kind == drill::kCommitConfirmed) note(tenure, entry.id);
      if (entry.kind == drill::kDeposed) outcome.deposed.insert(tenure);
    }
  }
  return outcome;
}

// One tenure's record, read an entry at a time.
class Reader {
 public:
  Reader(const std::filesystem::path& path, Outcome& outcome) : file_(path), next_(file_.Next()) {
    if (next_ == nullptr) return;  // It was killed at birth.
    // Nobody came after a tenure that lasted to the end, to do its work again.
    const bool lasted = next_->entry.protocol == outcome.last_generation && !outcome.deposed.contains(next_->entry.id);
    last_commit_ = lasted ? UINT64_MAX : outcome.last_commit[next_->entry.id];
  }

  int64_t time_ns() const { return next_ != nullptr ? next_->time_ns : INT64_MAX; }

  void EnterNext(Ledger& ledger) {
    if (next_->entry.kind == drill::kCommitAsked) asked_ = next_->entry.id;
    asked_ < last_commit_ ? ledger.Enter(*next_, host_) : ledger.EnterUncommitted(*next_);
    next_ = file_.Next();
  }

 private:
  const std::string host_ = "application";
  BinaryFile<Record> file_;
  const Record* next_;
  uint64_t asked_ = 0;
  uint64_t last_commit_ = 0;
};

}  // namespace

// An association passes from one record to another, so they are merged by time.
void ReadWorkers(const Run& run, Ledger& ledger) {
  Outcome outcome = FindOutcome(run);
  std::multimap<int64_t, std::unique_ptr<Reader>> readers;
  for (const std::filesystem::path& path : run.application_records) {
    auto reader = std::make_unique<Reader>(path, outcome);
    readers.emplace(reader->time_ns(), std::move(reader));
  }
  while (!readers.empty() && readers.begin()->first != INT64_MAX) {
    auto earliest = readers.extract(readers.begin());
    earliest.mapped()->EnterNext(ledger);
    earliest.key() = earliest.mapped()->time_ns();
    readers.insert(std::move(earliest));
  }
}

}  // namespace hitless::judge
