#pragma once

#include <functional>

#include "sctp/types/datagram.h"

namespace hitless::host {

struct OutgoingPacket {
  sctp::Datagram datagram;
  int socket = -1;
  uint32_t mark = 0;         // SO_MARK; zero for none
  uint32_t opening = 0;      // of the fence, under which it was queued
  bool owns_socket = false;  // Only its queue sends from that, so the mark may be set there.
};

struct SendOutcome {
  size_t taken = 0;
  size_t lost = 0;                   // of those
  int error = 0;                     // why
  std::optional<sctp::Route> route;  // of the last of those, if the kernel refused it
};

inline constexpr size_t kMaxPacketsAtOnce = 40;

// Sorts up to kMaxPacketsAtOnce packets for one peer so that they make long GSO batches: each association's first, from
// large to small, then each one's second. So none passes another of its own association.
void SortForGsoBatches(std::span<const OutgoingPacket*> packets);

// Sends the first of these, of one opening and as many as one system call takes. It never waits: a packet that the
// kernel refuses is lost, as it could be anywhere on its way.
//
// With `in_gso_batches`, UDP packets for one peer go through the kernel together, as a GSO batch that the card or the
// kernel cuts up at the last moment (UDP_SEGMENT). All of a GSO batch's packets but the last must be of one size.
//
// They are thrown away if `too_late` says so. It is asked at the last moment, as a process may be frozen anywhere.
SendOutcome SendSome(std::span<const OutgoingPacket* const> packets, bool in_gso_batches,
                     const std::function<bool()>& too_late, uint32_t mark_of_socket = 0);

}  // namespace hitless::host
