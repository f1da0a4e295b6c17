#pragma once

#include "sctp/packets/offer.h"
#include "sctp/state/facts.h"

// Authenticated chunks (RFC 4895), with the empty shared key. They prove that a chunk comes from whoever took part in
// the handshake, which is what RFC 5061 asks for. We demand it of ASCONF and ASCONF ACK only.
namespace hitless::sctp {

// Adds our RANDOM, CHUNKS and HMAC-ALGO to an INIT or INIT ACK. The random number is derived from the tag, so a
// retransmission, a collision and a successor all repeat it.
void WriteAuthenticationOffer(wire::Writer& writer, const Secret& secret, VerificationTag local_tag);

Authentication AgreeOnAuthentication(const Offer& offer, const Secret& secret, VerificationTag local_tag);

bool PeerDemandsAuth(const Authentication& authentication, wire::ChunkType type);
size_t AuthChunkSize(const Authentication& authentication);

// Writes an AUTH chunk with a blank HMAC. Sign fills it in, given the rest of the packet from that chunk on.
void WriteBlankAuth(wire::Writer& writer, const Authentication& authentication);
void Sign(const Authentication& authentication, std::span<uint8_t> from_auth_on);

enum class Authenticity { kGenuine, kForged, kUnsupportedHmac };

// `from_auth_on` begins with an AUTH chunk and runs to the end of the packet.
Authenticity Verify(const Authentication& authentication, const wire::Chunks& from_auth_on);

}  // namespace hitless::sctp
