#include "mailbox/fair_order.h"

#include "base/overloaded.h"
#include "sctp/state/store.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kSmallestFlood = 4096;  // messages
constexpr size_t kFloodPerMean = 8;      // of the other peers
constexpr size_t kSamplesForFlood = 16;
// A step takes about 0.2 ms on each machine.
constexpr size_t kSweptAtOnce = 8192;
constexpr size_t kMostCarried = kSweptAtOnce / 4;
constexpr Duration kBetweenSweepSteps = 2ms;
constexpr Duration kBetweenSweeps = 100ms;

bool IsFlood(const Delivery& delivery, const Mailbox& mailbox, const sctp::Store& associations) {
  const sctp::Tcb* tcb = nullptr;
  delivery.Visit(Overloaded{[&](const Received& message) { tcb = associations.table().Find(message.association); },
                            [](const auto&) {}});
  if (tcb == nullptr || mailbox.IsClosing(tcb->id)) return false;  // Its Down must stay behind it.
  const size_t unread = tcb->account->unread.messages, peers = associations.accounts().peers_with_associations();
  return unread > kSmallestFlood && peers > 1 &&
         unread * (peers - 1) > kFloodPerMean * (mailbox.size() - std::min(unread, mailbox.size()));
}

}  // namespace

void FairOrder::Begin(const Service& service, const Mailbox& mailbox, DeliveryNumber front) {
  const DeliveryNumber last = mailbox.position().last;
  state_ = State::kNoFlood;
  for (size_t sample = 0; sample < kSamplesForFlood && front < last && mailbox.size() > kSmallestFlood; ++sample) {
    const Delivery& delivery = mailbox.at(front.next() + (last - front) * sample / kSamplesForFlood);
    if (IsFlood(delivery, mailbox, service.associations)) state_ = State::kSweeping;
  }
  if (state_ == State::kNoFlood) sorted_through_ = {};
  log_index_ = service.recorder.index();
  will_sort_ = next_ends_at_ = last;
}

Instant FairOrder::Step(Instant now, const Service& service, const std::string& application,
                        DeliveryNumber fixed_through) {
  if (now < due_at_) return state_ == State::kNoFlood ? kNever : due_at_;
  const Mailbox& mailbox = *service.store.Find(application);
  const DeliveryNumber front = std::max(mailbox.position().offered, fixed_through);
  if (state_ != State::kSweeping || next_ends_at_ <= front) Begin(service, mailbox, front);
  // A long queue is looked at in every turn, or a flood could be offered before it is seen.
  if (state_ == State::kNoFlood) return kNever;
  due_at_ = now + kBetweenSweepSteps;
  // A copy that lacks the older deliveries has no place for one that overtakes them, and may be the only one on a disk.
  if (!service.recorder.AreAllCopiesWholeThrough(log_index_)) return due_at_;

  Overtaken step{application, {next_ends_at_.value - std::min<uint64_t>(kSweptAtOnce, next_ends_at_ - front)}};
  for (const auto [number, delivery] : mailbox.deliveries().From(step.after.next(), next_ends_at_)) {
    if (!IsFlood(delivery, mailbox, service.associations)) step.by.push_back(number);
    if (step.by.size() == kMostCarried) break;
  }
  if (step.by.size() == kMostCarried) will_sort_ = {};
  next_ends_at_ = step.after + step.by.size();
  if (!step.by.empty() && step.by.back() != next_ends_at_) {
    service.recorder.Record(step);
  }
  if (step.after > front && (!step.by.empty() || step.after > sorted_through_)) return due_at_;
  sorted_through_ = will_sort_;
  state_ = State::kResting;
  return due_at_ = now + kBetweenSweeps;
}

}  // namespace hitless::mailbox
