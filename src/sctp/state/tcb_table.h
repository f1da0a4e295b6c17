#pragma once

#include <absl/container/btree_set.h>

#include "sctp/containers/id_map.h"
#include "sctp/state/shard_directory.h"
#include "sctp/state/tcb.h"

namespace hitless::sctp {

// One of a peer's transport addresses, and the port of ours that it talks to. At most one association has
// confirmed it. Others may name it, and that gives them no claim: they could lock its owner out (RFC 5062, 2).
struct PeerEndpoint {
  IpAddress address;
  uint16_t peer_port = 0;
  uint16_t local_port = 0;
  Transport transport = Transport::kUdp;

  static PeerEndpoint Of(const Identity& identity, const IpAddress& address) {
    return {address, identity.peer_port, identity.local_port, identity.transport};
  }
  static void Fields(auto& self, auto&& visit) { visit(self.address, self.peer_port, self.local_port, self.transport); }
  friend auto operator<=>(const PeerEndpoint&, const PeerEndpoint&) = default;
  template <typename H>
  friend H AbslHashValue(H hash, const PeerEndpoint& endpoint) {
    return H::combine(std::move(hash), endpoint.address, endpoint.peer_port, endpoint.local_port, endpoint.transport);
  }
};

// Owns the TCBs, each at a fixed address, and finds them in every way that is needed. To find one changes nothing.
class TcbTable {
 public:
  const Tcb* Find(AssociationId id) const { return by_id_.Find(id); }
  Tcb* Find(AssociationId id) { return const_cast<Tcb*>(std::as_const(*this).Find(id)); }
  const Tcb* FindByKey(uint64_t identity_key) const {
    const auto* const found = by_key_.Find(identity_key);
    return found ? *found : nullptr;
  }
  const Tcb* FindByEndpoint(const PeerEndpoint& endpoint) const;
  // The same, or else one that has only named that endpoint, if its peer has this tag.
  const Tcb* FindByEndpoint(const PeerEndpoint& endpoint, VerificationTag peer_tag) const;
  // One that began with this endpoint, and whose peer has given that address up since (RFC 5061).
  const Tcb* FindByFormerEndpoint(const PeerEndpoint& endpoint) const;
  // Whether an association has this tag and port of ours, whatever its peer's port is.
  bool HasOwnHalfOf(const Identity& identity) const { return by_key_.Find(OwnHalf(identity.key())) != nullptr; }
  // It is any shard for an association that does not exist.
  ShardKey ShardKeyOf(AssociationId id) const {
    if (const std::optional<ShardKey> key = directory_.KeyOf(id)) return *key;
    const Tcb* const tcb = Find(id);
    return tcb ? ShardKey::Of(tcb->identity.local_tag) : ShardKey{};
  }
  size_t ShardOf(AssociationId id, size_t shards) const { return ShardKeyOf(id).ShardAmong(shards); }
  // The one with the next higher id.
  const Tcb* After(AssociationId id) const;
  size_t size() const { return ids_.size(); }
  // Each place below size() has one, in no order.
  const Tcb& At(size_t place) const { return *places_[place]; }
  // These ask the cache for what FindByKey and Find will read.
  void ExpectKey(uint64_t identity_key) const { by_key_.Prefetch(identity_key); }
  void ExpectId(AssociationId id) const { by_id_.Prefetch(id); }
  // Asks the cache for all that the facts of messages will need, of up to kLookAhead associations.
  void Expect(std::span<const AssociationId> ids) const;

  // Whether association `id` could have this identity and these addresses without taking any from another.
  bool IsFree(AssociationId id, const Identity& identity, const PeerAddresses& addresses) const;
  // Adds an association, or overwrites the one with the same id.
  Tcb& Put(const Image& image);
  void SetAddresses(Tcb& tcb, const PeerAddresses& addresses);
  void Erase(AssociationId id);

  // Notes that the association is carrying traffic, so that a successor knows whom to attend to first.
  // Each shard of a fork counts on from the same number, and hands its `own` count in afterwards.
  void Touch(Tcb& tcb) { tcb.touched_at = {++touch_count_}; }
  void Touch(Tcb& tcb, uint64_t& own) const { tcb.touched_at = {touch_count_ + ++own}; }
  void AddTouches(uint64_t count) { touch_count_ += count; }
  uint64_t touch_count() const { return touch_count_; }
  // The latest first. One with sends that have never left counts as touched later than any other.
  struct Urgency {
    uint64_t touched_at;
    AssociationId id;
    bool operator<(const Urgency& other) const {
      return std::tie(other.touched_at, id) < std::tie(touched_at, other.id);
    }
  };
  std::vector<Urgency> MostUrgent(size_t limit) const;

 private:
  // An Identity's key without the peer's port. Only this much is hashed, so one map finds by either.
  struct OwnHalf {
    explicit OwnHalf(uint64_t key) : value(key >> 16) {}
    uint64_t value;
  };
  struct KeyHash {
    using is_transparent = void;
    size_t operator()(auto key) const { return absl::HashOf(OwnHalf(key).value); }
  };
  struct KeyEquality {
    using is_transparent = void;
    bool operator()(uint64_t stored, uint64_t sought) const { return stored == sought; }
    bool operator()(uint64_t stored, OwnHalf sought) const { return OwnHalf(stored).value == sought.value; }
  };

  void Index(const Tcb& tcb);
  void Unindex(const Tcb& tcb);

  IdMap<Tcb> by_id_;
  ShardDirectory directory_;
  std::vector<Tcb*> places_;
  uint64_t touch_count_ = 0;
  absl::btree_set<AssociationId> ids_;
  SplitMap<uint64_t, const Tcb*, KeyHash, KeyEquality> by_key_;
  SplitMap<PeerEndpoint, const Tcb*> by_endpoint_;
  SplitMap<PeerEndpoint, const Tcb*> by_former_endpoint_;
  SplitMap<std::pair<PeerEndpoint, uint32_t>, const Tcb*> by_unconfirmed_;  // with the peer's tag
};

}  // namespace hitless::sctp
