#pragma once

#include <map>

#include "mailbox/unconsumed.h"

// Finds the message that ends every instance of one application. A new primary begins the count again.
//
// A crash counts against each unconsumed message that the instance had been given. An instance takes messages in
// batches, so that convicts none of them. A message that has had all but the last of its allowed crashes is a
// *suspect*, and is delivered alone. If its instance then crashes, it is deadly.
//
// An instance may rightly leave that suspect unconsumed, or there may be too many to take one by one. It is then given
// the others too, and is watched. If it crashes at once, its successors *search* by halves for the first message that
// they do not outlive.
//
// To outlive a message normally takes a second. But one may kill more slowly than that. If instances keep crashing with
// a message that an earlier one had outlived, and consume nothing, it takes twice as long as they have lived.
namespace hitless::mailbox {

enum class Stage : uint8_t {
  kOneByOne,
  kWatched,  // It has just been given all that was held back.
  kSearching,
  kOver,
};

// What an instance had been given when it ended.
struct InHand {
  Share share;
  DeliveryNumber through;
  std::optional<DeliveryNumber> alone;  // a suspect, if it had consumed or outlived all its other messages
  Stage stage = Stage::kOver;
  DeliveryNumber outlived;  // in its search
  Duration lived{};         // since it attached; zero if no crash had come before
  bool has_consumed = false;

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
  Duration TimeToOutlive() const;
  // The latest crash, if it calls for a search.
  const InHand* FindUnexplained() const;
  void EndSearch() {
    if (!crashes_.empty()) crashes_.back().in_hand.stage = Stage::kOver;
  }
  DeliveryNumber last_blamed() const { return last_blamed_; }

 private:
  struct Crash {
    InHand in_hand;
    OldestMessage oldest;
  };

  // The crashes in a row with a message in hand that had been acquitted.
  struct Relapses {
    DeliveryNumber message;
    AssociationId association;
    std::deque<Duration> lives;  // of the latest instances that were not being watched
  };

  void CountRelapse(const InHand& in_hand);

  std::optional<Relapses> relapses_;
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
    bool is_unfinished = false;          // so the next call may allow more
    bool ends_search = false;            // The instance has outlived all that it was to try.
  };

  Limit Look(Instant now, const Mailbox& mailbox, Share share, const Redeliveries& redeliveries,
             uint32_t max_deliveries);
  // The instance has been given all that the limit allows, and has been heard. Returns a message whose crashes are no
  // longer in a row.
  std::optional<DeliveryNumber> OnHolderHeard(Instant at, Duration survival);
  void OnHolderBusy() { held_since_ = kNever; }  // with a message, of which it may yet die
  bool watches() const { return awaited_ || first_ || stage_ == Stage::kWatched; }
  std::optional<DeliveryNumber> awaited() const { return awaited_; }
  InHand InHandAt(Share share, DeliveryNumber delivered, bool has_consumed) const {
    return {share,
            std::min(delivered, tried_.value_or(delivered)),
            alone_ == delivered ? alone_ : std::nullopt,
            stage_,
            outlived_,
            lived_,
            has_consumed};
  }

 private:
  Limit NextSuspect(Instant now, const Mailbox& mailbox, Share share, const Redeliveries& redeliveries,
                    uint32_t max_deliveries);
  Limit NextHalf(const Mailbox& mailbox, Share share);

  Stage stage_ = Stage::kOneByOne;
  Instant began_at_ = kNever;
  Duration lived_{};
  OldestMessage suspect_;
  OldestMessage oldest_;
  DeliveryNumber cleared_through_;
  std::optional<DeliveryNumber> awaited_;  // the oldest message that matters, while later ones are held back
  std::optional<DeliveryNumber> alone_;    // the same, if it is the suspect
  Instant held_since_ = kNever;
  Instant stepping_since_ = kNever;  // when the first that was awaited had been consumed

  // The search.
  std::optional<InHand> crash_;  // that it is to explain; set at the first look
  DeliveryNumber outlived_;
  std::optional<DeliveryNumber> first_;  // message beyond that
  std::optional<DeliveryNumber> tried_;  // how far the instance is being given messages
};

}  // namespace hitless::mailbox
