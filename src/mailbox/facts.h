#pragma once

#include <optional>

#include "base/codec.h"
#include "mailbox/delivery.h"
#include "mailbox/holes.h"

// Every way in which a mailbox changes, other than by what SCTP's own facts put into it.
namespace hitless::mailbox {

// What the primary that wrote a mailbox knew of its followers.
struct Settled {
  DeliveryNumber through;  // they held the deliveries up to here, so every successor has them
  bool mirrored = false;   // there was a standby, which may have taken over

  friend bool operator==(const Settled&, const Settled&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.through, self.mirrored); }
};

// Where an application stands: all of a mailbox but its deliveries.
struct Position {
  InstanceId owner;
  RequestNumber last_request;
  DeliveryNumber committed;
  DeliveryNumber maybe_seen;  // an earlier owner was offered everything up to here
  DeliveryNumber offered;
  DeliveryNumber last;
  // The last delivery when the store was salvaged. Later numbers may have meant something else in the lost history.
  DeliveryNumber last_genuine;
  Bytes checkpoint;
  RequestNumber claimed_after;  // the last request of an earlier owner
  Settled settled;
  Holes holes;  // of a salvaged store

  friend bool operator==(const Position&, const Position&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.owner, self.last_request, self.committed, self.maybe_seen, self.offered, self.last, self.last_genuine,
          self.checkpoint, Appended(self.claimed_after), Appended(self.settled), Appended(self.holes));
  }
};

struct Claimed {
  static constexpr uint8_t kType = 64;
  std::string application;
  InstanceId owner;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.owner); }
};

struct Offered {
  static constexpr uint8_t kType = 65;
  std::string application;
  DeliveryNumber through;
  std::optional<Settled> settled;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.through, Appended(self.settled)); }
};

// Requests were carried out. What they did is in other facts of the same turn.
struct Requested {
  static constexpr uint8_t kType = 66;
  std::string application;
  RequestNumber through;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.through); }
};

struct Committed {
  static constexpr uint8_t kType = 67;
  std::string application;
  DeliveryNumber through;
  std::optional<Bytes> checkpoint;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.through, self.checkpoint); }
};

// A send that no association could take comes back.
struct Returned {
  static constexpr uint8_t kType = 68;
  std::string application;
  AssociationId association;
  sctp::Send send;
  bool may_have_left = false;  // it may be the repeat of a request that a journal has forgotten
  static void Fields(auto& self, auto&& visit) {
    visit(self.application, self.association, self.send, Appended(self.may_have_left));
  }
};

struct SpentElsewhere {
  std::string application;
  DeliveryNumber through;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.through); }
};

// The state is stale or incomplete: skips the deliveries that are missing and flags the rest as maybe seen. It must
// come before the associations are closed.
struct Salvaged {
  static constexpr uint8_t kType = 69;
  bool own = false;         // this node made the state, as primary
  bool shared = false;      // the arbiter has shown that the mate may have more of it
  bool superseded = false;  // and that the lineage went on without it
  std::vector<SpentElsewhere> spent;
  std::vector<InstanceId> deposed;
  static void Fields(auto& self, auto&& visit) {
    visit(Appended(self.own), Appended(self.shared), Appended(self.superseded), Appended(self.spent),
          Appended(self.deposed));
  }
};

// Only in snapshots.
struct PositionRestated {
  static constexpr uint8_t kType = 70;
  std::string application;
  Position position;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.position); }
};

template <typename Content>
struct Restated {
  static constexpr uint8_t kType = 71 + Content::kKind;
  std::string application;
  DeliveryNumber number;
  Content content;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.number, self.content); }
};

using Fact = std::variant<Claimed, Offered, Requested, Committed, Returned, Salvaged, PositionRestated, Restated<Up>,
                          Restated<Received>, Restated<SendFailed>, Restated<Down>>;

// On the primary it logs the fact and applies it before it returns. For a snapshot it only encodes.
class Recorder {
 public:
  virtual ~Recorder() = default;
  virtual void Record(const Fact& fact) = 0;
};

}  // namespace hitless::mailbox
