#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/names.h"
#include "mailbox/names.h"

namespace hitless::mailbox {

inline constexpr size_t kMaxAssociationCheckpointSize = 8 * kKiB;

struct AssociationCheckpoint {
  AssociationId association;
  ByteView bytes;  // None removes it. They stay in the frame, the batch or the caller's buffer.
  static void Fields(auto& self, auto&& visit) { visit(self.association, self.bytes); }
};

// How a commit departs from consuming all that the cursor passes, and nothing else. This is what lets each association
// go at its own pace: see journal/commit-per-association.md. The numbers ascend.
struct Selection {
  std::vector<DeliveryNumber> set_aside;  // the cursor passes these, but they stay
  std::vector<DeliveryNumber> released;   // these were set aside, and are now consumed
  std::vector<AssociationCheckpoint> checkpoints;

  bool empty() const { return set_aside.empty() && released.empty() && checkpoints.empty(); }
  static void Fields(auto& self, auto&& visit) { visit(self.set_aside, self.released, self.checkpoints); }
};

}  // namespace hitless::mailbox
