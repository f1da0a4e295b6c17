#include "mailbox/failed_sends.h"

namespace hitless::mailbox {

const Delivery& ReturnedQueue::operator[](size_t place) const {
  Page& page = pages_[place / kInPage];
  std::call_once(page.made, [&] {
    const size_t first = place - place % kInPage, end = std::min(first + kInPage, size());
    for (size_t each = first; each < end; ++each) SendAt(each).message.payload.PrefetchCount();
    page.notices.reserve(end - first);
    for (size_t each = first; each < end; ++each)
      page.notices.emplace_back(SendFailed{association_, unconfirmed_.OutcomeAt(each), SendAt(each)});
  });
  return page.notices[place % kInPage];
}

void FailedSendNumbers::Add(std::shared_ptr<const ReturnedQueue> queue) {
  const AssociationId id = queue->association();
  HITLESS_ASSERT(queue->size() > 0 && queues_.emplace(id, Rest{std::move(queue)}).second);
}

// Those that it passes in the queue become single ones.
void FailedSendNumbers::Remove(AssociationId id, RequestNumber number) {
  const auto rest = queues_.find(id);
  if (single_.extract(std::pair(id, number)) || rest == queues_.end()) return;
  auto& [queue, first] = rest->second;
  while (first < queue->size()) {
    const RequestNumber passed = queue->SendAt(first++).number;
    if (passed == number) break;
    Add(id, passed);
  }
  if (first == queue->size()) queues_.erase(rest);
}

std::optional<RequestNumber> FailedSendNumbers::FirstSingleFrom(AssociationId id, RequestNumber from) const {
  const auto first = single_.lower_bound({id, from});
  return first != single_.end() && first->first == id ? std::optional(first->second) : std::nullopt;
}

// In a queue, the numbers of the sends that are not relayed ascend.
std::optional<RequestNumber> FailedSendNumbers::FirstQueued(AssociationId id, bool is_relayed) const {
  const auto rest = queues_.find(id);
  if (rest == queues_.end()) return std::nullopt;
  const auto& [queue, first] = rest->second;
  for (size_t place = first; place < queue->size(); ++place) {
    const sctp::Send& send = queue->SendAt(place);
    if (send.number != RequestNumber{} && send.is_relayed() == is_relayed) return send.number;
  }
  return std::nullopt;
}

std::optional<RequestNumber> FailedSendNumbers::LowestOf(AssociationId id) const {
  const std::optional<RequestNumber> single = FirstSingleFrom(id, {1}), queued = FirstQueued(id, /*is_relayed=*/false);
  if (single && queued) return std::min(single, queued);
  return single ? single : queued;
}

bool FailedSendNumbers::HasRelayed(AssociationId id) const {
  return FirstSingleFrom(id, sctp::kFirstRelayed) || FirstQueued(id, /*is_relayed=*/true);
}

}  // namespace hitless::mailbox
