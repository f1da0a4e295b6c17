#pragma once

#include "base/codec.h"
#include "mailbox/names.h"
#include "mailbox/share.h"
#include "sctp/state/reassembly_queue.h"
#include "sctp/types/user.h"

// A spool is what one copy of an ended lineage held for one application. It is a summary and then numbered blocks, the
// same on the disk and in the application protocol.
namespace hitless::mailbox {

using SpoolId = Strong<struct SpoolIdTag, uint64_t>;  // drawn at random

// How far the workers' requests had got in that copy.
struct Seating {
  uint64_t generation = 0;
  std::vector<Seat> seats;

  const Seat* Find(InstanceId instance) const {
    const auto seat = std::ranges::find(seats, instance, &Seat::instance);
    return seat == seats.end() ? nullptr : &*seat;
  }
  static void Fields(auto& self, auto&& visit) { visit(self.generation, self.seats); }
};

// Where the application stood in that copy.
struct SpoolSummary {
  bool exact = false;  // the copy was its lineage's last whole state
  InstanceId owner;
  DeliveryNumber committed;
  DeliveryNumber last;
  RequestNumber last_request;
  Bytes checkpoint;
  Seating seating;  // Whatever carries a summary appends this.

  static void Fields(auto& self, auto&& visit) {
    visit(self.exact, self.owner, self.committed, self.last, self.last_request, self.checkpoint);
  }
};

struct SpooledMessage {
  sctp::Extent tsns;
  bool offered = false;  // to some instance, as far as the copy knew
  sctp::Message message;

  static void Fields(auto& self, auto&& visit) { visit(self.tsns, self.offered, self.message); }
};

// A WAL that was put back can leave a message's fragments in two copies, so that neither has it whole.
struct SpooledFragment {
  sctp::Tsn tsn;
  sctp::HeldChunk chunk;

  static void Fields(auto& self, auto&& visit) { visit(self.tsn, self.chunk); }
};

// Some of what one association left. Associations come in the order of their tags. Each one's checkpoint is first, then
// its messages in the order of their TSNs, and then its sends. That is the same order in every copy, so spools can be
// merged as they are read.
struct SpoolBlock {
  uint32_t number = 0;                // from 1
  sctp::AssociationInfo association;  // only the id, for sends that failed after its Down was committed
  std::vector<SpooledMessage> messages;
  std::vector<sctp::Send> sends;
  // A block that has one has nothing else. Without an association, it is some entries of the application's table.
  Bytes checkpoint;
  // The same holds for these. They are consecutive and of one message, and their block has its place among the
  // messages.
  std::vector<SpooledFragment> fragments;

  bool is_table() const { return !checkpoint.empty() && association.id == AssociationId{}; }
  size_t size() const { return checkpoint.empty() && fragments.empty() ? messages.size() + sends.size() : 1; }
  static void Fields(auto& self, auto&& visit) {
    visit(self.number, self.association, self.messages, self.sends, Appended(self.checkpoint),
          Appended(self.fragments));
  }
};

struct SpoolCount {
  uint64_t messages = 0;
  uint64_t sends = 0;

  static void Fields(auto& self, auto&& visit) { visit(self.messages, self.sends); }
};

// The latest instances that had owned a mailbox, or a share of it, as far as one whole copy knew.
struct Owners {
  struct Owner {
    InstanceId instance;
    RequestNumber last_request;  // that was carried out
    bool is_deposed = false;

    static void Fields(auto& self, auto&& visit) { visit(self.instance, self.last_request, self.is_deposed); }
  };

  Epoch epoch;  // of the copy
  std::vector<Owner> all;

  const Owner* Find(InstanceId instance) const {
    const auto owner = std::ranges::find(all, instance, &Owner::instance);
    return owner == all.end() ? nullptr : &*owner;
  }
  static void Fields(auto& self, auto&& visit) { visit(self.epoch, self.all); }
};

// The pair has, or has had, an undamaged copy of an ended lineage that had offered an application its deliveries up to
// `through`. So each of those is committed, or is in that lineage's spool.
struct KeptLineage {
  Lineage lineage;
  DeliveryNumber through;
  Owners owners;
  // No later copy will count. So each send that this one has carried out is confirmed, is committed as failed, or is in
  // the spool, and no other send is any of these.
  bool is_sealed = false;
  bool was_read = false;     // Some of its spool has been released.
  bool is_released = false;  // All of it has.

  static void Fields(auto& self, auto&& visit) {
    visit(self.lineage, self.through, self.owners, self.is_sealed, self.was_read, self.is_released);
  }
};

// What a node has for one application.
struct SpoolListing {
  std::optional<Lineage> offer;     // whose spools the owner can read from this node now
  bool waits = false;               // the machine has some spool, on offer or not
  std::vector<std::string> awaits;  // the absent machines for which a spool waits
};

}  // namespace hitless::mailbox
