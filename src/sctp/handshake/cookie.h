#pragma once

#include "sctp/handshake/negotiation.h"

namespace hitless::sctp {

// The state cookie (RFC 9260, 5.1.3): all that we would otherwise have to remember about an INIT.
struct Cookie {
  CookieStamp stamp;
  // The association that the peer had with us then, or zero. Ids are never reused, so one does the work of both
  // tie-tags, and reveals neither tag.
  AssociationId tie;
  IpAddress written_to;
  Proposal proposal;
  Offer offer;

  // Replaces `out` with the cookie and its signature.
  void Seal(const Secret& secret, Bytes& out) const;
  // The offer's views point into `sealed`.
  static std::optional<Cookie> Open(const Secret& secret, ByteView sealed);

  // A predecessor's cookie is known only to be older than this primary, so it lives one lifetime from the takeover.
  Duration AgeAt(CookieStamp now) const { return now.elapsed - (stamp.epoch == now.epoch ? stamp.elapsed : 0s); }

  static void Fields(auto& self, auto&& visit) {
    visit(self.stamp, self.tie, self.written_to, self.proposal, self.offer);
  }
};

}  // namespace hitless::sctp
