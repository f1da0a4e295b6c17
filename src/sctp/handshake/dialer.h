#pragma once

#include "sctp/handshake/initiator.h"

namespace hitless::sctp {

// Keeps an association open for each configured dial. It knows which one is a dial's by the ports and addresses alone,
// so it needs no durable state.
class Dialer {
 public:
  Dialer(Context& context, Initiator& initiator)
      : context_(context), initiator_(initiator), next_round_(context.started + context.startup.dial_after) {}

  void OnReconfigured();
  void OnReleased();  // some hold
  void OnClosed(AssociationId id);
  Instant Flush();

 private:
  void Visit(size_t index);

  Context& context_;
  Initiator& initiator_;
  // Dials are named by their index in the configuration.
  size_t first_unvisited_ = 0;
  absl::btree_multimap<AssociationId, size_t> open_;
  absl::btree_set<std::pair<Instant, size_t>> redials_;
  std::vector<size_t> held_;
  Instant next_round_;
};

}  // namespace hitless::sctp
