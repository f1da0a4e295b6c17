#pragma once

#include <map>

#include "mailbox/unconsumed.h"

// Finds the message that ends every instance of one application. A new primary begins the count again.
//
// A crash counts against each unconsumed message that the instance had been given. An instance takes messages in
// batches, so that convicts none of them. A message that has had all but the last of its allowed crashes is a
// *suspect*, and is delivered alone. If its instance then crashes, it is deadly.
namespace hitless::mailbox {

// What an instance had been given when it ended.
struct InHand {
  Share share;
  DeliveryNumber through;
  std::optional<DeliveryNumber> alone;  // its only message, if that was a suspect

  bool Has(DeliveryNumber number, AssociationId id) const { return number <= through && share.Has(id); }
};

// The crashes of one application.
class Redeliveries {
 public:
  // An instance has hung up without notice, fallen silent or got stuck. That is a crash once another takes its place.
  void OnVanished(InstanceId instance, const InHand& in_hand) { vanished_[instance] = in_hand; }
  void OnReturned(InstanceId instance) { vanished_.erase(instance); }
  // Returns the deadly messages.
  std::vector<DeliveryNumber> OnOwnerChanges(const Mailbox& mailbox, uint32_t max_deliveries);
  // An instance has lived on with that message, so the crashes that count against it are no longer in a row.
  void Acquit(DeliveryNumber number, AssociationId id);

  uint32_t CrashesWith(DeliveryNumber number, AssociationId id) const;
  DeliveryNumber last_blamed() const { return last_blamed_; }

 private:
  struct Crash {
    InHand in_hand;
    OldestMessage oldest;
  };

  std::map<InstanceId, InHand> vanished_;  // at most one for each seat
  std::deque<Crash> crashes_;
  DeliveryNumber last_blamed_;
};

// Gives one attachment each suspect of its share only once it has consumed all earlier messages, and no later one
// meanwhile. An instance may commit seldom, so this ends if it lives on for a while without consuming.
class Trial {
 public:
  struct Limit {
    DeliveryNumber through{UINT64_MAX};  // the last delivery that may be made now
    bool is_searching = false;           // so the next call may allow more
  };

  Limit Look(const Mailbox& mailbox, Share share, const Redeliveries& redeliveries, uint32_t max_deliveries);
  // The instance has been given all that the limit allows, and has been heard. Returns the message that it has
  // outlived.
  std::optional<DeliveryNumber> OnHolderHeard(Instant at, Duration survival);
  std::optional<DeliveryNumber> awaited() const { return awaited_; }
  std::optional<DeliveryNumber> alone() const { return alone_; }

 private:
  void Acquit();

  OldestMessage suspect_;
  OldestMessage oldest_;
  DeliveryNumber cleared_through_;
  std::optional<DeliveryNumber> awaited_;  // the oldest message, while later ones are held back
  std::optional<DeliveryNumber> alone_;    // the same, if it is the suspect
  Instant held_since_ = kNever;
  bool is_given_up_ = false;
};

}  // namespace hitless::mailbox
