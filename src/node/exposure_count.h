#pragma once

#include <absl/functional/function_ref.h>

#include "node/context.h"
#include "sctp/context/status.h"

namespace hitless::node {

// Counts the associations that a failure could stall for longer than is promised. It looks at a few at a time, and at
// each about once a second.
class ExposureCount {
 public:
  using Describe = absl::FunctionRef<std::vector<sctp::AssociationStatus>(AssociationId after, size_t limit)>;

  explicit ExposureCount(const Context& context) : context_(context) {}

  // Of a primary that has a standby.
  void Step(Describe describe);
  // Of any other node. That stands until this node has counted them all itself.
  void Assume(size_t count);
  uint32_t count() const { return std::max(counted_, walk_.exposed); }

 private:
  struct Walk {
    AssociationId last;
    uint32_t exposed = 0;
  };

  const Context& context_;
  uint32_t counted_ = 0;
  Walk walk_;
  AwakeTime next_step_at_ = kLongAgoAwake;
};

}  // namespace hitless::node
