#pragma once

#include "base/time.h"
#include "cable.h"
#include "wire/packet.h"

namespace hitless::rogue {

// One association of the rogue: an honest handshake, and what it has since heard. TSNs count from 1 in both directions.
class Caller {
 public:
  Caller(Cable& cable, uint16_t port, uint16_t gateway_port)
      : cable_(cable), port_(port), gateway_port_(gateway_port) {}

  // Repeats its INIT now and then until it is up, and again if it is aborted.
  void Dial(Instant now);
  void OnPacket(const wire::Packet& packet);
  bool up() const { return up_; }

  // `write_chunks` is handed a wire::Writer.
  void Send(auto&& write_chunks) { SendWithTag(gateway_tag_, write_chunks); }
  void SendWithTag(wire::VerificationTag tag, auto&& write_chunks) {
    wire::Writer writer = wire::BeginPacket(packet_, {port_, gateway_port_, tag});
    write_chunks(writer);
    cable_.Queue(wire::SealPacket(packet_));
  }
  void SendInit(wire::VerificationTag own_tag);
  wire::Tsn GatewayTsn(uint32_t number) const { return {gateway_initial_tsn_.value + number - 1}; }

  struct Counts {
    uint32_t sent = 0;              // of its own TSNs
    uint32_t acknowledged = 0;      // of those, cumulatively
    uint32_t highest_received = 0;  // of the gateway's
    uint32_t confirmed = 0;         // of those, cumulatively
    Instant advanced_at;            // when a misdeed last saw `acknowledged` move
    uint32_t acknowledged_then = 0;
  };
  Counts counts;
  unsigned openings = 0;

 private:
  void OnInitAck(const wire::Chunk& chunk);

  Cable& cable_;
  const uint16_t port_;
  const uint16_t gateway_port_;
  wire::VerificationTag own_tag_{1};
  wire::VerificationTag gateway_tag_;
  wire::Tsn gateway_initial_tsn_;
  Instant dialled_at_ = kLongAgo;
  bool echoed_ = false;
  bool up_ = false;
  Bytes packet_;
};

}  // namespace hitless::rogue
