#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "hitless/types.h"

namespace hitless::drill {

// Translates between the library's associations and the indices that the schedules and the records use.
class Directory {
 public:
  // The table has the format of the reference peer's --associations. Throws if it cannot be read.
  explicit Directory(const std::string& table);

  // These three return the index, or peer::kEveryAssociation for a stranger.
  uint32_t Open(const client::Up& up);
  uint32_t Learn(const client::Up& up);  // Of an association that takes no sends.
  uint32_t IndexOf(client::Association association) const;

  // Returns false if its index has been opened again since.
  bool Close(client::Association association);
  void CloseAll();

  client::Association OpenAt(uint32_t index) const { return open_[index]; }  // 0 if it is closed.
  size_t size() const { return open_.size(); }
  size_t CountOpen() const;

 private:
  std::map<std::pair<std::string, uint16_t>, uint32_t> by_address_;
  absl::flat_hash_map<client::Association, uint32_t> indices_;  // Ended ones too: their events may come late.
  std::vector<client::Association> open_;
};

}  // namespace hitless::drill
