#include "mailbox/fair_order.h"

#include "base/overloaded.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kSmallestFlood = 4096;  // deliveries
constexpr size_t kFloodPerMean = 8;      // of the other peers
constexpr size_t kSamplesForFlood = 16;
constexpr size_t kLongBurst = 256;
constexpr size_t kLongBurstBytes = 512 * kKiB;
constexpr size_t kSmallestFloodBytes = 16 * kMiB;
constexpr size_t kLooksPerTurn = 8192;  // about 0.2 ms
constexpr size_t kMostOvertakers = 16384;
constexpr size_t kMostLeftBehind = 1 << 18;  // associations. Beyond that, the order so far is taken as it is.
constexpr Duration kBetweenLooks = 500us;
// A move renumbers all that it passes, 64 at a time. These keep that to a twentieth of either machine's time.
constexpr Duration kBetweenMoves = 2ms;
constexpr Duration kRestPerDeliveryPassed = 2ns;
constexpr Duration kReadingOfferedAhead = 100ms;

bool IsOfFloodingPeer(const Delivery& delivery, const Mailbox& mailbox, const sctp::Store& associations) {
  const Received* const message = delivery.received();
  const sctp::Tcb* const tcb = message != nullptr ? associations.table().Find(message->association) : nullptr;
  if (tcb == nullptr) return false;
  const size_t unread = tcb->account->unread.messages, peers = associations.accounts().peers_with_associations();
  return unread > kSmallestFlood && peers > 1 &&
         unread * (peers - 1) > kFloodPerMean * (mailbox.size() - std::min(unread, mailbox.size()));
}

// Large messages are judged by the latest. They count from the first burst on, since one offer would cover thousands.
bool MayHaveFlood(const Mailbox& mailbox, DeliveryNumber front, const sctp::Store& associations) {
  const DeliveryNumber last = mailbox.position().last;
  const bool has_one_association = associations.associations() <= 1 && !mailbox.has_closing();
  if (last <= front || has_one_association) return false;
  return last - front > kSmallestFlood ||
         (associations.unread_bytes() > kSmallestFloodBytes && mailbox.at(last).size() > kKiB &&
          (last - front) * mailbox.at(last).size() >= kLongBurstBytes);
}

}  // namespace

Instant FairOrder::Step(Instant now, const Service& service, const std::string& application,
                        DeliveryNumber fixed_through, Bookmarks& bookmarks) {
  const Mailbox& mailbox = *service.store.Find(application);
  const DeliveryNumber front = std::max(mailbox.position().offered, fixed_through), last = mailbox.position().last;
  MeasureReading(now, mailbox.position().committed);
  PlaceThrough(left_behind_.size() > kMostLeftBehind ? std::max(front, seen_through_) : front);
  // A mate of 3.0.0 would move each delivery that is passed, which for millions takes it too long.
  if (service.recorder.format() < FormatLevel::k3_1) return kNever;
  if (left_behind_.empty() && !MayHaveFlood(mailbox, front, service.associations)) return kNever;

  if (overtakers_.empty()) BeginRound(service, mailbox);
  Look(mailbox, service.associations);
  if (overtakers_.empty()) return seen_through_ < last ? now + kBetweenLooks : kNever;
  if (seen_through_ < round_ends_at_ && overtakers_.size() < kMostOvertakers) return now + kBetweenLooks;
  if (now < moves_at_) return moves_at_;
  // A copy that lacks the older deliveries has no place for one that overtakes them, and may be the only one on a disk.
  if (!service.recorder.AreAllCopiesWholeThrough(log_index_)) return now + kBetweenMoves;

  const size_t moved = overtakers_.size();
  const Overtaken move{application, placed_through_, std::exchange(overtakers_, {})};
  service.recorder.Record(move);
  bookmarks.Follow(move);
  latest_ = {};  // The numbers of a burst that has begun have changed.
  moves_at_ = now + kBetweenMoves + kRestPerDeliveryPassed * (seen_through_ - placed_through_);
  PlaceThrough(std::min(placed_through_ + 2 * moved, seen_through_));
  return seen_through_ < last ? now + kBetweenLooks : kNever;
}

uint64_t FairOrder::offers_ahead() const {
  constexpr uint64_t kFewestAhead = 16, kBytesAhead = 4 * kMiB;
  if (left_behind_.empty()) return frame::kMaxUncommitted;
  return std::max(std::clamp(kBytesAhead / usual_charge_, kFewestAhead, kAheadOfFlood), read_lately_);
}

// An application that reads fast must not wait for offers, each of which takes a commit of the log.
void FairOrder::MeasureReading(Instant now, DeliveryNumber committed) {
  if (now < measured_at_ + kReadingOfferedAhead) return;
  measured_at_ = now;
  read_lately_ = committed - std::min(std::exchange(committed_then_, committed), committed);
}

void FairOrder::PlaceThrough(DeliveryNumber number) {
  placed_through_ = std::max(placed_through_, number);
  if (seen_through_ < placed_through_) latest_ = {};
  seen_through_ = std::max(seen_through_, placed_through_);
  auto moving = std::ranges::upper_bound(overtakers_, placed_through_);
  for (; moving != overtakers_.end() && *moving == placed_through_.next(); ++moving) placed_through_ = *moving;
  overtakers_.erase(overtakers_.begin(), moving);
  if (placed_through_ < seen_through_ || left_behind_.empty()) return;
  left_behind_.clear();
  addresses_left_behind_.clear();
  latest_ = {};
}

void FairOrder::BeginRound(const Service& service, const Mailbox& mailbox) {
  round_ends_at_ = mailbox.position().last;
  log_index_ = service.recorder.index();
  has_flooding_peer_ = false;
  const uint64_t unseen = round_ends_at_ - std::min(seen_through_, round_ends_at_);
  for (size_t sample = 0; sample < std::min<uint64_t>(kSamplesForFlood, unseen); ++sample) {
    const Delivery& delivery = mailbox.at(seen_through_.next() + unseen * sample / kSamplesForFlood);
    has_flooding_peer_ |= IsOfFloodingPeer(delivery, mailbox, service.associations);
  }
}

void FairOrder::Look(const Mailbox& mailbox, const sctp::Store& associations) {
  size_t looks = 0;
  const auto all = [](const Delivery&) { return true; };
  const auto look = [&](const Stretch& stretch, Marks marks) {
    if (const ReturnedQueue* const queue = stretch.run->returned_queue()) {
      LeaveBehind(queue->association());
      ++looks;
    } else {
      EachMark(marks, [&](size_t index) {
        const Delivery& delivery = stretch[index];
        LookAt(stretch.first + index, delivery,
               has_flooding_peer_ && IsOfFloodingPeer(delivery, mailbox, associations));
      });
      looks += std::popcount(marks);
    }
    seen_through_ = std::min(stretch.last(), round_ends_at_);
    return looks < kLooksPerTurn && overtakers_.size() < kMostOvertakers;
  };
  if (seen_through_ < round_ends_at_ && overtakers_.size() < kMostOvertakers)
    mailbox.deliveries().EachStretch(seen_through_, round_ends_at_, all, look);
  PlaceThrough(placed_through_);
}

void FairOrder::LookAt(DeliveryNumber number, const Delivery& delivery, bool is_of_flooding_peer) {
  const AssociationId id = delivery.association();
  const bool is_known = id != AssociationId{};
  if (id != latest_ || !is_known) {
    latest_ = id;
    burst_ = is_known && left_behind_.contains(id) ? std::nullopt : std::optional(Burst{number});
  }
  usual_charge_ = (15 * usual_charge_ + delivery.charge()) / 16;
  if (burst_ && ((burst_->bytes += delivery.size()) >= kLongBurstBytes || number - burst_->first >= kLongBurst)) {
    overtakers_.erase(std::ranges::lower_bound(overtakers_, burst_->first), overtakers_.end());
    LeaveBehind(id);
  }
  bool stays = !burst_ || is_of_flooding_peer;
  delivery.Visit(Overloaded{[&](const SendFailed&) { stays = true; },
                            [&](const Answered&) { stays = !left_behind_.empty(); },
                            [&](const Up& up) { stays = stays || FollowsDownLeftBehind(up); },
                            [&](const Down& down) {
                              const std::vector<IpAddress>& addresses = down.info.peer_addresses;
                              if (stays) addresses_left_behind_.insert(addresses.begin(), addresses.end());
                            },
                            [](const auto&) {}});
  stays ? LeaveBehind(id) : overtakers_.push_back(number);
}

void FairOrder::LeaveBehind(AssociationId id) {
  if (id == latest_ && !burst_ && !left_behind_.empty()) return;
  left_behind_.insert(latest_ = id);
  burst_.reset();
}

bool FairOrder::FollowsDownLeftBehind(const Up& up) const {
  const auto is_left_behind = [&](const IpAddress& address) { return addresses_left_behind_.contains(address); };
  return std::ranges::any_of(up.info.peer_addresses, is_left_behind) ||
         (up.info.restart_of != AssociationId{} && left_behind_.contains(up.info.restart_of));
}

}  // namespace hitless::mailbox
