#pragma once

#include "sctp/shards/association_table.h"

namespace hitless::sctp {

// Brings open associations into line with the operator's directives, and with the names and limits in the
// configuration. It walks them a few at a time whenever either changes, and once for each new primary.
class PeerSweep {
 public:
  PeerSweep(Context& context, AssociationTable& association_table);

  // Returns the reason if it cannot be done.
  std::optional<std::string> Give(Directive directive, const Selector& whom);
  void Begin();
  // Returns when to be called again.
  Instant Step();

 private:
  Directives Completed(Directives directives) const;
  void RecallBlocks();
  // Returns how much work that was, in visits.
  size_t Visit(const Tcb& tcb);
  void Finish();

  Context& context_;
  AssociationTable& association_table_;
  AssociationId walked_;
  Instant next_step_;
};

}  // namespace hitless::sctp
