#include "mailbox/unconsumed.h"

#include "base/overloaded.h"

namespace hitless::mailbox {

OldestMessage::Finding OldestMessage::Find(const Mailbox& mailbox, Choice counts, DeliveryNumber through) {
  int looks = 16384;
  Outcome outcome = Outcome::kNone;
  const auto stops_at = [&](const Delivery& delivery) {
    if (--looks == 0) outcome = Outcome::kNotKnownYet;
    delivery.Visit(Overloaded{[&](const Received& each) {
                                if (counts(from_, each.association)) outcome = Outcome::kFound;
                              },
                              [](const auto&) {}});
    return outcome != Outcome::kNone;
  };
  for (const auto [number, delivery] : mailbox.deliveries().From(from_, through)) {
    from_ = number;
    if (stops_at(delivery)) return {outcome, from_};
  }
  from_ = std::max(from_, through.next());
  return {Outcome::kNone, through};
}

OldestMessage::Finding OldestMessage::Find(const Mailbox& mailbox, Share share, DeliveryNumber through) {
  const auto is_in_share = [&](DeliveryNumber, AssociationId id) { return share.Has(id); };
  return Find(mailbox, is_in_share, through);
}

void MessageAge::Look(Instant now, const Mailbox& mailbox) {
  constexpr size_t kMostArrivals = 1024;
  const DeliveryNumber last = mailbox.position().last;
  if (arrivals_.empty() || arrivals_.back().through < last) arrivals_.push_back({last, now});
  const OldestMessage::Finding oldest = oldest_.Find(mailbox, Share{}, last);
  const DeliveryNumber earliest = oldest.is_found() ? oldest.number : oldest.number.next();
  while (!arrivals_.empty() && arrivals_.front().through < earliest) arrivals_.pop_front();
  age_ = oldest.is_found() ? now - arrivals_.front().seen_at : Duration{};
  if (arrivals_.size() <= kMostArrivals) return;
  // Every second one goes, but neither the first nor the last. That can only make a message seem younger.
  for (size_t index = 0; 2 * index < arrivals_.size(); ++index) arrivals_[index] = arrivals_[2 * index];
  arrivals_.resize(kMostArrivals / 2 + 1);
}

void Idleness::Look(Instant now, const Mailbox& mailbox, Share share, DeliveryNumber delivered, uint64_t consumed) {
  constexpr Duration kLongestStep = 100ms;  // After a longer one, its commit may be waiting for us to read it.
  const bool has_message = oldest_.Find(mailbox, share, delivered).is_found();
  const bool was_idle = std::exchange(consumed_, consumed) == consumed && has_message && idle_at_;
  length_ = was_idle ? length_ + std::min(now - *idle_at_, kLongestStep) : Duration{};
  idle_at_ = has_message ? std::optional(now) : std::nullopt;
}

}  // namespace hitless::mailbox
