#include "sctp/state/accounts.h"

#include "sctp/types/counters.h"

namespace hitless::sctp {

PeerAccount* PeerAccounts::Find(std::string_view name) const {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? nullptr : found->second.get();
}

PeerAccount* PeerAccounts::Find(const IpAddress& unnamed) const {
  const auto found = by_address_.find(unnamed);
  return found == by_address_.end() ? nullptr : found->second.get();
}

PeerCounters PeerAccount::Replicated() const {
  PeerCounters known = counters;
  const PeerCounters logged = restated.value_or(PeerCounters{});
  PeerCounters::FromPackets(known) = PeerCounters::FromPackets(logged);
  return known;
}

std::vector<const PeerAccount*> PeerAccounts::Listed() const {
  std::vector<const PeerAccount*> listed;
  for (auto entry = by_address_.begin(); entry != by_address_.end() && listed.size() < kMostUnnamedListed; ++entry)
    listed.push_back(entry->second.get());
  for (const auto& [name, account] : by_name_) listed.push_back(account.get());
  return listed;
}

std::vector<CountedPeer> PeerAccounts::ReplicatedCounters() const {
  std::vector<CountedPeer> peers;
  for (const PeerAccount* account : Listed())
    peers.push_back({account->peer.name, account->peer.origin, account->Replicated()});
  return peers;
}

std::vector<CountedPeer> PeerAccounts::UnreplicatedCounters() const {
  std::vector<CountedPeer> peers;
  for (const PeerAccount* account : Listed()) {
    const PeerCounters replicated = account->Replicated();
    const bool may_be_newly_listed = has_had_unlisted_ && account->restated != account->counters;
    if (replicated != account->counters || may_be_newly_listed)
      peers.push_back({account->peer.name, account->peer.origin, account->counters});
  }
  return peers;
}

// A follower that is catching up may not know an unnamed peer yet. The end of its snapshot has those counters.
void PeerAccounts::Restate(const CountedPeer& peer) {
  if (!peer.name.empty() && !Find(peer.name))
    by_name_[peer.name] = std::make_shared<PeerAccount>(PeerAccount{.peer = {.name = peer.name}, .number = opened_++});
  if (PeerAccount* const account = peer.name.empty() ? Find(peer.origin) : Find(peer.name))
    account->restated = account->counters = peer.counters;
}

AccountTie PeerAccounts::Join(const Affiliation& peer) {
  std::shared_ptr<PeerAccount>& account = peer.name.empty() ? by_address_[peer.origin] : by_name_[peer.name];
  if (!account) account = std::make_shared<PeerAccount>(PeerAccount{.peer = peer, .number = opened_++});
  if (account->associations++ == 0) ++peers_with_associations_;
  has_had_unlisted_ = has_had_unlisted_ || by_address_.size() > kMostUnnamedListed;
  return {account, account->number};
}

void PeerAccounts::Leave(const AccountTie& tie) {
  if (--tie->associations == 0) --peers_with_associations_;
  CloseIfEmpty(*tie.account);
}

void PeerAccounts::Bequeath(AssociationId closed, const AccountTie& tie, Unread unread) {
  if (unread.bytes > 0) bequests_[closed] = {tie, unread};
}

void PeerAccounts::RefundBequest(AssociationId closed, size_t bytes) {
  const auto found = bequests_.find(closed);
  if (found == bequests_.end()) return;
  Bequest& bequest = found->second;
  Refund(bequest.unread, bequest.tie->unread, bytes);
  if (bequest.unread.bytes > 0) return;
  CloseIfEmpty(*bequest.tie.account);
  bequests_.erase(found);
}

void PeerAccounts::ClearUnread() {
  for (const auto& [name, account] : by_name_) account->unread = {};
  for (const auto& [address, account] : by_address_) account->unread = {};
  for (const auto& [id, bequest] : std::exchange(bequests_, {})) CloseIfEmpty(*bequest.tie.account);
}

// A snapshot may have restated a delivery before the association that it came from, and then it was never charged.
void PeerAccounts::Refund(Unread& part, Unread& account, size_t bytes) {
  const Unread refund = bytes >= part.bytes ? part : Unread{bytes, std::min<size_t>(part.messages, 1)};
  for (Unread* unread : {&part, &account}) {
    unread->bytes -= refund.bytes;
    unread->messages -= refund.messages;
  }
}

void PeerAccounts::CloseIfEmpty(const PeerAccount& account) {
  const bool empty = account.associations == 0 && account.unread.bytes == 0;
  if (empty && account.peer.name.empty()) by_address_.erase(account.peer.origin);
}

}  // namespace hitless::sctp
