#pragma once

#include "base/names.h"
#include "sctp/types/datagram.h"

namespace hitless::sctp {

// How a packet reached the engine.
enum class Arrival : uint8_t {
  kDirect,
  kRelayed,
  kOverheard,          // with shadowing: relayed in case we did not hear it ourselves
  kAnsweredByStandby,  // a HEARTBEAT: it only shows that the peer has probed that address
  kReplayed,           // kept by the standby; the old primary may have seen it already
};

// The bytes of a datagram are valid only during the call.
class PacketSink {
 public:
  virtual ~PacketSink() = default;
  virtual void Send(const Datagram& datagram) = 0;
  // For a packet that reveals only that we know of no such association, which a stale primary cannot be sure of.
  virtual void SendAfterBarrier(const Datagram& datagram) = 0;
  // Names the present turn. It is zero if packets wait for no commit.
  virtual GateMark MarkTurn() { return {}; }
  // For a packet that reveals no fact of a later turn than that.
  virtual void SendWith(GateMark, const Datagram& datagram) { Send(datagram); }
};

}  // namespace hitless::sctp
