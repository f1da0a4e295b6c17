#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "health/context.h"
#include "sctp/context/status.h"

namespace hitless::health {

// Counts the associations that a failure could stall for longer than is promised. It walks over all of them, a few at a
// time. That takes seconds where there are many, so those that were found exposed have a quicker walk of their own.
class ExposureCount {
 public:
  using Describe = absl::FunctionRef<std::vector<sctp::AssociationStatus>(AssociationId after, size_t limit)>;

  explicit ExposureCount(const Context& context) : context_(context) {}

  // Of a primary that has a standby.
  void Step(Describe describe);
  // Of any other node. That stands until this node has counted them all itself.
  void Assume(size_t count);
  uint32_t count() const { return static_cast<uint32_t>(std::max(assumed_, exposed_.size())); }

 private:
  struct Walk {
    AssociationId last;
    AwakeTime next_step_at = kLongAgoAwake;
  };

  // Returns whether there are more.
  bool Advance(Walk& walk, bool hurries, Describe describe);

  const Context& context_;
  size_t assumed_ = 0;
  absl::btree_set<AssociationId> exposed_;
  Walk all_, again_;
  bool is_mending_ = false;  // The last step of `again_` found fewer.
};

}  // namespace hitless::health
