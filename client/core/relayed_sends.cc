#include "core/relayed_sends.h"

namespace hitless::client {

void RelayedSends::OnAttached(const frame::Attached& attached) {
  share_ = attached.share;
  budgets_.SetTerms(attached);
}

// However full the others keep the queue, each worker may fill its own part of it.
bool RelayedSends::IsFull(const Queue& queue) const {
  if (queue.charge == 0) return false;
  if (queue.budget && budgets_.IsSpent(*queue.budget, charge_)) return true;
  return queue.charge * share_.seats >= queue.buffer && queue.charge + queue.others_charge >= queue.buffer;
}

bool RelayedSends::Admit(AssociationId id) {
  const auto found = queues_.find(id);
  if (found == queues_.end() || !IsFull(found->second)) return true;
  found->second.refused = true;
  return false;
}

void RelayedSends::Add(RequestNumber number, const Outgoing& send) {
  const AssociationId id{send.association};
  const auto [entry, is_new] = queues_.try_emplace(id);
  if (is_new) turns_.push_back(id);
  Queue& queue = entry->second;
  queue.sends.push_back({number, share_.seat, send.context, ToMessage(id, send)});
  queue.kept_charge += sctp::Charge(send.payload.size());
  Count(queue, queue.charge + sctp::Charge(send.payload.size()));
  NoteIfUrgent(id, queue);
}

void RelayedSends::NoteIfUrgent(AssociationId id, Queue& queue) {
  if (2 * queue.charge * share_.seats >= queue.buffer && !std::exchange(queue.is_urgent, true)) urgent_.push_back(id);
}

void RelayedSends::Count(Queue& queue, size_t charge) {
  const size_t change = charge - std::exchange(queue.charge, charge);  // It wraps round if it is a fall.
  charge_ += change;
  if (queue.budget) queue.budget->queued += change;
}

void RelayedSends::OnSendFailed(AssociationId id, const sctp::Send& send) {
  const auto queue = queues_.find(id);
  if (queue == queues_.end()) return;
  const auto kept = std::ranges::lower_bound(queue->second.sends, send.request(), {}, &Kept::number);
  if (kept != queue->second.sends.end() && sctp::RelayedNumber(kept->seat, kept->number) == send.number)
    kept->told = true;
}

// Those that are not accepted come back from the backlog.
void RelayedSends::OnDeposed() {
  for (auto& entry : queues_) {
    Queue& queue = entry.second;
    queue.refused = false;
    for (Kept& send : queue.sends) send.told = false;
    queue.sends.EraseIf([&](const Kept& send) {
      if (send.number <= accepted_) return false;
      queue.kept_charge -= sctp::Charge(send.message.payload.size());
      Count(queue, queue.charge - sctp::Charge(send.message.payload.size()));
      return true;
    });
  }
}

void RelayedSends::RemoveThrough(Queue& queue, RequestNumber through) {
  for (; !queue.sends.empty() && queue.sends.front().number <= through; queue.sends.pop_front())
    queue.kept_charge -= sctp::Charge(std::exchange(queue.sends.front().message.payload, {}).size());
}

// The last question may have gone unanswered, and is then part of this one.
void RelayedSends::Ask(std::vector<AssociationId>& ids) {
  accepted_when_asked_ = accepted_;
  for (; !turns_.empty() && asked_.size() < frame::kMaxRelayedInquiry / 2; turns_.pop_front())
    asked_.push_back(turns_.front());
  ids.insert(ids.end(), asked_.begin(), asked_.end());
  for (; !urgent_.empty() && ids.size() < frame::kMaxRelayedInquiry; urgent_.pop_front()) {
    const auto found = queues_.find(urgent_.front());
    if (found != queues_.end() && std::exchange(found->second.is_urgent, false)) ids.push_back(found->first);
  }
}

// The queue of an association that has ended is empty. While a notice waits, any of our sends may be the one.
void RelayedSends::Update(Queue& queue, const frame::RelayedQueue& answer) {
  const bool is_empty = answer.first_unconfirmed == answer.end;
  if (!answer.has_notices && is_empty) {
    RemoveThrough(queue, accepted_when_asked_);
    queue.marks.clear();
  }
  for (; !answer.has_notices && !queue.marks.empty() && queue.marks.front().end <= answer.first_unconfirmed;
       queue.marks.pop_front()) {
    RemoveThrough(queue, queue.marks.front().through);
  }
  size_t later_charge = 0;  // of the sends that the answer may not include
  auto later = queue.sends.end();
  for (; later != queue.sends.begin() && later[-1].number > accepted_when_asked_; --later)
    later_charge += sctp::Charge(later[-1].message.payload.size());
  if (!is_empty && later != queue.sends.begin() &&
      (queue.marks.empty() || queue.marks.back().through < later[-1].number))
    queue.marks.push_back({later[-1].number, answer.end});

  // One mark may stand for a large commit. But no more of it waits than the whole queue holds.
  const size_t charge =
      answer.has_notices ? queue.kept_charge : std::min<size_t>(queue.kept_charge, answer.queued + later_charge);
  queue.others_charge = answer.queued - std::min<size_t>(answer.queued, charge);
  Count(queue, 0);
  queue.budget = answer.buffer != 0 && charge != 0 ? budgets_.Open(answer.peer) : nullptr;
  Count(queue, charge);
  // The notices of an association that has ended may wait for a worker who waits for us.
  queue.buffer = answer.buffer != 0 ? answer.buffer : SIZE_MAX;
}

void RelayedSends::OnAnswer(Instant now, std::span<const frame::RelayedQueue> queues) {
  for (const frame::RelayedQueue& answer : queues) {
    const auto found = queues_.find(answer.association);
    if (found == queues_.end()) continue;
    Queue& queue = found->second;
    Update(queue, answer);
    IsFull(queue) ? queue.stall.OnAnswer(now, answer) : void(queue.stall = {});
    NoteIfUrgent(answer.association, queue);
    if (!IsFull(queue) && std::exchange(queue.refused, false)) inbox_.NoteWritable(answer.association.value);
  }
  for (const AssociationId id : std::exchange(asked_, {})) {
    const auto queue = queues_.find(id);
    queue->second.sends.empty() ? queues_.erase(queue) : turns_.push_back(id);
  }
}

void RelayedSends::TakeAll(Notices& out) {
  asked_.insert(asked_.end(), turns_.begin(), turns_.end());
  for (const AssociationId id : std::exchange(asked_, {})) {
    Queue& queue = queues_.at(id);
    Count(queue, 0);
    for (Kept& send : queue.sends) {
      const RequestNumber number = sctp::RelayedNumber(send.seat, send.number);
      out.Add(ToSendFailed(std::move(send.message), number, send.context, SendOutcome::kUnknown), send.number,
              send.told);
    }
  }
  queues_.clear();
  turns_.clear();
  urgent_.clear();
  accepted_ = {};
}

}  // namespace hitless::client
