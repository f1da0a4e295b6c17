#pragma once

#include "sctp/context/context.h"
#include "sctp/packets/offer.h"
#include "sctp/types/addresses.h"

// What is the same for both roles in the handshake (RFC 9260, 5.1).
namespace hitless::sctp {

// Our half of the terms.
struct Proposal {
  Identity identity;
  wire::Tsn initial_tsn;
  uint16_t streams = 0;
  uint16_t inbound_streams = 0;
  LocalAddresses addresses;

  // With a fresh tag and TSN.
  static Proposal Draw(Context& context, const PeerEndpoint& endpoint, const PeerGroup& group,
                       LocalAddresses addresses);
  // The one that a dialled association has made.
  static Proposal Of(const Tcb& tcb);

  // Takes the tag and the TSN that the lineage's secret gives to this INIT, unless that tag has been used.
  //
  // Copies of one INIT come from the standby, from a successor's replay and from the peer's timer. The peer keeps the
  // tag of the first answer, and a NAT or firewall that of the last, so all of the answers must agree.
  void DeriveFrom(const Store& store, const Incoming& init, Bytes& scratch);

  static void Fields(auto& self, auto&& visit) {
    visit(self.identity, self.initial_tsn, self.streams, self.inbound_streams, self.addresses);
  }
};

// Writes the value of an INIT, or the start of that of an INIT ACK which answers `offer`.
void WriteProposal(wire::Writer& writer, const Context& context, const Proposal& proposal, const PeerGroup& group,
                   const Offer* offer);

// An association of which only our half is known. The caller names it and gives it addresses.
Image Propose(const Proposal& proposal, const std::string& application, const PeerGroup& group);

// Adds the peer's half. `ours` is the address of ours that the peer wrote to, and so will take as its primary.
void Accept(Image& image, const Context& context, const Offer& offer, uint16_t udp_port, const IpAddress& ours);

}  // namespace hitless::sctp
