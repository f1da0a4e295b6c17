#include "mailbox/redeliveries.h"

namespace hitless::mailbox {

std::optional<DeliveryNumber> Redeliveries::OnOwnerChanges(const Mailbox& mailbox, uint32_t max_deliveries) {
  const std::optional<DeliveryNumber> oldest = oldest_.Find(mailbox, Share{}, mailbox.position().offered);
  const bool is_deadly = oldest == suspect_ && held_since_ != kNever;
  if (!oldest || is_deadly) {
    Acquit();
    return oldest;
  }
  if (alone_through_ != DeliveryNumber{}) return std::nullopt;
  deliveries_ = std::exchange(suspect_, *oldest) == *oldest ? deliveries_ + 1 : 1;
  if (deliveries_ + 1 >= max_deliveries) alone_through_ = mailbox.position().offered;
  return std::nullopt;
}

std::optional<DeliveryNumber> Redeliveries::Limit(const Mailbox& mailbox) {
  if (alone_through_ == DeliveryNumber{}) return std::nullopt;
  const std::optional<DeliveryNumber> oldest = oldest_.Find(mailbox, Share{}, alone_through_);
  if (!oldest) {
    Acquit();
  } else if (std::exchange(suspect_, *oldest) != *oldest) {
    held_since_ = kNever;
  }
  return oldest;
}

void Redeliveries::OnHolderHeard(Instant at, Duration survival) {
  held_since_ = std::min(held_since_, at);
  if (at - held_since_ >= survival) Acquit();
}

void Redeliveries::Acquit() {
  suspect_ = alone_through_ = {};
  deliveries_ = 0;
  held_since_ = kNever;
}

}  // namespace hitless::mailbox
