#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <vector>

namespace hitless::exec {

// Tells which reads a write has passed on, as an STP's do, by their content (see ContentOf).
class RelayedReads {
 public:
  using Ordinal = uint64_t;  // as in Balance

  void OnRead(uint64_t content);
  void OnWritten(uint64_t content) { written_.push_back(content); }
  // It has been told of each read that came before those writes. Nobody will ask about a read before `oldest`.
  void Close(Ordinal oldest);
  bool Has(Ordinal read) const { return read - first_ < reads_.size() && reads_[read - first_].is_relayed; }

 private:
  struct Read {
    uint64_t content = 0;
    bool is_relayed = false;
  };

  Ordinal first_ = 1;
  std::deque<Read> reads_;
  absl::btree_set<std::pair<uint64_t, Ordinal>> unrelayed_;
  std::vector<uint64_t> written_;
};

}  // namespace hitless::exec
