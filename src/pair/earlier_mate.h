#pragma once

#include "pair/heartbeat.h"
#include "pair/peer_checks.h"

// During an upgrade from d15bcc54, the mate sends no findings, no counts and no verdict. It judges itself, and tells
// the result in flags. This translates between those and the present form.
namespace hitless::pair {

Findings FindingsOfEarlierMate(const NodeStatus& mate);
PeerReach ReachOfEarlierMate(const NodeStatus& mate);
ProbeCounts CountsOfEarlierMate(const NodeStatus& mate);
std::optional<Outcome> OutcomeOfEarlierMate(const NodeStatus& mate, Subject subject);
// Sets the flags that stand for what the verdict says of this node.
void TellEarlierMate(const Verdict& verdict, const PeerChecks& checks, NodeStatus& status);

}  // namespace hitless::pair
