#pragma once

#include <absl/container/flat_hash_set.h>

#include "sctp/handshake/cookie.h"
#include "sctp/handshake/recent_tags.h"
#include "sctp/shards/association_table.h"

namespace hitless::sctp {

// The passive side of the handshake, with its collisions and restarts (RFC 9260, 5.1 and 5.2).
// It allocates nothing for an INIT, and needs nothing that it kept.
class Acceptor {
 public:
  Acceptor(Context& context, AssociationTable& association_table)
      : context_(context), association_table_(association_table) {}

  // Returns the association that is in the way, if it lacks only its SHUTDOWN COMPLETE.
  const Tcb* OnInit(const Incoming& incoming);
  // Returns the association that the rest of the packet is for, if there is one.
  const Tcb* OnCookieEcho(const Incoming& incoming);

  // Whether the packet's sender may be waiting for our COOKIE ACK.
  bool MayBeOpening(const Incoming& incoming) const {
    // What a predecessor has offered is not known.
    const bool just_succeeded =
        context_.startup.has_predecessor && context_.now < context_.started + RecentTags::kGeneration;
    return (just_succeeded || offered_.MayContain(incoming.header.tag, context_.now)) &&
           !context_.store.tombstones().Find(incoming.identity().key());
  }

 private:
  // Who gets an association, and on what terms.
  struct Owner {
    const std::string& application;
    PeerGroup group;
    std::span<const IpAddress> local_addresses;  // empty for all
  };

  const Tcb* FindExisting(const Identity& identity, const Offer& offer) const;
  std::optional<Owner> FindDialler(const Identity& identity, const Offer& offer, const Tcb* existing) const;
  std::optional<Owner> FindOwner(const Identity& identity, const Offer& offer, const Tcb* existing,
                                 const IpAddress& written_to) const;
  bool HasRoom() const;

  // acceptor_init.cc
  void Answer(const Incoming& incoming, const Offer& offer, const Tcb* existing, const Owner& owner);
  std::nullptr_t Refuse(const Incoming& incoming, VerificationTag peer_tag, std::string_view what,
                        std::optional<Objection> objection = std::nullopt);
  bool RefuseIfAddressesAreNew(const Incoming& incoming, const Offer& offer, const Tcb& existing);

  // acceptor_cookie.cc
  const Tcb* Redeem(const Incoming& incoming, const Cookie& cookie);
  bool IsFresh(const Incoming& incoming, const Cookie& cookie, const PeerGroup& group);
  bool MayBeAnotherPeer(const Incoming& incoming, const Tcb& existing);
  bool MayReplace(const Incoming& incoming, const Cookie& cookie, const Tcb& existing);
  void Acknowledge(const Incoming& incoming, const Tcb& tcb);
  std::nullptr_t RefuseCookie(const Incoming& incoming, std::string_view what);

  Context& context_;
  AssociationTable& association_table_;
  RecentTags offered_;
  Bytes scratch_;
};

}  // namespace hitless::sctp
