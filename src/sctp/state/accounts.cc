#include "sctp/state/accounts.h"

namespace hitless::sctp {

PeerAccount* PeerAccounts::Find(std::string_view name) const {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? nullptr : found->second.get();
}

PeerAccount* PeerAccounts::Find(const IpAddress& unnamed) const {
  const auto found = by_address_.find(unnamed);
  return found == by_address_.end() ? nullptr : found->second.get();
}

std::vector<NamedCounters> PeerAccounts::CountersOfNamed() const {
  std::vector<NamedCounters> all;
  all.reserve(by_name_.size());
  for (const auto& [name, account] : by_name_) all.push_back({name, account->counters});
  return all;
}

void PeerAccounts::Restate(std::span<const NamedCounters> all) {
  for (const auto& [name, counters] : all) {
    std::shared_ptr<PeerAccount>& account = by_name_[name];
    if (!account) account = std::make_shared<PeerAccount>(PeerAccount{.peer = {.name = name}});
    account->counters = counters;
  }
}

AccountTie PeerAccounts::Join(const Affiliation& peer) {
  std::shared_ptr<PeerAccount>& account = peer.name.empty() ? by_address_[peer.origin] : by_name_[peer.name];
  if (!account) account = std::make_shared<PeerAccount>(PeerAccount{.peer = peer});
  if (account->associations++ == 0) ++peers_with_associations_;
  return {account};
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
  Refund(bequest.unread, *bequest.tie.account, bytes);
  if (bequest.unread.bytes > 0) return;
  CloseIfEmpty(*bequest.tie.account);
  bequests_.erase(found);
}

// A snapshot may have restated a delivery before the association that it came from, and then it was never charged.
void PeerAccounts::Refund(Unread& part, PeerAccount& account, size_t bytes) {
  const Unread refund = bytes >= part.bytes ? part : Unread{bytes, std::min<size_t>(part.messages, 1)};
  for (Unread* unread : {&part, &account.unread}) {
    unread->bytes -= refund.bytes;
    unread->messages -= refund.messages;
  }
}

void PeerAccounts::CloseIfEmpty(const PeerAccount& account) {
  const bool empty = account.associations == 0 && account.unread.bytes == 0;
  if (empty && account.peer.name.empty()) by_address_.erase(account.peer.origin);
}

}  // namespace hitless::sctp
