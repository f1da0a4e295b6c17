#include "mailbox/mailbox.h"

#include "base/assert.h"
#include "base/overloaded.h"
#include "sctp/store.h"

namespace hitless::mailbox {
namespace {

// What a delivery takes of receive memory, and of which association's window. A notice takes of none.
struct Cost {
  AssociationId window;
  size_t bytes = 0;
};

Cost CostOf(const Received& received) { return {received.association, sctp::Charge(received.message.payload.size())}; }
Cost CostOf(const SendFailed& failed) { return {{}, sctp::Charge(failed.send.message.payload.size())}; }
Cost CostOf(const auto&) { return {{}, sctp::Charge(sizeof(Notice))}; }

}  // namespace

void Mailbox::Append(Delivery delivery) {
  position_.last = position_.last.next();
  Enter(deliveries_.emplace_back(std::move(delivery)));
}

void Mailbox::Claim(InstanceId owner) {
  position_.owner = owner;
  position_.maybe_seen = position_.offered;
}

void Mailbox::SkipMissing() {
  position_.committed = before_first();
  position_.offered = std::max(position_.offered, position_.committed);
}

void Mailbox::Distrust() { position_.maybe_seen = position_.offered = position_.last_genuine = position_.last; }

bool Mailbox::Offer(DeliveryNumber through) {
  if (through < position_.offered || through > position_.last) return false;
  position_.offered = through;
  return true;
}

bool Mailbox::CountRequests(RequestNumber through) {
  if (through < position_.last_request) return false;
  position_.last_request = through;
  return true;
}

bool Mailbox::Commit(DeliveryNumber through, const std::optional<Bytes>& checkpoint) {
  if (through > position_.offered || (checkpoint && checkpoint->size() > kMaxCheckpointSize)) return false;
  for (; before_first() < through; deliveries_.pop_front()) Leave(deliveries_.front());
  position_.committed = std::max(position_.committed, through);
  if (checkpoint) position_.checkpoint = *checkpoint;
  return true;
}

bool Mailbox::Restate(DeliveryNumber number, Delivery delivery) {
  if (number <= position_.committed) return true;
  if (number < before_first() || number > position_.last) return false;
  if (number == before_first()) Enter(deliveries_.emplace_front(std::move(delivery)));
  return true;
}

const Delivery& Mailbox::at(DeliveryNumber number) const {
  HITLESS_ASSERT(before_first() < number && number <= position_.last);
  return deliveries_[number - before_first() - 1];
}

const Down* Mailbox::NextClosingAfter(AssociationId id) const {
  const auto next = closing_.upper_bound(id);
  return next == closing_.end() ? nullptr : next->second;
}

void Mailbox::Enter(const Delivery& delivery) {
  delivery.Visit([&](const auto& content) {
    const Cost cost = CostOf(content);
    associations_->ChargeUnread(cost.window, cost.bytes);
    Overloaded{[](const Received&) {}, [&](const Up& up) { opening_.insert(up.info.id); },
               [&](const SendFailed&) { failed_send_bytes_ += cost.bytes; },
               [&](const Down& down) { closing_[down.info.id] = &down; }}(content);
  });
}

void Mailbox::Leave(const Delivery& delivery) {
  delivery.Visit([&](const auto& content) {
    const Cost cost = CostOf(content);
    associations_->RefundUnread(cost.window, cost.bytes);
    Overloaded{[](const Received&) {}, [&](const Up& up) { opening_.erase(up.info.id); },
               [&](const SendFailed&) { failed_send_bytes_ -= cost.bytes; },
               [&](const Down& down) { closing_.erase(down.info.id); }}(content);
  });
}

}  // namespace hitless::mailbox
