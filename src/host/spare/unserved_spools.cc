#include "host/spare/unserved_spools.h"

#include "host/daemon/ownership.h"
#include "host/spool/disk_folder.h"
#include "spool/file.h"

namespace hitless::host {

void UnservedSpools::OnReading(const std::string& pair, const pair::Reading& reading) {
  living_.erase(pair);
  if (reading.record && reading.record->arbiter == reading.arbiter) living_[pair] = reading.record->lineage;
}

std::map<std::string, size_t> UnservedSpools::Count(const std::optional<std::filesystem::path>& served) const {
  std::map<std::string, size_t> counts;
  const auto add = [&](const std::filesystem::path& folder, const std::string& pair) {
    if (folder != served) counts[pair] += CountIn(folder, pair);
  };
  add(state_dir_, ReadOwner(state_dir_).value_or(""));
  std::error_code error, unknown;
  for (std::filesystem::directory_iterator entry(SpareFolder(state_dir_), error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string pair = entry->path().filename();
    if (IsName(pair) && entry->is_directory(unknown)) add(entry->path(), pair);
  }
  return counts;
}

// Every reclaim leaves a provisional spool, which matters only once its lineage has ended.
size_t UnservedSpools::CountIn(const std::filesystem::path& folder, const std::string& pair) const {
  DiskFolder spools(SpoolPath(folder));
  const auto living = living_.find(pair);
  return std::ranges::count_if(spools.List().value_or(std::vector<std::string>{}), [&](const std::string& name) {
    const std::optional<spool::SpoolId> id = spool::IdOfFile(name);
    if (!id) return false;
    const spool::Index head = spool::ReadHead(spools, *id);
    const bool lives_on = living != living_.end() && living->second == head.label.lineage;
    return !head.is_empty() && !head.is_spent() && !(head.label.provisional && lives_on);
  });
}

}  // namespace hitless::host
