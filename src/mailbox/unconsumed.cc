#include "mailbox/unconsumed.h"

#include "base/overloaded.h"

namespace hitless::mailbox {

std::optional<DeliveryNumber> OldestMessage::Find(const Mailbox& mailbox, Share share, DeliveryNumber through) {
  int looks = 16384;
  const auto stops_at = [&](const Delivery& delivery) {
    bool is_ours = false;
    delivery.Visit(
        Overloaded{[&](const Received& each) { is_ours = share.Has(each.association); }, [](const auto&) {}});
    return is_ours || --looks == 0;
  };
  for (const auto [number, delivery] : mailbox.aside().From(from_)) {
    from_ = number;
    if (from_ > through) return std::nullopt;
    if (stops_at(delivery)) return from_;
  }
  for (from_ = std::max(from_, mailbox.before_first().next()); from_ <= through; from_ = from_.next()) {
    if (stops_at(mailbox.at(from_))) return from_;
  }
  return std::nullopt;
}

void MessageAge::Look(Instant now, const Mailbox& mailbox) {
  constexpr size_t kMostArrivals = 1024;
  const DeliveryNumber last = mailbox.position().last;
  if (arrivals_.empty() || arrivals_.back().through < last) arrivals_.push_back({last, now});
  const std::optional<DeliveryNumber> oldest = oldest_.Find(mailbox, Share{}, last);
  while (!arrivals_.empty() && (!oldest || arrivals_.front().through < *oldest)) arrivals_.pop_front();
  age_ = oldest ? now - arrivals_.front().seen_at : Duration{};
  if (arrivals_.size() <= kMostArrivals) return;
  // Every second one goes, but neither the first nor the last. That can only make a message seem younger.
  for (size_t index = 0; 2 * index < arrivals_.size(); ++index) arrivals_[index] = arrivals_[2 * index];
  arrivals_.resize(kMostArrivals / 2 + 1);
}

void Idleness::Look(Instant now, const Mailbox& mailbox, Share share, DeliveryNumber delivered, uint64_t consumed) {
  constexpr Duration kLongestStep = 100ms;  // After a longer one, its commit may be waiting for us to read it.
  const bool has_message = oldest_.Find(mailbox, share, delivered).has_value();
  const bool was_idle = std::exchange(consumed_, consumed) == consumed && has_message && idle_at_;
  length_ = was_idle ? length_ + std::min(now - *idle_at_, kLongestStep) : Duration{};
  idle_at_ = has_message ? std::optional(now) : std::nullopt;
}

}  // namespace hitless::mailbox
