#pragma once

#include "mailbox/server.h"
#include "node/journal.h"
#include "replication/output_gate.h"

namespace hitless::node {

// The work of a node whose associations have ended without it. It closes them, saying nothing to the peers, and lets
// applications take the remaining deliveries and the notices. Those may be the only copies, so they are journalled.
class Retiree {
 public:
  Retiree(Context& context, Replica& replica);
  Retiree(const Retiree&) = delete;

  // Closes some associations. Returns the service to offer, once, when none is left.
  std::optional<mailbox::Service> Prepare();
  replication::OutputGate& gate() { return gate_; }
  Instant EndTurn();

  bool drained() const { return serving_ && log_.replica().mailboxes.drained() && gate_.empty(); }
  Journal* journal() { return journal_ ? &*journal_ : nullptr; }

 private:
  Context& context_;
  Log log_;
  std::optional<Journal> journal_;
  replication::OutputGate gate_;
  bool serving_ = false;
};

}  // namespace hitless::node
