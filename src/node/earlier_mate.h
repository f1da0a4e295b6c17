#pragma once

#include "node/peer_table.h"
#include "pair/heartbeat.h"

// During an upgrade from d15bcc54, the mate sends no findings, no samples and no verdict. It judges itself, and tells
// the result in flags. This translates between those and the present form.
namespace hitless::node {

pair::Findings FindingsOfEarlierMate(const pair::NodeStatus& mate);
pair::PeerReach ReachOfEarlierMate(const pair::NodeStatus& mate);
void NoteEarlierMate(const pair::NodeStatus& mate, bool was_answered, PeerTable& table);
std::optional<pair::Outcome> OutcomeOfEarlierMate(const pair::NodeStatus& mate, const PeerTable::Peer& peer,
                                                  const PeerTable::Way& way);
// Sets the flags that stand for what the verdict says of this node.
void TellEarlierMate(const pair::Verdict& verdict, const PeerTable& table, pair::NodeStatus& status);

}  // namespace hitless::node
