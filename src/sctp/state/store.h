#pragma once

#include <absl/container/btree_set.h>

#include "sctp/state/facts.h"
#include "sctp/state/orphans.h"
#include "sctp/state/store_part.h"
#include "sctp/state/tcb_table.h"

namespace hitless::sctp {

template <typename T>
concept OneKindOfFact = requires {
  std::remove_cvref_t<T>::kType;
};

// All of SCTP's durable state. Primary, standby and WAL recovery change it alike, by applying facts.
class Store {
 public:
  explicit Store(User& user) : user_(user) {}
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;

  // Returns false, having changed nothing, for a fact that does not fit.
  [[nodiscard]] bool Apply(const Fact& fact);
  // The same, for a caller that knows which kind it has.
  template <OneKindOfFact T>
  [[nodiscard]] bool Apply(T&& fact) {
    return On(std::forward<T>(fact));
  }
  // The same, but it changes only the fact's own TCB, and keeps the rest in `part`. So several threads may call it at
  // once, each for its own shard. A fact that opens or closes an association, or changes its endpoints, does not fit.
  [[nodiscard]] bool Apply(const Fact& fact, StorePart& part);
  template <OneKindOfFact T>
  [[nodiscard]] bool Apply(T&& fact, StorePart& part) {
    if constexpr (requires { this->On(fact, &part); }) return On(std::forward<T>(fact), &part);
    return false;
  }
  // Each task of a fork begins with this. It does the shard's deferred work, and returns the refunds that it has made.
  std::span<const WindowRefund> Fork(size_t shard, StorePart& part);
  // Completes those facts, before any other is applied.
  void Join(StorePart& part);

  void RestateOrphans(Orphans orphans) { orphans_ = std::move(orphans); }

  // These restate a range of payloads by moving them out of an earlier copy, and return false if it does not fit.
  [[nodiscard]] bool MoveSends(Store& from, AssociationId id, Extent range);
  [[nodiscard]] bool MoveChunks(Store& from, AssociationId id, Extent range);

  // The store charges each message that it delivers as unread. The user charges whatever else it holds, and refunds
  // both, in Charge() units. The association may have closed.
  void ChargeUnread(AssociationId id, size_t bytes);
  void RefundUnread(AssociationId id, size_t bytes);
  void ExpectRefund(AssociationId id) const;
  // From now on, forks have so many shards, and refunds wait for the next, as may the user's own work. One must come in
  // each turn that `has_deferred`. Zero ends that. Any change first finishes what has been deferred.
  void DeferTo(size_t shards);
  size_t deferring_to() const { return deferred_refunds_.size(); }
  void NoteDeferred() { has_deferred_ = true; }  // by the user
  bool has_deferred() const { return has_deferred_; }
  void Refund(AssociationId id, size_t bytes, StorePart* part = nullptr);  // at once
  // Zeroes every count of unread bytes, so that the user can charge all that it holds again.
  void ClearUnread();
  // For a copy that is being taken apart, in which only the total still matters.
  void DisownUnread(size_t bytes) { totals_.unread_bytes -= bytes; }

  struct Sending {
    std::string_view application;
    uint16_t streams = 0;
    size_t queued = 0;  // in Charge() units, like the buffer
    size_t buffer = 0;
    bool open = false;  // still takes sends
    RequestNumber last_queued;
    RequestNumber last_confirmed;
  };

  // Whether an association takes such a send.
  bool Takes(AssociationId id, std::string_view application, uint16_t stream) const {
    const Tcb* const tcb = table_.Find(id);
    return tcb && IsOpen(*tcb) && tcb->application == application && stream < tcb->outbound.position().next_ssn.size();
  }
  // Otherwise none holds twice its buffer.
  bool has_long_send_queues() const { return totals_.long_send_queues > 0; }

  // These three know only associations that the user has been told are up.
  std::optional<Sending> SendingOf(AssociationId id) const;
  AssociationInfo InfoOf(AssociationId id) const;
  std::optional<AssociationId> NextAfter(AssociationId id) const;

  // Some send queue is still to be restated, so no engine may run on this store.
  bool lacks_sends() const { return totals_.queues_lacking > 0; }
  size_t associations() const { return associations_up_; }
  size_t inbound_bytes() const { return totals_.unread_bytes + totals_.held_bytes; }
  size_t unread_bytes() const { return totals_.unread_bytes; }  // It wraps if more is refunded than was charged.
  size_t held_bytes() const { return totals_.held_bytes; }
  size_t outbound_bytes() const { return totals_.outbound_bytes; }
  size_t stream_bytes() const { return totals_.stream_bytes; }  // of the images of associations with many streams
  size_t OutboundBytesOf(std::string_view application) const;

  const TcbTable& table() const { return table_; }
  const Tombstones& tombstones() const { return tombstones_; }
  const Orphans& orphans() const { return orphans_; }
  const PeerAccounts& accounts() const { return accounts_; }
  const Directives& directives() const { return directives_; }
  // The answers before the TCB's own to ASCONFs that may be repeated in one packet with it (RFC 5061, 5.2).
  std::span<const PeerAsconf> EarlierAsconfsOf(AssociationId id) const;
  const StandingOrders& orders() const { return orders_; }
  // An application has aborted these, and they are yet to end.
  const absl::btree_set<AssociationId>& to_abort() const { return to_abort_; }
  bool founded() const { return next_id_ != AssociationId{}; }
  const Secret& secret() const { return secret_; }
  AssociationId next_id() const { return next_id_; }
  // Zero, unless a gateway of version 2 has resumed this lineage without proof. It may have forgotten sends to the
  // associations before this one.
  AssociationId first_since_wal() const { return first_since_wal_; }
  bool was_resumed() const { return first_since_wal_ != AssociationId{}; }

  // Where a peer may still have an association of a lineage that was lost. Each goes when one of ours comes up there.
  const absl::btree_set<PeerEndpoint>& leftovers() const { return leftovers_; }

  friend bool operator==(const Store& a, const Store& b);

 private:
  bool IsOpen(const Tcb& tcb) const {
    return tcb.state == State::kEstablished && (to_abort_.empty() || !to_abort_.contains(tcb.id));
  }

  // store.cc: associations come and go.
  bool On(const Founded& fact);
  bool On(const Opened& fact);
  bool On(const StateChanged& fact, StorePart* part = nullptr);
  bool On(const Closed& fact);
  bool On(const AbortOrdered& fact);
  bool On(const AddressesChanged& fact, StorePart* part = nullptr);
  bool On(const SteeringChanged& fact, StorePart* part = nullptr);
  bool On(const AsconfAnswered& fact);
  bool On(const Reaffiliated& fact);
  bool On(const ChunkRefused& fact, StorePart* part = nullptr);
  bool On(const PathMtuLowered& fact, StorePart* part = nullptr);
  bool On(const PeersCounted& fact);
  bool On(const DirectivesChanged& fact);
  bool On(const TombstonesRestated& fact);
  bool On(const ImageRestated& fact);
  bool On(const ListeningChanged& fact);
  bool On(const HoldChanged& fact);
  const Tcb* Put(const Image& image);

  // store_messages.cc: messages pass through them.
  bool On(MessageReceived fact, StorePart* part = nullptr);
  bool On(const ChunkHeld& fact, StorePart* part = nullptr);
  bool On(const ChunkRestated& fact);
  bool On(const MessageAssembled& fact, StorePart* part = nullptr);
  bool On(const ChunkDiscarded& fact, StorePart* part = nullptr);
  bool On(SendQueued fact, StorePart* part = nullptr);
  bool On(const SendRestated& fact);
  bool On(const HorizonMoved& fact, StorePart* part = nullptr);
  bool On(const SendsAcknowledged& fact, StorePart* part = nullptr);
  Totals& TotalsIn(StorePart* part) { return part ? part->totals_ : totals_; }
  Tcb* TouchIfUp(AssociationId id, StorePart* part = nullptr);
  void Hold(Tcb& tcb, Tsn tsn, const HeldChunk& chunk, StorePart* part = nullptr);
  void OnHeldChanged(const Tcb& tcb, size_t before, StorePart* part = nullptr);
  void Deliver(Tcb& tcb, Message&& message, Extent tsns, StorePart* part);
  bool ChangeSendQueue(Tcb* tcb, auto&& change, StorePart* part = nullptr);
  MessageSink& SinkOf(StorePart* part) { return part ? static_cast<MessageSink&>(*part->user_) : user_; }

  User& user_;
  std::vector<std::vector<WindowRefund>> deferred_refunds_;  // by shard
  Secret secret_{};
  AssociationId next_id_;
  AssociationId first_since_wal_;
  absl::btree_set<PeerEndpoint> leftovers_;
  TcbTable table_;
  Tombstones tombstones_;
  Orphans orphans_;
  PeerAccounts accounts_;
  Directives directives_;
  StandingOrders orders_;
  absl::btree_set<AssociationId> to_abort_;
  absl::flat_hash_map<AssociationId, std::vector<PeerAsconf>> earlier_asconfs_;  // Few peers bundle them.
  size_t associations_up_ = 0;
  bool has_deferred_ = false;
  alignas(kCacheLine) Totals totals_;
};

// In facts of a bounded size.
void RecordLeftovers(const Store& store, std::span<const PeerEndpoint> leftovers, Recorder& recorder);

// The association whose tag and ports the packet bears, if it comes from one of that peer's addresses.
const Tcb* AddresseeOf(const Store& store, const Datagram& incoming);

// Whether a packet of ours bears either tag of an association that is up, so that the peer would act on it.
bool ReachesAssociation(const Store& store, const Datagram& outgoing);

// The messages that are held whole, each stream's in its order.
std::vector<Extent> StrandedMessages(const Tcb& tcb);

// Records the end of an association. A message that was acknowledged and waits behind a lost one is delivered first,
// because the peer has been told that we have it.
// `in_doubt` says that the peer may know of more than the store: any send may have left, and messages may be missing.
void RecordClose(const Tcb& tcb, Recorder& recorder, CloseReason reason, bool in_doubt = false, AbortCause cause = {},
                 bool unconfirmed = false);

}  // namespace hitless::sctp
