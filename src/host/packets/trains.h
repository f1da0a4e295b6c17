#pragma once

#include <functional>

#include "host/packets/packet_list.h"

namespace hitless::host {

struct SendOutcome {
  size_t taken = 0;
  size_t lost = 0;  // of those
  int error = 0;    // why
};

// Takes a few dozen packets off the front of the list, and sends them. It never waits: a packet that the kernel refuses
// is lost, as it could be anywhere on its way.
//
// With `in_trains`, UDP packets for one peer go through the kernel together, as a train that the card or the kernel
// cuts up at the last moment (UDP_SEGMENT). All of a train's packets but the last must be of one size, so packets are
// sorted by size, though never past another of their own association.
//
// They are thrown away if `too_late` says so. It is asked at the last moment, as a process may be frozen anywhere.
SendOutcome SendSome(PacketList& packets, bool in_trains, const std::function<bool()>& too_late);

}  // namespace hitless::host
