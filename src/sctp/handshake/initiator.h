#pragma once

#include <absl/container/flat_hash_set.h>

#include "sctp/handshake/negotiation.h"
#include "sctp/shards/association_table.h"

namespace hitless::sctp {

// The active side of the handshake (RFC 9260, 5.1). Each step is a fact, so a successor goes on with the same tag.
class Initiator {
 public:
  Initiator(Context& context, AssociationTable& association_table);

  AssociationId Open(const Dial& dial, uint64_t connect_context = 0);
  // Takes up a predecessor's handshake, unless that has been done.
  void Resume(const Tcb& tcb);

  // For an association that is not up. Returns whether this packet began with the COOKIE ACK that brought it up.
  bool OnPacket(const Tcb& tcb, const Incoming& incoming);

  // Whether the cookie has so far left only by another of our addresses than `route` has.
  bool HasEchoedOnlyElsewhere(const Tcb& tcb, const Route& route) const;

  void Flush();
  Instant deadline() const { return schedule_.empty() ? kNever : schedule_.begin()->first; }

 private:
  struct Attempt {
    RetransmissionTimeout timeout;
    Instant retransmit_at;  // T1-init or T1-cookie
    uint32_t transmissions = 0;
    uint32_t forgiven = 0;  // of those, the ones before the peer was last heard
    bool may_echo = false;  // The cookie is known to restart no successor's association.
    size_t questions = 0;   // before the first transmission
  };

  bool OnCookieAck(const Tcb& tcb);
  void OnInitAck(const Tcb& tcb, const Incoming& incoming);
  void Reject(const Tcb& tcb, const Incoming& incoming, const wire::Init& init_ack, const Objection& objection);
  bool MayHaveRestartedPeer(const Tcb& tcb) const;
  bool MayRestartUsrsctp(const Tcb& tcb) const;
  void NoteReached(const Tcb& tcb);
  void Begin(const Tcb& tcb, std::span<const ByteView> unrecognized = {});
  void Transmit(const Tcb& tcb, Attempt& attempt, std::span<const ByteView> unrecognized = {});
  void AskIfVacant(const Tcb& tcb, const Route& route);
  void RepeatAborts(const Tcb& tcb, const Route& route);
  void OnVacant(const Tcb& tcb);

  Context& context_;
  AssociationTable& association_table_;
  // An entry outlives its handshake until it next falls due.
  absl::flat_hash_map<AssociationId, Attempt> attempts_;
  absl::btree_set<std::pair<Instant, AssociationId>> schedule_;
  absl::flat_hash_set<PeerEndpoint>
      never_reached_;  // the dials of a first start, until they are up or known to be vacant
};

}  // namespace hitless::sctp
