#pragma once

#include "sctp/state/facts.h"
#include "wire/writer.h"

namespace hitless::sctp {

// What our HEARTBEAT asks the peer to hand back (RFC 9260, 3.3.5). Its nonce (5.4) is a signature under the lineage's
// secret, so a peer can neither invent nor alter one, and the standby can check an answer as well as the primary.
struct HeartbeatInfo {
  Epoch epoch;  // tells our heartbeats from a predecessor's, whose clock was another
  IpAddress local;
  IpAddress remote;
  Instant sent_at;
  size_t padding = 0;  // zeros after the nonce, which test the size that a path carries both ways

  static constexpr size_t kChunkSize = 60;  // without the padding
  void WriteChunk(wire::Writer& writer, const Secret& secret, const Identity& identity) const;
  // From a HEARTBEAT ACK, if it answers a heartbeat of this association.
  static std::optional<HeartbeatInfo> Read(const wire::Chunk& chunk, const Secret& secret, const Identity& identity);
  static std::optional<Epoch> ReadUnverifiedEpoch(const wire::Chunk& chunk);

  static void Fields(auto& self, auto&& visit) { visit(self.epoch, self.local, self.remote, self.sent_at); }
};

}  // namespace hitless::sctp
