#include "sctp/handshake/acceptor.h"
#include "sctp/handshake/admission.h"
#include "sctp/packets/out_of_the_blue.h"
#include "sctp/types/addresses.h"

namespace hitless::sctp {

using wire::CauseCode;
using wire::ChunkType;

// RFC 9260, 5.1.5.
const Tcb* Acceptor::OnCookieEcho(const Incoming& incoming) {
  const auto cookie = Cookie::Open(context_.store.secret(), incoming.chunks.front().value());
  if (!cookie) {
    // Unless we have just offered its tag, it may be a lost lineage's. The silence that RFC 9260 asks for would leave
    // its peer backing off for minutes.
    const bool is_ours = offered_.MayContain(incoming.header.tag, context_.now) ||
                         context_.store.table().FindByKey(incoming.identity().key());
    if (!is_ours) AnswerOutOfTheBlue(context_, incoming);
    return RefuseCookie(incoming, "a cookie that we did not sign");
  }
  const Identity& identity = cookie->proposal.identity;
  if (identity.key() != incoming.identity().key() || identity.transport != incoming.route.transport) {
    return RefuseCookie(incoming, "a cookie that was made for another association");
  }

  const Tcb* tcb = context_.store.table().FindByKey(identity.key());
  if (!tcb && incoming.chunks.Find(ChunkType::kAbort)) {  // RFC 9260, 8.4: rule 2 comes before rule 4.
    return RefuseCookie(incoming, "a cookie together with an ABORT");
  }
  if (!tcb || !tcb->is_up()) {
    tcb = Redeem(incoming, *cookie);
  } else if (tcb->identity.peer_tag != cookie->offer.tag || tcb->identity.transport != identity.transport) {
    // RFC 9260, 5.2.4 B would adopt the other tag. But the peer has confirmed this one since, so the cookie is old.
    return RefuseCookie(incoming, "a cookie from a collision that is over");
  }
  if (tcb) Acknowledge(incoming, *tcb);  // RFC 9260, 5.2.4 D: again if need be, however old the cookie is.
  return tcb;
}

const Tcb* Acceptor::Redeem(const Incoming& incoming, const Cookie& cookie) {
  const Identity& identity = cookie.proposal.identity;
  if (const Tombstone* const tombstone = context_.store.tombstones().Find(identity.key())) {
    if (incoming.replayed()) return nullptr;
    if (tombstone->abandoned) {  // The peer has missed our ABORT, and would go on trying for minutes.
      context_.ReplyAfterBarrier(incoming, cookie.offer.tag,
                                 [](wire::Writer& writer) { writer.NestChunk(ChunkType::kAbort, 0, [] {}); });
    }
    return RefuseCookie(incoming, "a cookie that has been used");
  }
  const Tcb* const existing = FindExisting(identity, cookie.offer);
  const auto owner = FindOwner(identity, cookie.offer, existing, cookie.written_to);
  if (!owner || (!existing && !HasRoom()) ||
      Admit(context_, {&cookie.offer.addresses.front(), 1}, identity.peer_port, identity.local_port, existing) !=
          Admission::kGranted) {
    return RefuseCookie(incoming, "a cookie that we can no longer honour");
  }
  if (!IsFresh(incoming, cookie, owner->group)) return nullptr;
  if (existing && !MayReplace(incoming, cookie, *existing)) return nullptr;

  Image image = Propose(cookie.proposal, owner->application, owner->group);
  Control& control = image.control;
  if (existing && existing->application == owner->application) control.connect_context = existing->connect_context;
  Accept(image, context_, cookie.offer, incoming.route.remote_udp_port, cookie.written_to);
  if (cookie.written_to != incoming.route.local) control.steering.peer_primary.reset();
  if (!context_.store.table().IsFree(existing ? existing->id : AssociationId{}, control.identity, control.addresses)) {
    return RefuseCookie(incoming, "a cookie that names another association's address");
  }
  // Only in a collision does a peer echo several cookies with one tag. Otherwise a stamp later than the cookie's own
  // would, when the tombstone is forgotten, make stale every cookie that had waited behind this one.
  const CookieStamp stamp = existing && !existing->is_up() ? context_.stamp() : cookie.stamp;
  if (existing && existing->is_up()) {
    control.restart_of = existing->id;
    association_table_.Close(*existing, {CloseReason::kPeerRestarted, "the peer restarted"});
    control.id = context_.store.next_id();
  } else {
    control.id = existing ? existing->id : context_.store.next_id();
  }
  return &association_table_.Establish(std::move(image), stamp);
}

bool Acceptor::IsFresh(const Incoming& incoming, const Cookie& cookie, const PeerGroup& group) {
  const Duration overdue = cookie.AgeAt(context_.stamp()) - group.cookie_lifetime;
  if (overdue <= 0s && cookie.stamp > context_.store.tombstones().floor()) return true;
  RefuseCookie(incoming, "a stale cookie");
  if (incoming.replayed()) return false;
  context_.Reply(incoming, cookie.offer.tag, [&](wire::Writer& writer) {
    writer.NestChunk(ChunkType::kError, 0, [&] {
      writer.NestCause(CauseCode::kStaleCookie,
                       [&] { writer.Put32(static_cast<uint32_t>(std::clamp<int64_t>(overdue / 1us, 0, UINT32_MAX))); });
    });
  });
  return false;
}

// Two peers behind one NAT may differ only in their UDP ports, and so may one peer before and after its restart. Only
// the old association's silence tells the second case from the first. The cookie is dropped until then, and comes
// again.
bool Acceptor::MayBeAnotherPeer(const Incoming& incoming, const Tcb& existing) {
  const Route& route = incoming.route;
  if (!existing.addresses.IndexOf(route.remote)) return false;
  if (existing.UdpPortOf(route.local, route.remote) == route.remote_udp_port) return false;
  if (association_table_.Attend(existing).ProvesSilent()) return false;
  context_.Complain("restart_deferred", "a restart from another UDP port than that of a live association", route);
  return true;
}

// RFC 9260, 5.2.4.
bool Acceptor::MayReplace(const Incoming& incoming, const Cookie& cookie, const Tcb& existing) {
  const bool same_local_tag = cookie.proposal.identity.local_tag == existing.identity.local_tag;
  if (!existing.is_up() && same_local_tag) return true;  // B and D: a collision
  const bool restart = existing.is_up() && cookie.tie == existing.id && cookie.offer.tag != existing.identity.peer_tag;
  if (!restart) {  // C, and all that the table does not list
    RefuseCookie(incoming, "a cookie that is older than its association");
    return false;
  }
  if (existing.state != State::kShutdownAckSent) return !MayBeAnotherPeer(incoming, existing);  // A
  association_table_.Attend(existing).RepeatShutdownAck();
  context_.Reply(incoming, cookie.offer.tag, [](wire::Writer& writer) {
    writer.NestChunk(ChunkType::kError, 0, [&] { writer.PutCause(CauseCode::kCookieWhileShuttingDown); });
  });
  return false;
}

void Acceptor::Acknowledge(const Incoming& incoming, const Tcb& tcb) {
  Bundler bundler(context_, tcb);
  bundler.AddChunk(incoming.route, ChunkType::kCookieAck);
  // That one may go by way of the standby. Our first DATA must not overtake it, so a copy takes the direct path.
  if (SideOf(context_.config, incoming.route.local) == context_.config.side) return;
  for (const Route& direct : RoutesFrom(context_.config, context_.config.side, tcb)) {
    if (direct.remote == incoming.route.remote) return bundler.AddChunk(direct, ChunkType::kCookieAck);
  }
}

std::nullptr_t Acceptor::RefuseCookie(const Incoming& incoming, std::string_view what) {
  ++context_.counters.cookies_refused;
  context_.Complain("cookie_refused", what, incoming.route);
  return nullptr;
}

}  // namespace hitless::sctp
