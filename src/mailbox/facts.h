#pragma once

#include <algorithm>
#include <optional>

#include "base/codec.h"
#include "base/format_level.h"
#include "mailbox/delivery.h"
#include "mailbox/selection.h"
#include "mailbox/share.h"
#include "mailbox/spool_releases.h"
#include "mailbox/table.h"

// Every way in which a mailbox changes, other than by what SCTP's own facts put into it.
namespace hitless::mailbox {

// Which deliveries any instance may have had already, from the spool of a mate. Only version 2.0.1 records one.
struct Doubt {
  DeliveryNumber through;
  bool covers_held = false;  // Some such messages are not in the mailbox yet, since they wait for a missing chunk.

  friend bool operator==(const Doubt&, const Doubt&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.through, self.covers_held); }
};

// Where an application stands: all of a mailbox but its deliveries.
struct Position {
  InstanceId owner;            // zero while there are workers
  RequestNumber last_request;  // with workers, no lower than any of theirs, and higher after each `Requested`
  DeliveryNumber committed;
  DeliveryNumber maybe_seen;  // an earlier owner was offered everything up to here
  DeliveryNumber offered;
  DeliveryNumber last;
  Bytes checkpoint;
  uint64_t aside = 0;       // how many deliveries up to `committed` have been set aside, and are still there
  uint64_t generation = 0;  // grows whenever the workers change
  std::vector<Seat> seats;
  std::vector<FormerSeat> former_seats;  // the latest, oldest first
  std::vector<WorkersConnect> connects;  // by association
  Doubt doubt;

  // A sole owner's, if that worker has no seat.
  Share ShareOf(WorkerId worker) const {
    const auto seat = std::ranges::find(seats, worker, &Seat::worker);
    if (seat == seats.end()) return {};
    return {static_cast<uint32_t>(seat - seats.begin()), static_cast<uint32_t>(seats.size())};
  }
  // An answer goes to the worker that asked, and to the first seat if that one has gone.
  bool Gives(Share share, const Delivery& delivery) const {
    const AssociationId id = delivery.association();
    return id != AssociationId{} ? share.Has(id) : ShareOf(delivery.asker()).seat == share.seat;
  }
  InstanceId HolderOf(WorkerId worker) const {
    const Share share = ShareOf(worker);
    return share.is_workers() ? seats[share.seat].instance : owner;
  }
  std::vector<WorkerId> workers() const {
    std::vector<WorkerId> all;
    for (const Seat& seat : seats) all.push_back(seat.worker);
    return all;
  }
  RequestNumber LastRequestOf(Share share) const {
    return share.is_workers() ? seats[share.seat].last_request : last_request;
  }
  // No sound copy has accepted more of what that bid asked in that generation. A liar may reuse any of the three names.
  RequestNumber LastRequestOf(WorkerId worker, InstanceId instance, uint64_t in_generation) const {
    if (HolderOf(worker) == instance) return LastRequestOf(ShareOf(worker));
    const auto former = std::ranges::find_if(former_seats, [&](const FormerSeat& each) {
      return each.generation == in_generation && each.seat.worker == worker && each.seat.instance == instance;
    });
    return former == former_seats.end() ? last_request : former->seat.last_request;
  }

  // The last that was carried out, of an instance that has been deposed. Nothing if that has been forgotten.
  std::optional<RequestNumber> LastRequestOfFormer(InstanceId instance) const {
    const auto is_its = [&](const FormerSeat& each) { return each.seat.instance == instance; };
    const auto former = std::ranges::find_if(former_seats, is_its);
    return former == former_seats.end() ? std::nullopt : std::optional(former->seat.last_request);
  }

  friend bool operator==(const Position&, const Position&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.owner, self.last_request, self.committed, self.maybe_seen, self.offered, self.last, self.checkpoint,
          self.aside, Appended(self.generation), Appended(self.seats), Appended(self.former_seats),
          Appended(self.connects), Appended(self.doubt));
  }
};

struct Claimed {
  static constexpr uint8_t kType = 64;
  std::string application;
  InstanceId owner;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.owner); }
};

// Begins a generation, in which these workers have empty seats. It ends every earlier ownership.
struct Regrouped {
  static constexpr uint8_t kType = 92;
  std::string application;
  std::vector<WorkerId> workers;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.workers); }
};

struct Seated {
  static constexpr uint8_t kType = 93;
  std::string application;
  uint32_t seat = 0;
  InstanceId instance;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.seat, self.instance); }
};

// Begins a generation in which only this seat is empty, and is that worker's.
struct SeatPassed {
  static constexpr uint8_t kType = 94;
  std::string application;
  uint32_t seat = 0;
  WorkerId worker;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.seat, self.worker); }
};

struct Offered {
  static constexpr uint8_t kType = 65;
  std::string application;
  DeliveryNumber through;
  std::optional<Doubt> doubt;  // if that changes.
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.through, Appended(self.doubt)); }
};

// Requests were carried out. What they did is in other facts of the same turn.
struct Requested {
  static constexpr uint8_t kType = 66;
  std::string application;
  RequestNumber through;
  uint32_t seat = 0;                     // if there are workers
  std::optional<AssociationId> connect;  // if the last was a worker's, and has begun this handshake
  static void Fields(auto& self, auto&& visit) {
    visit(self.application, self.through, Appended(self.seat), Appended(self.connect));
  }
};

struct Committed {
  static constexpr uint8_t kType = 67;
  std::string application;
  DeliveryNumber through;
  std::optional<Bytes> checkpoint;
  Selection selection;  // It removes the checkpoint of each association whose Down is consumed.
  // How many of the commits before it, of any application, some follower may still lack: see Store::consumed.
  uint64_t unreplicated_before = 0;
  static void Fields(auto& self, auto&& visit) {
    visit(self.application, self.through, self.checkpoint, self.selection, Appended(self.unreplicated_before));
  }
};

// A send that no association could take comes back.
struct Returned {
  static constexpr uint8_t kType = 68;
  std::string application;
  AssociationId association;
  sctp::Send send;
  bool may_have_left = false;  // it may be the repeat of a request that a WAL has forgotten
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

// A message that was set aside waits for the application again.
struct FedBack {
  static constexpr uint8_t kType = 95;
  std::string application;
  Received received;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.received); }
};

// Some deliveries that have not been offered move forward, and those that they pass move back.
struct Overtaken {
  static constexpr uint8_t kType = 120;
  std::string application;
  DeliveryNumber after;            // They now follow this one.
  std::vector<DeliveryNumber> by;  // their former numbers, ascending

  // So that a mark still covers all that it did. Each later delivery that overtakes it moves it by a place.
  void MoveBack(DeliveryNumber& mark) const {
    if (mark > after) mark.value += by.end() - std::ranges::upper_bound(by, mark);
  }
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.after, self.by); }
};

// From FormatLevel::k3_1. Whether the application has finished in order, with no instance at work since.
struct Finished {
  static constexpr uint8_t kType = 121;
  std::string application;
  bool has_finished = true;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.has_finished); }
};

// Only in snapshots.
struct PositionRestated {
  static constexpr uint8_t kType = 70;
  std::string application;
  Position position;
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.position); }
};

// From FormatLevel::k3_1, just before the association's end. A copy that lacks some of its sends keeps the numbers of
// their notices with *blanks*, which Restated<SendFailed> fills later.
struct SendsLeftOut {
  static constexpr uint8_t kType = 126;
  AssociationId association;
  uint32_t queued = 0;  // with those that the copy has
  static void Fields(auto& self, auto&& visit) { visit(self.association, self.queued); }
};

struct CheckpointRestated {
  static constexpr uint8_t kType = 91;
  std::string application;
  AssociationId association;
  Bytes checkpoint;
  static CheckpointRestated Of(const std::string& application, const AssociationCheckpoint& each) {
    return {application, each.association, {each.bytes.begin(), each.bytes.end()}};
  }
  static void Fields(auto& self, auto&& visit) { visit(self.application, self.association, self.checkpoint); }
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
                          Restated<Answered>, Restated<PathChanged>, Regrouped, Seated, FedBack, SeatPassed, Overtaken,
                          SpoolReleased, ReleasesSettled, ReleasePartStored, ReleasesForgotten, ReleasePieceRestated,
                          TableChanged, TableRestated, Finished, SendsLeftOut>;

// On the primary it logs the fact and applies it before it returns. For a snapshot it only encodes.
class Recorder {
 public:
  virtual ~Recorder() = default;
  virtual void Record(const Fact& fact) = 0;
  virtual void Hurry() {}  // Somebody can do nothing until the facts of this turn are safe.
  virtual size_t unreplicated_commits() const { return 0; }
  // No fact of a later level may be recorded.
  virtual FormatLevel format() const { return kLatestFormat; }
  virtual uint64_t index() const { return 0; }  // in the log, of the latest fact
  virtual bool AreAllCopiesWholeThrough(uint64_t /*index*/) const { return true; }
};

}  // namespace hitless::mailbox
