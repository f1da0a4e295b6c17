#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/time.h"
#include "sctp/containers/prefetch.h"
#include "sctp/types/affiliation.h"

namespace hitless::sctp {

// Every copy of the state counts the first six from the facts. Only a primary sees the others, and logs them now and
// then.
struct PeerCounters {
  uint64_t associations_opened = 0;
  uint64_t associations_failed = 0;
  uint64_t messages_received = 0;
  uint64_t bytes_received = 0;
  uint64_t messages_sent = 0;
  uint64_t bytes_sent = 0;
  uint64_t retransmitted_chunks = 0;
  uint64_t duplicate_chunks = 0;
  uint64_t refused_chunks = 0;
  uint64_t refused_handshakes = 0;
  uint64_t deferred_packets = 0;
  uint64_t dropped_packets = 0;

  friend bool operator==(const PeerCounters&, const PeerCounters&) = default;
  static void FromFacts(auto& self, auto&& visit) {
    visit(self.associations_opened, self.associations_failed, self.messages_received, self.bytes_received,
          self.messages_sent, self.bytes_sent);
  }
  static auto FromPackets(auto& self) {
    return std::tie(self.retransmitted_chunks, self.duplicate_chunks, self.refused_chunks, self.refused_handshakes,
                    self.deferred_packets, self.dropped_packets);
  }
  static void Fields(auto& self, auto&& visit) {
    FromFacts(self, visit);
    std::apply(visit, FromPackets(self));
  }

  // Calls visit(name, help, value) for each.
  static void Each(auto& self, auto&& visit) {
    visit("associations_opened", "Associations established", self.associations_opened);
    visit("associations_failed", "Associations that ended without a graceful shutdown", self.associations_failed);
    visit("messages_received", "Messages passed to the application", self.messages_received);
    visit("bytes_received", "Bytes of those messages", self.bytes_received);
    visit("messages_sent", "Messages accepted from the application", self.messages_sent);
    visit("bytes_sent", "Bytes of those messages", self.bytes_sent);
    visit("retransmitted_chunks", "DATA chunks sent again", self.retransmitted_chunks);
    visit("duplicate_chunks", "DATA chunks received more than once", self.duplicate_chunks);
    visit("refused_chunks", "DATA chunks dropped for want of room", self.refused_chunks);
    visit("refused_handshakes", "Handshakes refused for a limit or a block", self.refused_handshakes);
    visit("deferred_packets", "Packets that waited because the peer had had its share", self.deferred_packets);
    visit("dropped_packets", "Packets dropped because too many were waiting so", self.dropped_packets);
  }
};

// An earlier form of CountedPeer, which a stored snapshot may have.
struct NamedCounters {
  std::string name;
  PeerCounters counters;

  static void Fields(auto& self, auto&& visit) {
    visit(self.name);
    PeerCounters::FromFacts(self.counters, visit);
  }
};

struct CountedPeer {
  std::string name;
  IpAddress origin;  // if it has no name
  PeerCounters counters;

  static void Fields(auto& self, auto&& visit) { visit(self.name, self.origin, self.counters); }
};

// Messages that were delivered and are not yet consumed.
struct Unread {
  size_t bytes = 0;     // in Charge() units
  size_t messages = 0;  // only as a measure of the application's load, so it need not be the same in every copy

  friend bool operator==(const Unread& a, const Unread& b) { return a.bytes == b.bytes; }
};

// What some messages and packets add to a peer's account. Sizes are differences, and may wrap. A fork makes one for
// each peer in each shard, which the loop then reads, so with the account's address it fills just one line of the
// cache.
struct PeerTraffic {
  Duration unpaid_work{};
  size_t held_bytes = 0;
  Unread unread;
  uint64_t bytes_received = 0;
  uint64_t bytes_sent = 0;
  uint32_t messages_received = 0;
  uint32_t messages_sent = 0;
};

// What all of one peer's associations hold, and have done.
struct PeerAccount {
  size_t inbound_bytes() const { return held_bytes + unread.bytes; }
  void operator+=(const PeerTraffic& more) {
    unpaid_work += more.unpaid_work;
    held_bytes += more.held_bytes;
    unread.bytes += more.unread.bytes;
    unread.messages += more.unread.messages;
    counters.messages_received += more.messages_received;
    counters.bytes_received += more.bytes_received;
    counters.messages_sent += more.messages_sent;
    counters.bytes_sent += more.bytes_sent;
  }
  // Asks the cache for what a shard reads of it. The loop has written it since the last fork.
  void Prefetch() const { PrefetchMembers(this, &counters); }
  // What a successor would know too. Operators are shown only this, so that no counter falls at a takeover.
  PeerCounters Replicated() const;

  bool is_held_back = false;  // It has had its share, so no shard takes its packets.
  Duration unpaid_work{};     // of packets that shards have taken, until it is charged to the peer's share
  size_t held_bytes = 0;
  Unread unread;
  PeerCounters counters;
  size_t associations = 0;               // with those that we are still dialling
  std::optional<PeerCounters> restated;  // by the last fact or snapshot that had them
  Affiliation peer;
  uint32_t number = 0;  // in the order of their opening, in this copy of the state
};

// An association's tie to its account. Ties are equal if they are to the same peer, in whichever copy of the state.
struct AccountTie {
  PeerAccount* operator->() const { return account.get(); }
  friend bool operator==(const AccountTie& a, const AccountTie& b) { return a->peer.ToString() == b->peer.ToString(); }

  std::shared_ptr<PeerAccount> account;
  uint32_t number = 0;  // the account's, which spares a look at it
};

// The accounts of a store. They follow from its associations, so a snapshot has only counters. That of a named
// peer lasts, for its counters; any other only while it holds something.
class PeerAccounts {
 public:
  // Operators are shown every peer that has a name, and the first so many of the others.
  static constexpr size_t kMostUnnamedListed = 256;

  PeerAccount* Find(std::string_view name) const;
  PeerAccount* Find(const IpAddress& unnamed) const;
  size_t peers_with_associations() const { return peers_with_associations_; }
  const auto& unnamed() const { return by_address_; }

  // Of the listed peers: what a snapshot carries, and what a follower that has had one may lack.
  std::vector<CountedPeer> ReplicatedCounters() const;
  std::vector<CountedPeer> UnreplicatedCounters() const;
  void Restate(const CountedPeer& peer);

  AccountTie Join(const Affiliation& peer);
  void Leave(const AccountTie& tie);

  // What a closed association left unread stays on the account, or a peer could clear its debt by reconnecting.
  void Bequeath(AssociationId closed, const AccountTie& tie, Unread unread);
  void RefundBequest(AssociationId closed, size_t bytes);
  void ClearUnread();  // bequests too

  // Takes one message of `bytes` off `part`, and off the account that it is part of.
  static void Refund(Unread& part, Unread& account, size_t bytes);

 private:
  struct Bequest {
    AccountTie tie;
    Unread unread;
  };

  void CloseIfEmpty(const PeerAccount& account);
  std::vector<const PeerAccount*> Listed() const;

  absl::btree_map<std::string, std::shared_ptr<PeerAccount>, std::less<>> by_name_;
  absl::btree_map<IpAddress, std::shared_ptr<PeerAccount>> by_address_;
  absl::flat_hash_map<AssociationId, Bequest> bequests_;
  size_t peers_with_associations_ = 0;
  uint32_t opened_ = 0;
  bool has_had_unlisted_ = false;  // So a snapshot may have left out a peer that is listed now.
};

}  // namespace hitless::sctp
