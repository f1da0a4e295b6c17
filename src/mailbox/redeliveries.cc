#include "mailbox/redeliveries.h"

namespace hitless::mailbox {

std::vector<DeliveryNumber> Redeliveries::OnOwnerChanges(const Mailbox& mailbox, uint32_t max_deliveries) {
  constexpr size_t kMostCrashes = 1024;
  const auto is_spent = [&](Crash& crash) {
    return crash.oldest.Find(mailbox, crash.in_hand.share, crash.in_hand.through).outcome ==
           OldestMessage::Outcome::kNone;
  };
  std::vector<DeliveryNumber> deadly;
  for (const auto& [instance, in_hand] : std::exchange(vanished_, {})) {
    while (!crashes_.empty() && (crashes_.size() == kMostCrashes || is_spent(crashes_.front()))) crashes_.pop_front();
    crashes_.push_back({in_hand});
    last_blamed_ = std::max(last_blamed_, in_hand.through);
    const Delivery* const only = in_hand.alone ? mailbox.Find(*in_hand.alone) : nullptr;
    if (only == nullptr || CrashesWith(*in_hand.alone, only->association()) < max_deliveries) continue;
    deadly.push_back(*in_hand.alone);
    Acquit(*in_hand.alone, only->association());  // It explains those crashes, so they count against no other.
  }
  return deadly;
}

void Redeliveries::Acquit(DeliveryNumber number, AssociationId id) {
  std::erase_if(crashes_, [&](const Crash& crash) { return crash.in_hand.Has(number, id); });
}

uint32_t Redeliveries::CrashesWith(DeliveryNumber number, AssociationId id) const {
  return std::ranges::count_if(crashes_, [&](const Crash& crash) { return crash.in_hand.Has(number, id); });
}

Trial::Limit Trial::Look(const Mailbox& mailbox, Share share, const Redeliveries& redeliveries,
                         uint32_t max_deliveries) {
  const std::optional<DeliveryNumber> awaited_before = std::exchange(awaited_, std::nullopt);
  alone_.reset();
  if (is_given_up_ || cleared_through_ >= redeliveries.last_blamed()) return {};
  const auto is_suspect = [&](DeliveryNumber number, AssociationId id) {
    return share.Has(id) && redeliveries.CrashesWith(number, id) + 1 >= max_deliveries;
  };
  const OldestMessage::Finding suspect = suspect_.Find(mailbox, is_suspect, redeliveries.last_blamed());
  if (!suspect.is_found()) {
    cleared_through_ = suspect.number;
    return suspect.outcome == OldestMessage::Outcome::kNone ? Limit{} : Limit{suspect.number, /*is_searching=*/true};
  }
  const OldestMessage::Finding oldest = oldest_.Find(mailbox, share, suspect.number);
  if (oldest.is_found()) awaited_ = oldest.number;
  if (awaited_ != awaited_before) held_since_ = kNever;
  if (awaited_ == suspect.number) alone_ = awaited_;
  return {alone_.value_or(DeliveryNumber{suspect.number.value - 1}), !oldest.is_found()};
}

std::optional<DeliveryNumber> Trial::OnHolderHeard(Instant at, Duration survival) {
  if (!awaited_) return std::nullopt;
  held_since_ = std::min(held_since_, at);
  if (at - held_since_ >= survival) Acquit();
  return is_given_up_ ? awaited_ : std::nullopt;
}

void Trial::Acquit() {
  is_given_up_ = true;
  alone_.reset();
}

}  // namespace hitless::mailbox
