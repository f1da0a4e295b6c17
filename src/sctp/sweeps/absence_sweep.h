#pragma once

#include "sctp/shards/association_table.h"

namespace hitless::sctp {

// Shuts down the associations of absent applications, a few at a time. It goes round for as long as one is absent,
// since a handshake may have been under way, and an association shows its protocol only with its first message.
//
// A SHUTDOWN waits for the accepted sends. So a peer that has stopped reading would never be told. It is aborted, and
// those sends are listed.
class AbsenceSweep {
 public:
  AbsenceSweep(Context& context, AssociationTable& association_table)
      : context_(context), association_table_(association_table) {}

  void Begin() {
    walked_ = {};
    waits_.clear();
    next_step_ = context_.now;
  }
  // Returns when to be called again.
  Instant Step();

 private:
  // For the peer to take the sends.
  struct Wait {
    Tsn goal;
    Instant until;
  };

  uint16_t ServersPortOf(const Tcb& tcb) const;
  // Returns whether it has acted.
  bool Visit(const Tcb& tcb);
  bool HasStoppedReading(const Tcb& tcb);

  Context& context_;
  AssociationTable& association_table_;
  AssociationId walked_;
  std::map<AssociationId, Wait> waits_;
  Instant next_step_ = kNever;
};

}  // namespace hitless::sctp
