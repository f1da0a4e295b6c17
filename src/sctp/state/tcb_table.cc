#include "sctp/state/tcb_table.h"

#include "sctp/containers/prefetch.h"

namespace hitless::sctp {

const Tcb* TcbTable::FindByEndpoint(const PeerEndpoint& endpoint) const {
  const auto* const found = by_endpoint_.Find(endpoint);
  return found ? *found : nullptr;
}

const Tcb* TcbTable::FindByEndpoint(const PeerEndpoint& endpoint, VerificationTag peer_tag) const {
  if (const Tcb* const owner = FindByEndpoint(endpoint)) return owner;
  const auto* const found = by_unconfirmed_.Find({endpoint, peer_tag.value});
  return found ? *found : nullptr;
}

const Tcb* TcbTable::FindByFormerEndpoint(const PeerEndpoint& endpoint) const {
  const auto* const found = by_former_endpoint_.Find(endpoint);
  return found ? *found : nullptr;
}

// A walk comes to each association cold. Their ids mostly follow one another.
const Tcb* TcbTable::After(AssociationId id) const {
  constexpr uint64_t kAhead = 4;
  ExpectId(id + 2 * kAhead);
  if (const Tcb* const ahead = Find(id + kAhead)) PrefetchMembers(ahead, ahead + 1);
  const auto next = ids_.upper_bound(id);
  return next == ids_.end() ? nullptr : Find(*next);
}

void TcbTable::Expect(std::span<const AssociationId> ids) const {
  for (const AssociationId id : ids) ExpectId(id);
  LookAhead<const Tcb> tcbs;
  for (const AssociationId id : ids) {
    if (const Tcb* const tcb = Find(id); tcbs.Add(tcb)) tcb->PrefetchForFact();
  }
  for (const Tcb* tcb : tcbs) tcb->outbound.PrefetchEnds();
  for (const Tcb* tcb : tcbs) tcb->outbound.PrefetchOldestPayloads();
}

bool TcbTable::IsFree(AssociationId id, const Identity& identity, const PeerAddresses& addresses) const {
  const auto is_another = [&](const Tcb* owner) { return owner != nullptr && owner->id != id; };
  for (const PeerAddress& address : addresses.list) {
    if (address.confirmed && is_another(FindByEndpoint(PeerEndpoint::Of(identity, address.ip)))) return false;
  }
  return !is_another(FindByKey(identity.key()));
}

Tcb& TcbTable::Put(const Image& image) {
  Tcb* tcb = Find(image.control.id);
  if (tcb) {
    Unindex(*tcb);
    directory_.Erase(tcb->id);  // A collision of handshakes may change its tag, but only before it is up.
    tcb->place = std::exchange(*tcb, Tcb(image)).place;
  } else {
    tcb = &by_id_.Add(image.control.id, std::make_unique<Tcb>(image));
    tcb->place.value = places_.size();
    places_.push_back(tcb);
    ids_.insert(tcb->id);
  }
  Index(*tcb);
  directory_.Add(tcb->id, ShardKey::Of(tcb->identity.local_tag));
  return *tcb;
}

void TcbTable::SetAddresses(Tcb& tcb, const PeerAddresses& addresses) {
  Unindex(tcb);
  tcb.addresses = addresses;
  Index(tcb);
}

void TcbTable::Erase(AssociationId id) {
  const Tcb& tcb = *by_id_.Find(id);
  places_.back()->place = tcb.place;
  places_[tcb.place.value] = places_.back();
  places_.pop_back();
  Unindex(tcb);
  ids_.erase(id);
  directory_.Erase(id);
  by_id_.Erase(id);
}

std::vector<TcbTable::Urgency> TcbTable::MostUrgent(size_t limit) const {
  std::vector<Urgency> all;
  all.reserve(places_.size());
  for (const Tcb* tcb : places_) {
    const OutboundPosition& position = tcb->outbound.position();
    all.push_back({position.horizon != position.next ? UINT64_MAX : tcb->touched_at.value, tcb->id});
  }
  const auto end = all.begin() + static_cast<ptrdiff_t>(std::min(limit, all.size()));
  std::nth_element(all.begin(), end, all.end());
  all.erase(end, all.end());
  std::sort(all.begin(), all.end());
  return all;
}

void TcbTable::Index(const Tcb& tcb) {
  by_key_[tcb.identity.key()] = &tcb;
  const auto origin = tcb.addresses.IndexOf(tcb.peer.origin);
  if (!origin || !tcb.addresses.list[*origin].confirmed) {
    by_former_endpoint_[PeerEndpoint::Of(tcb.identity, tcb.peer.origin)] = &tcb;
  }
  for (const PeerAddress& address : tcb.addresses.list) {
    const PeerEndpoint endpoint = PeerEndpoint::Of(tcb.identity, address.ip);
    (address.confirmed ? by_endpoint_[endpoint] : by_unconfirmed_[{endpoint, tcb.identity.peer_tag.value}]) = &tcb;
  }
}

void TcbTable::Unindex(const Tcb& tcb) {
  by_key_.Erase(tcb.identity.key());
  const PeerEndpoint origin = PeerEndpoint::Of(tcb.identity, tcb.peer.origin);
  if (FindByFormerEndpoint(origin) == &tcb) by_former_endpoint_.Erase(origin);
  for (const PeerAddress& address : tcb.addresses.list) {
    const PeerEndpoint endpoint = PeerEndpoint::Of(tcb.identity, address.ip);
    address.confirmed ? by_endpoint_.Erase(endpoint) : by_unconfirmed_.Erase({endpoint, tcb.identity.peer_tag.value});
  }
}

}  // namespace hitless::sctp
