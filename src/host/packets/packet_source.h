#pragma once

#include <functional>

#include "base/time.h"
#include "host/packets/sorting_rules.h"
#include "host/system/socket.h"
#include "sctp/types/datagram.h"

namespace hitless::host {

using PacketHandler = std::function<void(std::span<const sctp::Datagram>)>;

enum class PacketQueue {
  kInits = kQueueOfInits,
  kCookies = kQueueOfCookies,
  kHeartbeats = kQueueOfHeartbeats,
  kEstablished = kQueueOfTheRest,
};
inline constexpr std::array kPacketQueues = {PacketQueue::kInits, PacketQueue::kCookies, PacketQueue::kHeartbeats,
                                             PacketQueue::kEstablished};

// Room for the packets of one read, each of any size that IP can reassemble.
class ReceiveSpace {
 public:
  static constexpr size_t kSlots = 32;

  ReceiveSpace();

  // Returns how many slots were filled.
  size_t Fill(int socket);

  ByteView content(size_t slot) const {
    return {static_cast<uint8_t*>(slots_[slot].iov_base), messages_[slot].msg_len};
  }
  const SocketAddress& sender(size_t slot) const { return senders_[slot]; }

 private:
  std::unique_ptr<uint8_t[]> bytes_;
  std::array<iovec, kSlots> slots_;
  std::array<SocketAddress, kSlots> senders_;
  std::array<mmsghdr, kSlots> messages_;
};

// A queue in the kernel: a socket or a ring. It is for one thread at a time.
struct PacketSource {
  int descriptor = -1;  // readable while packets wait
  // Hands over up to ReceiveSpace::kSlots packets, which last for that call, and returns how many.
  std::function<size_t(ReceiveSpace&, const PacketHandler&)> read;
  // How long ago the packet arrived that was read last.
  std::function<Duration()> age_of_latest;
  // While nobody watches the descriptor it means nothing, which spares the kernel the wake-ups.
  std::function<void(bool)> set_watched = [](bool) {};
};

}  // namespace hitless::host
