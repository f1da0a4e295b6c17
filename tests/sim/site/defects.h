#pragma once

#include "node/environment.h"

// Defects that the simulator must be able to catch. The product has no hooks for them: the linker sends its calls to
// the gate and the barrier through defects.cc (see CMakeLists.txt), and the swap is lied about from outside.
namespace hitless::sim {

enum class Defect { kNone, kSackBeforeCommit, kDataBeforeCommit, kPromotionWithoutSwap, kUngatedAbort };

// Holds for the node that is about to run, whose environment this is.
void PlantDefect(Defect defect, node::Environment& environment);

// The answer that the node gets instead of asking the arbiter, if any.
std::optional<pair::ArbiterReply> ForgeReply(Defect defect, const pair::ArbiterRequest& request);

}  // namespace hitless::sim
