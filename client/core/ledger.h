#pragma once

#include <absl/container/flat_hash_map.h>

#include "core/convert.h"
#include "core/earlier_sends.h"
#include "core/inbox.h"
#include "core/peer_budgets.h"
#include "core/unconfirmed_sends.h"

namespace hitless::client {

// The library's own record of one lineage's associations, and of every send that a peer has not confirmed. It gives
// the back-pressure, and the failure notices if the gateway loses its state.
class Ledger {
 public:
  Ledger(Inbox& inbox, EarlierSends& earlier) : inbox_(inbox), earlier_(earlier) {}

  // Whether the association can be asked to send this. After kQueueFull the inbox hears when there is room.
  Status Admit(const Outgoing& outgoing);
  void SetReserve(bool open) { reserve_is_open_ = open; }
  void SetOverdrawn(bool is_overdrawn) { budgets_.SetOverdrawn(is_overdrawn); }
  bool IsUp(AssociationId id) const;
  uint64_t TagsOf(AssociationId id) const;
  uint16_t StreamsOf(AssociationId id) const { return entries_.at(id).streams; }  // of one that is up
  size_t SendBufferOf(AssociationId id) const { return entries_.at(id).buffer; }  // likewise
  size_t SendQueueOf(AssociationId id) const { return entries_.at(id).queued; }   // likewise
  bool empty() const { return entries_.empty(); }
  size_t queued() const { return queued_; }

  // With thousands of associations each entry is cold. These ask the cache for it, and then for what it points to.
  void Expect(AssociationId id) const;
  void ExpectChange(AssociationId id, size_t bytes_sent) const;

  void OnAttached(const frame::Attached& attached);
  void OnInherited(const frame::Inherited& inherited);
  void OnUp(const sctp::AssociationInfo& info);
  void OnSend(RequestNumber number, const Outgoing& outgoing);
  void OnClosing(AssociationId id);
  void OnConfirmed(AssociationId id, RequestNumber through);
  // Its notices may wait for credit, which a caller who waits for room does not give. So its queue counts no longer.
  void OnEnded(AssociationId id);
  void Forget(AssociationId id, RequestNumber number);
  void OnSendFailed(const mailbox::SendFailed& failed);
  void OnDown(const mailbox::Down& down);

  // Confirmations name whole sends, and only this instance's have a known size. So the gateway is asked how each queue
  // stands that has inherited sends or is full, and the fullest if the send memory is. It has accepted the requests up
  // to `accepted`.
  std::vector<AssociationId> Ask(RequestNumber accepted, bool is_memory_full);
  void OnAnswer(Instant now, std::span<const frame::RelayedQueue> queues);
  Duration StallOf(AssociationId id) const;

  // Issues the notices for everything on record, and forgets it.
  void ReportAllFailed(bool others_relay);
  // Passes its sends to the earlier ones, and forgets the rest.
  void OnDeposed();

 private:
  enum class State : uint8_t {
    kEnded,     // or never known; kept only until its sends have come back
    kUpToCome,  // inherited before its Up
    kUp,
    kClosing,
  };
  struct Entry {
    State state = State::kEnded;
    bool refused = false;
    bool refused_for_peer = false;
    bool overdraws = false;  // Its last send was admitted beyond its peer's budget.
    uint32_t ended_in = 0;   // the attachment that said so; an old WAL may since have forgotten it
    uint16_t streams = 0;
    uint64_t tags = 0;
    size_t buffer = 0;
    size_t queued = 0;                            // in units of sctp::Charge, with the inherited
    std::shared_ptr<PeerBudgets::Budget> budget;  // once it has been up
    UnconfirmedSends unconfirmed;
    // An earlier instance's sends, of which only the extent is known.
    size_t inherited = 0;
    RequestNumber last_inherited;
    RequestNumber last_failed;
    IpAddress peer;
    bool is_dialled = false;

    bool is_refused() const { return refused || refused_for_peer; }
    bool waits_for_others() const { return refused_for_peer && queued == 0; }
    bool HoldsUpOthers(AssociationId own) const { return budget && !budget->refused.empty() && budget->fullest == own; }
    bool may_overdraw() const {
      return (queued == 0 || overdraws) && budget->queued < budget->overdraft_limit.value_or(0);
    }
  };

  bool IsSaidEnded(const Entry& entry) const { return entry.ended_in == attachment_; }
  // After some of its sends have gone.
  void Recount(AssociationId id, Entry& entry);
  void Count(Entry& entry, size_t queued);
  void OpenBudget(Entry& entry);
  void WakeRefused(PeerBudgets::Budget& budget);
  void WatchFullestQueues();
  AssociationId FindFullestQueue() const;  // zero if all are empty
  void WakeOverdrawers(PeerBudgets::Budget& budget);

  Inbox& inbox_;
  EarlierSends& earlier_;
  absl::flat_hash_map<AssociationId, Entry> entries_;
  absl::btree_map<AssociationId, Stall> watched_;  // the queues that are asked about
  AssociationId fullest_;                          // of all, while the send memory is full
  AssociationId asked_through_;
  RequestNumber accepted_when_asked_;
  size_t queued_ = 0;
  uint32_t attachment_ = 1;
  PeerBudgets budgets_;
  bool reserve_is_open_ = false;
};

}  // namespace hitless::client
