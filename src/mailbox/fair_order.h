#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include "mailbox/bookmarks.h"
#include "mailbox/service.h"

namespace hitless::mailbox {

// Keeps what has filled one mailbox from holding up everything else; see journal/overtaking-in-one-pass.md.
//
// An application reads in one order, but knows that order only as far as it has been offered. Beyond that, other
// deliveries *overtake* a *flood*: the notices of failed sends, a long burst of one association's, and the messages of
// a peer that has far more unread than the rest. Nothing overtakes within an association, and no Up overtakes a Down
// of the same address. The flood keeps at least every other place. The answer to an order overtakes nothing, since
// `hitless exec` takes it to say that it has had all the ends and failed sends that were waiting.
//
// The queue may hold millions. So each delivery is looked at once, a few thousand in a turn:
//
//   offered | in its place | left behind, and overtakers | not looked at |
//                     placed_through_             seen_through_
class FairOrder {
 public:
  // Call it in every turn. Returns when the next step is due.
  Instant Step(Instant now, const Service& service, const std::string& application, DeliveryNumber fixed_through,
               Bookmarks& bookmarks);
  // How far beyond what an application has been sent it may be offered more.
  uint64_t offers_ahead() const;

 private:
  static constexpr uint64_t kAheadOfFlood = 2048;

  // Deliveries of one association in a row.
  struct Burst {
    DeliveryNumber first;
    size_t bytes = 0;
  };

  void MeasureReading(Instant now, DeliveryNumber committed);
  void PlaceThrough(DeliveryNumber number);
  void BeginRound(const Service& service, const Mailbox& mailbox);
  void Look(const Mailbox& mailbox, const sctp::Store& associations);
  void LookAt(DeliveryNumber number, const Delivery& delivery, bool is_of_flooding_peer);
  void LeaveBehind(AssociationId id);
  bool FollowsDownLeftBehind(const Up& up) const;

  DeliveryNumber placed_through_;
  DeliveryNumber seen_through_;
  std::vector<DeliveryNumber> overtakers_;
  absl::flat_hash_set<AssociationId> left_behind_;
  absl::btree_set<IpAddress> addresses_left_behind_;  // of the Downs among them
  AssociationId latest_;                              // that was looked at
  std::optional<Burst> burst_;                        // of that one, unless it is left behind
  uint64_t usual_charge_ = 1;
  Instant moves_at_ = kLongAgo;

  // A *round* ends with one fact, which moves its overtakers.
  DeliveryNumber round_ends_at_;
  uint64_t log_index_ = 0;  // at which it began
  bool has_flooding_peer_ = false;

  Instant measured_at_ = kLongAgo;
  DeliveryNumber committed_then_{UINT64_MAX};
  uint64_t read_lately_ = 0;
};

}  // namespace hitless::mailbox
