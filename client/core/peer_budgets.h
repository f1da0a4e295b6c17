#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "core/convert.h"

namespace hitless::client {

// When stuck peers or links have held all of a budget for so long, the others may have so much more.
inline constexpr Duration kOverdraftAfter = 2s;
inline constexpr size_t kOverdraft = 64 * kKiB;

// Keeps one peer that confirms nothing from taking all of the application's send memory. Unless it has a limit, a peer
// may hold as much as stays free.
class PeerBudgets {
 public:
  struct Budget {
    std::optional<uint64_t> limit;
    size_t queued = 0;                   // in units of sctp::Charge, over all of its associations
    std::vector<AssociationId> refused;  // since it last had room
    AssociationId fullest;  // Its progress stands for the peer's, while an association with an empty queue is refused.
    // While that one is stuck, those that had nothing queued may go on, up to this.
    std::optional<size_t> overdraft_limit;
  };

  // Returns whether they have changed, which makes void every budget that was opened before.
  bool SetTerms(const frame::Attached& attached);
  // The same one for every address of a peer, for as long as anybody holds it.
  std::shared_ptr<Budget> Open(const IpAddress& address, bool is_dialled = false);

  void SetOverdrawn(bool is_overdrawn) { is_overdrawn_ = is_overdrawn; }  // see SendMemoryWatch

  // `queued` is of all peers. When that leaves nothing free, it is not this peer that is refused, at first.
  bool IsSpent(const Budget& budget, size_t queued) const {
    if (is_overdrawn_) return budget.queued > 0;
    return queued < send_memory_ && budget.queued >= budget.limit.value_or(send_memory_ - queued);
  }

 private:
  uint64_t send_memory_ = UINT64_MAX;
  bool is_overdrawn_ = false;
  frame::PeerTerms terms_;
  absl::btree_map<IpAddress, std::weak_ptr<Budget>> budgets_;  // a named peer's is under its first network
  size_t sweep_at_size_ = 0;
};

}  // namespace hitless::client
