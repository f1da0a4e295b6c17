#pragma once

#include "pair/heartbeat.h"

// During an upgrade from d15bcc54, the mate sends no findings and no verdict. It judges for itself, from flags.
namespace hitless::pair {

Findings FindingsOfEarlierMate(const NodeStatus& mate);
// Sets the flags that stand for this node's findings.
void TellEarlierMate(const Findings& ours, NodeStatus& status);

}  // namespace hitless::pair
