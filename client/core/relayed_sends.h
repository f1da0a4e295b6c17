#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "core/inbox.h"
#include "core/peer_budgets.h"
#include "core/stall.h"

namespace hitless::client {

// The library's own notices for some of its sends, by whether the present ownership has been delivered a gateway's.
struct Notices {
  void Add(SendFailed notice, RequestNumber request, bool is_told) {
    (is_told ? told : untold).push_back({.event = {std::move(notice)}, .number = request.value});
  }

  std::vector<Inbox::Entry> untold;
  std::vector<Inbox::Entry> told;
};

// This instance's sends on other workers' associations, until each is confirmed or its notice is committed. As the
// ledger does for its own, this gives the back-pressure, and the notices if the gateway loses its state.
//
// Only an association's owner gets its confirmations, so the library asks how each queue stands. A send that was
// accepted before the question lies before the queue's end in the answer. It is done once the peer has confirmed that
// far. TSNs are the same on every primary, so the gateway keeps nothing for this.
class RelayedSends {
 public:
  explicit RelayedSends(Inbox& inbox) : inbox_(inbox) {}

  void OnAttached(const frame::Attached& attached);
  void SetOverdrawn(bool is_overdrawn) { budgets_.SetOverdrawn(is_overdrawn); }
  // After a no, the inbox hears when there is room.
  bool Admit(AssociationId id);
  void Add(RequestNumber number, const Outgoing& send);
  void OnAccepted(RequestNumber through) { accepted_ = std::max(accepted_, through); }
  // The present ownership has been delivered that notice, since the association is its own now.
  void OnSendFailed(AssociationId id, const sctp::Send& send);
  void OnDeposed();

  void Ask(std::vector<AssociationId>& ids);  // appends, to a list that is at most a quarter full
  void OnAnswer(Instant now, std::span<const frame::RelayedQueue> queues);
  void TakeAll(Notices& out);

  Duration StallOf(AssociationId id) const { return queues_.at(id).stall.length(); }  // of one that is full
  bool empty() const { return queues_.empty(); }
  size_t charge() const { return charge_; }  // in units of sctp::Charge

 private:
  struct Kept {
    RequestNumber number;
    uint32_t seat = 0;
    uint64_t context = 0;
    Message message;
    bool told = false;
  };
  // Our sends up to `through` lie before `end`.
  struct Mark {
    RequestNumber through;
    sctp::Tsn end;
  };
  struct Queue {
    Fifo<Kept, 4> sends;
    size_t kept_charge = 0;
    size_t charge = 0;  // of those that may still be in the gateway's queue
    Fifo<Mark, 4> marks;
    Stall stall;
    size_t buffer = 2 * kMiB;  // the default, until the gateway has said
    size_t others_charge = 0;
    std::shared_ptr<PeerBudgets::Budget> budget;  // likewise
    bool refused = false;
    bool is_urgent = false;
  };

  bool IsFull(const Queue& queue) const;
  void NoteIfUrgent(AssociationId id, Queue& queue);
  void Count(Queue& queue, size_t charge);
  void RemoveThrough(Queue& queue, RequestNumber through);
  void Update(Queue& queue, const frame::RelayedQueue& answer);

  Inbox& inbox_;
  mailbox::Share share_;
  PeerBudgets budgets_;
  absl::flat_hash_map<AssociationId, Queue> queues_;
  std::deque<AssociationId> turns_;  // Each queue is here once, but for those that are being asked about.
  std::vector<AssociationId> asked_;
  std::deque<AssociationId> urgent_;  // Half full, and so asked about out of turn.
  RequestNumber accepted_;
  RequestNumber accepted_when_asked_;
  size_t charge_ = 0;
};

}  // namespace hitless::client
