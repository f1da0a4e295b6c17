#include "sctp/tcb_table.h"

namespace hitless::sctp {

const Tcb* TcbTable::Find(AssociationId id) const {
  const auto* const found = by_id_.Find(id);
  return found ? &**found : nullptr;
}

Tcb* TcbTable::Find(AssociationId id) { return const_cast<Tcb*>(std::as_const(*this).Find(id)); }

const Tcb* TcbTable::FindByKey(uint64_t identity_key) const {
  const auto* const found = by_key_.Find(identity_key);
  return found ? *found : nullptr;
}

const Tcb* TcbTable::FindByEndpoint(const PeerEndpoint& endpoint) const {
  const auto* const found = by_endpoint_.Find(endpoint);
  return found ? *found : nullptr;
}

const Tcb* TcbTable::After(AssociationId id) const {
  const auto next = ids_.upper_bound(id);
  return next == ids_.end() ? nullptr : Find(*next);
}

bool TcbTable::IsFree(AssociationId id, const Identity& identity, const PeerAddresses& addresses) const {
  const auto is_another = [&](const Tcb* owner) { return owner != nullptr && owner->id != id; };
  for (const PeerAddress& address : addresses.list) {
    if (is_another(FindByEndpoint(PeerEndpoint::Of(identity, address.ip)))) return false;
  }
  return !is_another(FindByKey(identity.key()));
}

Tcb& TcbTable::Put(const Image& image) {
  Tcb* tcb = Find(image.control.id);
  if (tcb) {
    Unindex(*tcb);
    *tcb = Tcb(image);
  } else {
    tcb = &by_recency_.emplace_back(image);
    by_id_[tcb->id] = std::prev(by_recency_.end());
    ids_.insert(tcb->id);
  }
  Index(*tcb);
  return *tcb;
}

void TcbTable::SetAddresses(Tcb& tcb, const PeerAddresses& addresses) {
  Unindex(tcb);
  tcb.addresses = addresses;
  Index(tcb);
}

void TcbTable::Erase(AssociationId id) {
  const auto tcb = by_id_[id];
  by_id_.Erase(id);
  Unindex(*tcb);
  ids_.erase(id);
  by_recency_.erase(tcb);
}

Tcb* TcbTable::Touch(AssociationId id) {
  const auto* const found = by_id_.Find(id);
  if (!found) return nullptr;
  by_recency_.splice(by_recency_.begin(), by_recency_, *found);
  return &**found;
}

std::vector<AssociationId> TcbTable::MostRecentlyTouched(size_t limit) const {
  std::vector<AssociationId> ids;
  for (auto tcb = by_recency_.begin(); tcb != by_recency_.end() && ids.size() < limit; ++tcb) ids.push_back(tcb->id);
  return ids;
}

void TcbTable::Index(const Tcb& tcb) {
  by_key_[tcb.identity.key()] = &tcb;
  for (const PeerAddress& address : tcb.addresses.list) by_endpoint_[PeerEndpoint::Of(tcb.identity, address.ip)] = &tcb;
}

void TcbTable::Unindex(const Tcb& tcb) {
  by_key_.Erase(tcb.identity.key());
  for (const PeerAddress& address : tcb.addresses.list) by_endpoint_.Erase(PeerEndpoint::Of(tcb.identity, address.ip));
}

}  // namespace hitless::sctp
