#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "pair/record.h"

namespace hitless::host {

// The spools of a machine that no gateway tells of: those of every pair but the one
// that it serves. It goes by the disk, since a pair's file may be gone while its spool is still there.
class UnservedSpools {
 public:
  explicit UnservedSpools(std::filesystem::path state_dir) : state_dir_(std::move(state_dir)) {}

  void OnReading(const std::string& pair, const pair::Reading& reading);
  // By pair. `served` is the state_dir of the gateway that runs, if one does.
  std::map<std::string, size_t> Count(const std::optional<std::filesystem::path>& served) const;

 private:
  size_t CountIn(const std::filesystem::path& folder, const std::string& pair) const;

  std::filesystem::path state_dir_;
  std::map<std::string, Lineage> living_;  // as each pair's arbiter last said
};

}  // namespace hitless::host
