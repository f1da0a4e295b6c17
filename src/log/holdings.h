#pragma once

#include <absl/container/btree_map.h>

#include "log/counters.h"
#include "log/range.h"

namespace hitless::log {

// The ranges that the mate has said it holds, as the primary checks them against its own state.
//
// A range is used only if its digest is that of the same entries here. So it does not matter which epoch the mate's
// copy is from, or where its history branched off: what the primary never had, or no longer has, is never named.
class Holdings {
 public:
  Holdings(const Replica& replica, Counters& counters) : replica_(replica), counters_(counters) {}

  void Add(const std::vector<QueueRanges>& piece, bool last);
  // Until then the mate is still reading its copies, and nothing may be moved out of them.
  bool complete() const { return complete_; }

  // A range that is the same on both nodes, as sctp::Reuser asks for it.
  struct Match {
    Range range;
    bool is_new;  // it has not been returned before
  };
  std::optional<Match> Find(const QueueName& queue, uint64_t entry);
  // The work since the last call, as the bytes of a snapshot that would take as long.
  size_t TakeEffort() { return std::exchange(effort_, 0); }

 private:
  enum class Likeness : uint8_t { kUnchecked, kSame, kUseless };
  struct Offer : Range {
    Likeness likeness = Likeness::kUnchecked;
  };

  Likeness Check(const QueueName& queue, const Range& theirs);

  const Replica& replica_;
  Counters& counters_;
  absl::btree_map<QueueName, std::vector<Offer>> offers_;  // in order of their last entry
  size_t size_ = 0;
  bool complete_ = false;
  size_t effort_ = 0;
};

}  // namespace hitless::log
