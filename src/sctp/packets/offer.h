#pragma once

#include <variant>

#include "sctp/state/control.h"
#include "sctp/types/objection.h"
#include "wire/init.h"

namespace hitless::sctp {

// What a peer's INIT or INIT ACK says. It allocates nothing: its views point into the packet, or into a cookie.
struct Offer {
  VerificationTag tag;
  uint32_t window = 0;
  uint16_t outbound_streams = 0;
  uint16_t inbound_streams = 0;
  wire::Tsn initial_tsn;
  absl::InlinedVector<IpAddress, kMaxPeerAddresses> addresses;  // the packet's source first
  bool speaks_asconf = false;
  ByteView random;  // these three are whole parameters of RFC 4895, or empty
  ByteView chunk_list;
  ByteView hmac_algorithms;

  // The rest matters only for the immediate reply, so a cookie does not carry it.
  ByteView state_cookie;
  ByteView address_types;
  absl::InlinedVector<ByteView, 4> unrecognized;  // parameters that ask to be reported

  static std::variant<Offer, Objection> Read(const wire::Init& init, const IpAddress& source, const Config& config);

  // Whether the peer can use an address of this family (RFC 9260, 5.1.2).
  bool Supports(Family family) const;

  static void Fields(auto& self, auto&& visit) {
    visit(self.tag, self.window, self.outbound_streams, self.inbound_streams, self.initial_tsn, self.addresses,
          self.speaks_asconf, self.random, self.chunk_list, self.hmac_algorithms);
  }
};

}  // namespace hitless::sctp
