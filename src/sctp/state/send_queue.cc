#include "sctp/state/send_queue.h"

#include "sctp/types/config.h"

namespace hitless::sctp {

bool OutboundPosition::IsValid() const {
  return IsPlausible(acknowledged) && IsPlausible(next) && acknowledged < horizon && horizon <= next &&
         horizon - acknowledged.next() <= kMaxOutstandingTsns && next_ssn.IsValid();
}

bool SendQueue::Fits(const Message& message) const {
  return message.stream < position_.next_ssn.size() && !message.payload.empty() &&
         message.payload.size() <= kMaxMessageSize;
}

Tsn SendQueue::EndOf(const QueuedSend& queued) const {
  const size_t size = queued.send.message.payload.size();
  return queued.first_tsn + (size <= fragment_size_ ? 1 : (size + fragment_size_ - 1) / fragment_size_);
}

bool SendQueue::Push(Send send) {
  if (!Fits(send.message)) return false;
  if (!send.is_relayed()) position_.last_queued = send.number;
  QueuedSend& queued = sends_.PushBack();
  queued.send = std::move(send);
  Message& message = queued.send.message;
  queued.first_tsn = position_.next;
  queued.ssn = message.unordered ? Ssn{} : position_.next_ssn.Advance(message.stream);
  position_.next = EndOf(queued);
  bytes_ += Charge(message.payload.size());
  if (message.payload.size() > fragment_size_ || message.payload.joined())
    message.payload = message.payload.Cut(fragment_size_);
  return true;
}

bool SendQueue::Restore(const QueuedSend& older) {
  if (!Fits(older.send.message) || !IsPlausible(older.first_tsn)) return false;
  if (const QueuedSend* known = SendAt(older.first_tsn)) return known->first_tsn == older.first_tsn;
  const Tsn oldest = sends_.empty() ? position_.next : sends_.front().first_tsn;
  if (EndOf(older) != oldest || oldest <= position_.acknowledged.next()) return false;
  bytes_ += Charge(older.send.message.payload.size());
  sends_.PushFront(older);
  sends_[0].send.message.payload = older.send.message.payload.Cut(fragment_size_);
  return true;
}

bool SendQueue::MoveHorizon(Tsn horizon) {
  if (horizon < position_.horizon || horizon > position_.next) return false;
  if (horizon - position_.acknowledged.next() > kMaxOutstandingTsns) return false;
  position_.horizon = horizon;
  return true;
}

bool SendQueue::Acknowledge(Tsn cumulative, RequestNumber last_confirmed) {
  if (cumulative < position_.acknowledged || cumulative >= position_.horizon) return false;
  position_.acknowledged = cumulative;
  position_.last_confirmed = last_confirmed;
  while (!sends_.empty() && EndOf(sends_.front()) <= cumulative.next()) {
    const Payload payload = sends_.PopFront().send.message.payload;
    bytes_ -= Charge(payload.size());
    payload.PrefetchForReuse();
  }
  return true;
}

bool SendQueue::LowerFragmentSize(size_t size) {
  if (!HasNoneLargerThan(size)) return false;
  fragment_size_ = size;
  return true;
}

// The newest first, since it is a large send that asks, and those come in runs.
bool SendQueue::HasNoneLargerThan(size_t size) const {
  for (size_t left = sends_.size(); left > 0; --left) {
    if (sends_[left - 1].send.message.payload.size() > size) return false;
  }
  return true;
}

QueuedSend SendQueue::TakeNewest() {
  QueuedSend newest = sends_.PopBack();
  bytes_ -= Charge(newest.send.message.payload.size());
  position_.next = std::max(newest.first_tsn, position_.acknowledged.next());
  position_.horizon = std::min(position_.horizon, position_.next);
  return newest;
}

size_t SendQueue::CountBefore(Tsn tsn) const {
  size_t low = 0;
  for (size_t high = sends_.size(); low < high;) {
    const size_t middle = low + (high - low) / 2;
    sends_[middle].first_tsn < tsn ? low = middle + 1 : high = middle;
  }
  return low;
}

const QueuedSend* SendQueue::SendAt(Tsn tsn) const {
  if (sends_.empty() || tsn < sends_.front().first_tsn || tsn >= position_.next) return nullptr;
  // A send takes at least one TSN, so it lies no further in than this, and exactly here if none is fragmented.
  size_t high = std::min<size_t>(tsn - sends_.front().first_tsn, sends_.size() - 1);
  if (sends_[high].first_tsn <= tsn) return &sends_[high];
  size_t low = 0;
  while (high - low > 1) {
    const size_t middle = low + (high - low) / 2;
    (sends_[middle].first_tsn <= tsn ? low : high) = middle;
  }
  return &sends_[low];
}

wire::Data SendQueue::ChunkAt(Tsn tsn) const {
  const QueuedSend* const queued = SendAt(tsn);
  HITLESS_ASSERT(queued != nullptr);
  const Message& message = queued->send.message;
  const std::span<const Payload> fragments = message.payload.pieces();
  const size_t index = tsn - queued->first_tsn;
  return {.tsn = Wrap(tsn),
          .stream = message.stream,
          .ssn = queued->ssn,
          .payload_protocol = message.payload_protocol,
          .beginning = index == 0,
          .ending = index + 1 == fragments.size(),
          .unordered = message.unordered,
          .payload = fragments[index].view()};
}

size_t SendQueue::PayloadSizeAt(Tsn tsn) const {
  const QueuedSend* const queued = SendAt(tsn);
  HITLESS_ASSERT(queued != nullptr);
  return queued->send.message.payload.pieces()[tsn - queued->first_tsn].size();
}

RequestNumber SendQueue::LastConfirmedBy(Tsn cumulative) const {
  RequestNumber last = position_.last_confirmed;
  for (size_t i = 0; i < sends_.size(); ++i) {
    // Not by EndOf, so that the payloads, which are about to be freed, are all fetched at once.
    if ((i + 1 < sends_.size() ? sends_[i + 1].first_tsn : position_.next) > cumulative.next()) break;
    sends_[i].send.message.payload.Prefetch();
    if (!sends_[i].send.is_relayed()) last = sends_[i].send.number;
  }
  return last;
}

}  // namespace hitless::sctp
