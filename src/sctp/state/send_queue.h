#pragma once

#include "sctp/containers/ring.h"
#include "sctp/types/tsn.h"
#include "sctp/types/user.h"
#include "wire/data.h"

namespace hitless::sctp {

// usrsctp and Linux both drop DATA that is further than this past their cumulative TSN.
inline constexpr uint64_t kMaxOutstandingTsns = 4096;

// An accepted send, with the numbers that it was bound to at once and for good.
struct QueuedSend {
  Send send;
  Tsn first_tsn;
  Ssn ssn;

  friend bool operator==(const QueuedSend&, const QueuedSend&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.first_tsn, self.ssn, self.send); }
};

struct OutboundPosition {
  Tsn acknowledged;  // cumulatively, by the peer
  Tsn horizon;       // this TSN and those after it have never been sent; any before it may have been
  Tsn next;          // the first not bound to a send
  SsnByStream next_ssn;
  RequestNumber last_queued;
  RequestNumber last_confirmed;

  bool IsValid() const;

  friend bool operator==(const OutboundPosition&, const OutboundPosition&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.acknowledged, self.horizon, self.next, self.next_ssn, self.last_queued, self.last_confirmed);
  }
};

// What an association that has ended leaves of its queue.
struct UnconfirmedSends {
  Ring<QueuedSend> sends;
  size_t bytes = 0;            // in Charge() units
  std::optional<Tsn> horizon;  // if it is known for sure

  SendOutcome OutcomeAt(size_t index) const {
    return horizon && sends[index].first_tsn >= *horizon ? SendOutcome::kNeverSent : SendOutcome::kUnknown;
  }
};

// The sends that the peer has not yet acknowledged. Each is cut into fragments of one fixed size, so every replica
// finds the same bytes under the same TSN. A follower that is still catching up lacks some of the oldest.
class SendQueue {
 public:
  SendQueue(OutboundPosition position, size_t fragment_size)
      : position_(std::move(position)), fragment_size_(fragment_size) {}

  // These return false, and change nothing, for what does not fit the queue.
  bool Push(Send send);
  bool Restore(const QueuedSend& older);
  bool MoveHorizon(Tsn horizon);
  bool Acknowledge(Tsn cumulative, RequestNumber last_confirmed);
  bool LowerFragmentSize(size_t size);
  // Of a copy that is being taken apart. It leaves the queue as if that send had never come.
  QueuedSend TakeNewest();
  UnconfirmedSends TakeAll(bool is_horizon_final) {
    return {std::move(sends_), std::exchange(bytes_, 0),
            is_horizon_final ? std::optional(position_.horizon) : std::nullopt};
  }

  bool HasNoneLargerThan(size_t size) const;
  size_t CountBefore(Tsn tsn) const;  // the sends that begin before it
  wire::Data ChunkAt(Tsn tsn) const;
  size_t PayloadSizeAt(Tsn tsn) const;  // It spares the check of the bytes.
  const QueuedSend* SendAt(Tsn tsn) const;
  // The last send that would be confirmed if the peer acknowledged up to `cumulative`.
  RequestNumber LastConfirmedBy(Tsn cumulative) const;

  // What an acknowledgement or a new send will touch, in two steps. A peer acknowledges every second chunk.
  void PrefetchEnds() const {
    PrefetchOldestSlots();
    PrefetchNextSlot();
  }
  void PrefetchOldestSlots() const {
    if (!sends_.empty()) sends_.Prefetch(0);
    if (sends_.size() > 1) sends_.Prefetch(1);
  }
  void PrefetchNextSlot() const { sends_.Prefetch(sends_.size()); }
  void PrefetchOldestPayloads() const {
    if (sends_.empty()) return;
    sends_[0].send.message.payload.Prefetch();
    sends_[sends_.size() > 1].send.message.payload.Prefetch();
  }

  const OutboundPosition& position() const { return position_; }
  const Ring<QueuedSend>& sends() const { return sends_; }
  bool all_acknowledged() const { return position_.acknowledged.next() == position_.next; }
  bool lacks_sends() const { return !all_acknowledged() && !SendAt(position_.acknowledged.next()); }
  size_t bytes() const { return bytes_; }  // in Charge() units

  friend bool operator==(const SendQueue&, const SendQueue&) = default;

 private:
  bool Fits(const Message& message) const;
  Tsn EndOf(const QueuedSend& queued) const;

  OutboundPosition position_;
  size_t fragment_size_;
  Ring<QueuedSend> sends_;
  size_t bytes_ = 0;
};

}  // namespace hitless::sctp
