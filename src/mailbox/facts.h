#pragma once

#include <optional>

#include "base/codec.h"
#include "mailbox/delivery.h"
#include "mailbox/selection.h"

// Every way in which a mailbox changes, other than by what SCTP's own facts put into it.
namespace hitless::mailbox {

// Where an application stands: all of a mailbox but its deliveries.
struct Position {
  InstanceId owner;
  RequestNumber last_request;
  DeliveryNumber committed;
  DeliveryNumber maybe_seen;  // an earlier owner was offered everything up to here
  DeliveryNumber offered;
  DeliveryNumber last;
  Bytes checkpoint;
  uint64_t aside = 0;  // how many deliveries up to `committed` have been set aside, and are still there

  friend bool operator==(const Position&, const Position&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.owner, self.last_request, self.committed, self.maybe_seen, self.offered, self.last, self.checkpoint,
          self.aside);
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
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.through); }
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
  Selection selection;  // It removes the checkpoint of each association whose Down is consumed.
  static void Fields(auto& self, auto&& visit) {
    visit(self.application, self.through, self.checkpoint, self.selection);
  }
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

struct OrderAnswered {
  static constexpr uint8_t kType = 90;
  std::string application;
  Answered answered;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.answered); }
};

// Only in snapshots.
struct PositionRestated {
  static constexpr uint8_t kType = 70;
  std::string application;
  Position position;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.position); }
};

struct CheckpointRestated {
  static constexpr uint8_t kType = 91;
  std::string application;
  AssociationCheckpoint checkpoint;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.checkpoint); }
};

template <typename Content>
struct Restated {
  static constexpr uint8_t kType = 71 + Content::kKind;
  std::string application;
  DeliveryNumber number;
  Content content;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.number, self.content); }
};

using Fact = std::variant<Claimed, Offered, Requested, Committed, Returned, PositionRestated, Restated<Up>,
                          Restated<Received>, Restated<SendFailed>, Restated<Down>, OrderAnswered, CheckpointRestated,
                          Restated<Answered>, Restated<PathChanged>>;

// On the primary it logs the fact and applies it before it returns. For a snapshot it only encodes.
class Recorder {
 public:
  virtual ~Recorder() = default;
  virtual void Record(const Fact& fact) = 0;
};

}  // namespace hitless::mailbox
