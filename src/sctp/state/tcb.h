#pragma once

#include <bit>

#include "base/codec.h"
#include "sctp/containers/prefetch.h"
#include "sctp/state/accounts.h"
#include "sctp/state/control.h"
#include "sctp/state/reassembly_queue.h"
#include "sctp/state/received_tsns.h"
#include "sctp/state/send_queue.h"

namespace hitless::sctp {

struct InboundPosition {
  ReceivedTsns received;
  SsnByStream next_ssn;  // the next to deliver

  friend bool operator==(const InboundPosition&, const InboundPosition&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.received, self.next_ssn); }
};

// An association without its payloads. Its size does not depend on how much is held.
struct Image {
  Control control;
  InboundPosition inbound;
  OutboundPosition outbound;

  bool IsValid() const {
    return control.IsValid() && inbound.received.IsValid() && inbound.next_ssn.IsValid() && outbound.IsValid();
  }
  static void Fields(auto& self, auto&& visit) {
    std::array<uint8_t, 10> unused{};
    visit(self.control, self.inbound, self.outbound, Appended(unused), Appended(self.control.addresses.translated),
          Appended(self.control.lowered_mtu), Appended(self.control.newest_refused),
          Appended(self.control.steering.is_usrsctp), Appended(self.control.protocol));
  }
};

// A number that need not be the same in every copy of the state.
template <typename T>
struct PerCopy {
  T value = 0;
  friend bool operator==(PerCopy, PerCopy) { return true; }
};

// The transmission control block (RFC 9260, 14.2), less all that a successor can measure again: timers, round-trip
// times, congestion windows and error counts.
struct Tcb : Control {
  explicit Tcb(const Image& image)
      : Control(image.control), outbound(image.outbound, max_fragment_size()), inbound(image.inbound) {}

  Image ToImage() const { return {*this, inbound, outbound.position()}; }
  // The same, into memory that `image` has already.
  void CopyTo(Image& image) const {
    image.control = *this;
    image.inbound = inbound;
    image.outbound = outbound.position();
  }
  size_t stream_bytes() const { return inbound.next_ssn.extra_bytes() + outbound.position().next_ssn.extra_bytes(); }
  friend bool operator==(const Tcb&, const Tcb&) = default;

  // These ask the cache for what it takes to refund a message, size a window, queue a send, apply any fact
  // and take a packet.
  void PrefetchForRefund() const { ClaimMembers(&account, &outbound); }
  void PrefetchForWindow() const {
    PrefetchMembers(&group, &group.send_buffer);
    PrefetchMembers(&account, &outbound);
    PrefetchMembers(&inbound, held.end_of_sums());
  }
  void PrefetchForSend() const {
    ClaimMembers(&state, &inbound);
    PrefetchLine(&held);  // for a snapshot
  }
  void PrefetchForFact() const { ClaimMembers(&state, held.end_of_sums()); }
  void PrefetchForPacket() const {
    PrefetchMembers(&group, &state);
    PrefetchForFact();
  }

  AccountTie account;
  PerCopy<uint32_t> place;  // in its table
  uint8_t buffer_bits = std::bit_width(group.send_buffer);
  bool has_long_send_queue = false;  // Its size needs more bits than that.
  PerCopy<uint64_t> touched_at;      // see TcbTable::Touch
  Unread unread;
  SendQueue outbound;
  InboundPosition inbound;
  ReassemblyQueue held;
};

// Neither side has had a message acknowledged, so the peer may not even have finished its handshake.
inline bool HasCarriedNothing(const Tcb& tcb) {
  const OutboundPosition& outbound = tcb.outbound.position();
  return outbound.last_confirmed == RequestNumber{} && tcb.inbound.next_ssn.AreAllFirst() &&
         (tcb.outbound.bytes() > 0 || outbound.next_ssn.AreAllFirst());  // Nor a relayed one.
}

}  // namespace hitless::sctp
