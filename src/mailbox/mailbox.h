#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "mailbox/checkpoints.h"
#include "mailbox/deliveries.h"
#include "mailbox/facts.h"

namespace hitless::sctp {
class Store;
}

namespace hitless::mailbox {

// One application's durable state: its position, and the deliveries that it has not committed. Each takes up receive
// memory until it is committed, and a message its association's window too.
//
// Most lie beyond the cursor, `committed`, with no gaps. Those that it has passed and left are *aside*.
//
// On a follower that is catching up, the oldest deliveries may not have arrived yet, and failure notices may be blank.
class Mailbox {
 public:
  // What a commit has consumed and replaced.
  struct Removed {
    std::vector<Stretch> deliveries;
    std::optional<Bytes> checkpoint;
    std::shared_ptr<const ByteBuffer> checkpoints;  // for Checkpoints::Undo
  };

  Mailbox(sctp::Store& associations, Position position)
      : associations_(&associations), position_(std::move(position)) {}

  void AppendCharged(Received&& message);  // as the associations' store delivers it
  void Append(Received&& message);
  void Append(Notice notice);
  void Append(Stretch&& stretch, bool may_have_notices);  // whose messages are charged
  void Append(const std::shared_ptr<const ReturnedQueue>& queue);
  void AppendBlanks(size_t count);
  void Claim(InstanceId owner);
  void Regroup(std::span<const WorkerId> workers);
  [[nodiscard]] bool PassSeat(uint32_t seat, WorkerId worker);
  [[nodiscard]] bool TakeSeat(uint32_t seat, InstanceId instance);
  [[nodiscard]] bool Offer(const Offered& fact);
  [[nodiscard]] bool Reorder(const Overtaken& fact);
  [[nodiscard]] bool CountRequests(RequestNumber through, uint32_t seat);
  [[nodiscard]] bool BeginConnect(AssociationId id, uint32_t seat);
  WorkerId EndConnect(AssociationId id);  // returns who asked, if a worker did
  bool Fits(const Committed& commit) const;
  std::vector<Stretch> ConsumedBy(DeliveryNumber through, const Selection& selection) const;  // if they fit
  // Likewise. The caller owes SettleCheckpoints, and the refunds of the messages that it removes.
  void Commit(const Committed& commit, Removed& removed);
  void SettleCheckpoints() { checkpoints_.Settle(); }
  void RestoreCheckpoints(const Removed& removed);
  [[nodiscard]] bool SetCheckpoint(const AssociationCheckpoint& checkpoint);
  // Whether the numbers of a commit are in order, and on the right sides of the cursor.
  bool Fits(DeliveryNumber through, const Selection& selection) const;
  [[nodiscard]] bool Restate(DeliveryNumber number, Delivery delivery);
  // Restates the deliveries just before our oldest by moving them out of an earlier copy of this mailbox.
  [[nodiscard]] bool MoveFrom(Mailbox& earlier, DeliveryNumber first, DeliveryNumber last);
  [[nodiscard]] bool MoveAsideFrom(Mailbox& earlier, DeliveryNumber first, DeliveryNumber last);

  void ChecksumIfBehindBacklog(const Delivery& delivery) const;
  void ChargeAll() const;  // after sctp::Store::ClearUnread

  const Position& position() const { return position_; }
  size_t size() const { return position_.last - before_first_; }  // beyond the cursor
  DeliveryNumber before_first() const { return before_first_; }
  const Deliveries& deliveries() const { return deliveries_; }  // aside or not
  const Delivery& at(DeliveryNumber number) const;
  const Delivery* Find(DeliveryNumber number) const { return deliveries_.Find(number); }
  DeliveriesAside aside() const { return {deliveries_, position_.committed, aside_}; }
  // Which of those deliveries go to that share.
  Marks MarksOf(Share share, const Stretch& stretch, Marks marks) const;
  // Whether all of these ascending numbers are here, and go to it.
  bool HasAll(Share share, std::span<const DeliveryNumber> numbers) const;
  const Checkpoints& checkpoints() const { return checkpoints_; }
  Bytes CheckpointOf(AssociationId id) const;
  // For a snapshot, which walks it downwards. It moves back with its delivery when that is overtaken.
  std::shared_ptr<DeliveryNumber> Mark(DeliveryNumber number) const;
  size_t failed_send_bytes() const { return failed_send_bytes_; }
  size_t parked_bytes() const { return parked_bytes_; }  // among those
  // The highest number up to `through` that lies before every send of that association whose notice is here.
  RequestNumber BeforeFailedSendsOf(AssociationId id, RequestNumber through) const;
  bool HasFailedRelayedSends(AssociationId id) const { return failed_sends_.HasRelayed(id); }

  // As of its last commit, the application knows the live associations, less those opening, plus those closing.
  bool IsOpening(AssociationId id) const { return opening_.contains(id); }
  bool IsClosing(AssociationId id) const { return closing_.contains(id); }
  bool has_closing() const { return !closing_.empty(); }
  const Down* NextClosingAfter(AssociationId id) const;
  // Associations whose Down has moved to a later copy. Some of their messages may have stayed.
  const std::vector<sctp::AssociationInfo>& moved_downs() const { return moved_downs_; }

  friend bool operator==(const Mailbox& a, const Mailbox& b) {
    return a.position_ == b.position_ && a.deliveries_ == b.deliveries_ && a.checkpoints_ == b.checkpoints_;
  }

  // Some are still to be restated.
  bool lacks_deliveries() const {
    return before_first() > position_.committed || aside_ < position_.aside || blanks_ > 0;
  }

 private:
  void Retire(std::span<const Seat> seats);
  void Enter(const Delivery& delivery);
  const Delivery& PushBack(Delivery&& delivery);
  void Leave(const Delivery& delivery);
  void GiveAway(const Delivery& delivery);

  sctp::Store* associations_;
  Position position_;
  Deliveries deliveries_;
  DeliveryNumber before_first_ = position_.last;  // The cursor, unless some are still to be restated.
  size_t aside_ = 0;                              // how many of those are here
  size_t blanks_ = 0;
  Checkpoints checkpoints_;
  absl::btree_set<AssociationId> opening_;
  absl::btree_map<AssociationId, const Down*> closing_;
  std::vector<sctp::AssociationInfo> moved_downs_;
  mutable std::vector<std::weak_ptr<DeliveryNumber>> bookmarks_;
  size_t failed_send_bytes_ = 0;
  size_t parked_bytes_ = 0;
  FailedSendNumbers failed_sends_;
};

}  // namespace hitless::mailbox
