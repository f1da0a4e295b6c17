#include "application/names.h"

#include <fstream>
#include <map>

#include "application/entries.h"

namespace hitless::drill {
namespace {

std::filesystem::path NamesPath(const std::filesystem::path& records, uint64_t tenure) {
  return records / (std::to_string(tenure) + ".names");
}

void ForEachRecord(const std::filesystem::path& path, auto&& take) {
  std::ifstream file(path, std::ios::binary);
  for (peer::Record record; file.read(reinterpret_cast<char*>(&record), sizeof record);) take(record);
}

// By tenure: its last commit that was confirmed to it, or that a checkpoint has shown to another.
std::map<uint64_t, uint64_t> FindLastCommits(const std::filesystem::path& records) {
  std::map<uint64_t, uint64_t> last;
  const auto note = [&](uint64_t tenure, uint64_t commit) { last[tenure] = std::max(last[tenure], commit); };
  for (const auto& file : std::filesystem::directory_iterator(records)) {
    const std::filesystem::path& path = file.path();
    if (path.extension() != ".record") continue;
    const uint64_t tenure = std::stoull(path.stem());
    ForEachRecord(path, [&](const peer::Record& record) {
      const peer::Entry& entry = record.entry;
      if (entry.kind == kCommitConfirmed) note(tenure, entry.id);
      if (entry.kind == kResumed || entry.kind == kSpooled) note(entry.due_ns, entry.size);
    });
  }
  return last;
}

}  // namespace

Names::Names(std::filesystem::path records, uint64_t tenure)
    : records_(std::move(records)), tenure_(tenure), file_(NamesPath(records_, tenure)) {}

// The file borrows the layout of a record, with the commit in place of the time.
bool Names::Add(const client::MessageName& name, uint64_t commit) {
  if (!Insert(name)) return false;
  file_.Add(static_cast<int64_t>(commit),
            {static_cast<int64_t>(name.lineage), name.tsn, name.local_tag, name.peer_tag});
  return true;
}

void Names::Inherit() {
  for (const auto& [tenure, last] : FindLastCommits(records_)) {
    if (tenure == tenure_) continue;
    ForEachRecord(NamesPath(records_, tenure), [&, last = last](const peer::Record& record) {
      const auto& [lineage, tsn, local_tag, peer_tag] =
          std::tie(record.entry.due_ns, record.entry.id, record.entry.association, record.entry.size);
      if (static_cast<uint64_t>(record.time_ns) <= last)
        Insert({static_cast<uint64_t>(lineage), local_tag, peer_tag, tsn});
    });
  }
}

bool Names::Insert(const client::MessageName& name) {
  auto bit = pages_[{name.lineage, name.local_tag, name.peer_tag, name.tsn / kPage}][name.tsn % kPage];
  const bool is_new = !bit;
  bit = true;
  return is_new;
}

}  // namespace hitless::drill
