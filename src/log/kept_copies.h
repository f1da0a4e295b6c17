#pragma once

#include <memory>
#include <vector>

#include "log/environment.h"
#include "log/replica.h"
#include "sctp/types/config.h"

namespace hitless::log {

// The copies of the state that a node has set aside to follow a primary from the start.
//
// Until the new copy is whole, these may hold the only second copy of a message that a peer has seen SACKed. So they
// are freed only then. If the lineage ends first, whoever ends it takes them.
class KeptCopies {
 public:
  using Copies = std::vector<std::unique_ptr<Replica>>;  // the oldest first

  KeptCopies(const sctp::Config& config, Environment& environment) : config_(config), environment_(environment) {}

  void Keep(std::unique_ptr<Replica> copy);
  void ReplaceWith(const Replica& later);
  // One that there is no room for, if any.
  std::unique_ptr<Replica> TakeExcess();
  Copies TakeAll() { return std::exchange(copies_, {}); }

  EarlierCopies copies() const { return copies_; }
  bool empty() const { return copies_.empty(); }
  size_t bytes() const;

 private:
  bool IsTooMuch() const;

  const sctp::Config& config_;
  Environment& environment_;
  Copies copies_;
};

}  // namespace hitless::log
