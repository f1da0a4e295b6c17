#pragma once

#include "mailbox/names.h"

namespace hitless::mailbox {

inline constexpr size_t kMaxWorkers = 256;

// Names a worker for as long as its library is open, through any number of bids. Zero is nobody.
using WorkerId = InstanceId;

// A worker's place among those that share a mailbox: see journal/workers.md.
struct Seat {
  WorkerId worker;
  InstanceId instance;  // the bid that has taken it in this generation; zero until one does
  RequestNumber last_request;

  friend bool operator==(const Seat&, const Seat&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.worker, self.instance, self.last_request); }
};

// As it stood when its holder was deposed. That may come later, to learn which of its requests were carried out, or
// with a proof that this state is old. A sole owner's has no worker.
struct FormerSeat {
  uint64_t generation = 0;
  Seat seat;

  friend bool operator==(const FormerSeat&, const FormerSeat&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.generation, self.seat); }
};
inline constexpr size_t kMaxFormerSeats = 2 * kMaxWorkers;

// A handshake that a worker has ordered, and that is under way.
struct WorkersConnect {
  AssociationId association;
  WorkerId asker;

  friend bool operator==(const WorkersConnect&, const WorkersConnect&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.association, self.asker); }
};

// The associations that go with one seat, for one generation.
struct Share {
  uint32_t seat = 0;
  uint32_t seats = 0;  // zero for a sole owner, who has everything

  friend bool operator==(Share, Share) = default;
  bool is_workers() const { return seats != 0; }
  bool Has(AssociationId id) const { return !is_workers() || id.value % seats == seat; }
  AssociationId FirstFrom(AssociationId id) const { return id + (seat + seats - id.value % seats) % seats; }
};

}  // namespace hitless::mailbox
