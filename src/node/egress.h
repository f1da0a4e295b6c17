#pragma once

#include "node/mate_feed.h"

namespace hitless::node {

// Chooses the machine by which a packet leaves, once the primary's gate has released it.
class Egress {
 public:
  Egress(Context& context, Epoch epoch, std::optional<MateFeed>& mate)
      : context_(context), epoch_(epoch), mate_(mate) {}

  void Transmit(sctp::Datagram datagram);
  void TransmitAll(const sctp::SharedPackets& packets);
  // For a packet that measures a round trip. The time that it has `waited` in the gate must not count.
  void TransmitSamples(sctp::Datagram datagram, Duration waited);

  // Whether the mate can send from its own address for us.
  bool MateServes() const;
  bool IsMateCutOff() const;
  bool IsOwn(const IpAddress& address) const;

 private:
  bool OfferToMate(const sctp::PacketList& packets);

  Context& context_;
  const Epoch epoch_;
  std::optional<MateFeed>& mate_;
  ByteBuffer emits_;
};

}  // namespace hitless::node
