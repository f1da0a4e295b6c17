#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <optional>

#include "application/record_file.h"
#include "hitless/types.h"

namespace hitless::drill {

// The names of the messages and failure notices that the application has had, so that it can drop a repeat from a
// spool.
//
// A real application would keep them in its database. This one writes a file beside each tenure's record, and counts an
// earlier tenure's names as far as its commits are known to have taken effect.
class Names {
 public:
  Names(std::filesystem::path records, uint64_t tenure);

  static client::MessageName OfNotice(const client::SendFailed& failed) { return {.tsn = failed.context}; }

  // `commit` is the one that will cover it. Returns whether it is new.
  bool Add(const client::MessageName& name, uint64_t commit);
  void Flush() { file_.Flush(); }
  // Reads what the other tenures have had. This one's record must have been flushed.
  void Inherit();

 private:
  static constexpr uint64_t kPage = 512;  // TSNs

  bool Insert(const client::MessageName& name);

  std::filesystem::path records_;
  uint64_t tenure_;
  RecordFile file_;
  absl::flat_hash_map<std::tuple<uint64_t, uint32_t, uint32_t, uint64_t>, std::bitset<kPage>> pages_;
};

}  // namespace hitless::drill
