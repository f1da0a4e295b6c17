#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <list>

#include "sctp/state/store.h"

namespace hitless::sctp {

// Fragments worth this much make the largest message.
inline constexpr size_t kReassemblyAllowance = kMaxMessageSize + kMaxMessageSize / 4;

// The two budgets of what is received, the node's and each peer's, and who may go beyond them.
//
// We never renege, so memory is freed only when a message is whole and has been read. A budget can fill with messages
// that are all unfinished. So half of its reserve is never given out piecemeal. It is *lent*, a whole message's worth
// at a time, to associations that queue for it. A borrower takes only the next chunks in order, and its loan ends with
// the message. It then holds no more than before, so the next loan can be made once that message has been read.
// Half of the node's loans are kept for peers that have none, so a few slow borrowers cannot keep the others waiting.
//
// A limit can be lowered below what is held. The windows then close at once, but the reserve is counted from what was
// held, and comes down as that is read. Otherwise it would be spent from the start, and no window probe be taken.
class ReceiveMemory {
 public:
  // How far a budget is used, apart from what is lent from its reserve.
  enum class Level : uint8_t {
    kOrdinary,  // Earlier windows are honoured.
    kTight,     // What is left is for window probes and for holes.
    kSpent,
  };

  // A place in the queue, and then the loan. To destroy it is to give up either.
  class Loan {
   public:
    Loan(ReceiveMemory& memory, const Tcb& tcb);
    Loan(const Loan&) = delete;
    ~Loan();

    bool granted() const { return granted_at_ != kNever; }
    bool Covers(size_t size) const { return granted() && payload_ + size <= kMaxMessageSize; }
    void Draw(size_t size, Instant now);
    // The association has taken a chunk that the budget paid for.
    void OnPaidFor(size_t size) { held_besides_ += Charge(size); }
    bool IsRepaid() const { return granted() && payload_ > 0 && tcb_.held.bytes() <= held_besides_; }

   private:
    friend ReceiveMemory;

    ReceiveMemory& memory_;
    const Tcb& tcb_;
    const AccountTie account_;
    std::list<Loan*>::iterator place_;  // among the peer's that wait, or among those that are granted
    Instant granted_at_ = kNever;
    Instant drawn_at_ = kNever;
    size_t held_besides_ = 0;
    size_t payload_ = 0;
    size_t drawn_ = 0;  // the same, in Charge() units
  };

  ReceiveMemory(const Config& config, const Store& store, bool limits_may_have_fallen)
      : config_(config), store_(store), reviewed_limit_(limits_may_have_fallen ? SIZE_MAX : config.receive_memory) {}

  // What both budgets leave for windows.
  size_t Room(const Tcb& tcb) const;
  Level LevelFor(const Tcb& tcb) const;
  // Whether a peer may not even have `each` bytes more for each of its associations.
  bool IsBeyondGuarantee(const Tcb& tcb, size_t each) const;
  // Beyond the reserves, each association has room for the few window probes after which it waits at no cost.
  bool HasRoomForLastProbes(const Tcb& tcb) const;

  // For each association, whenever limits may have changed: notes what its budgets hold beyond a lowered limit.
  void Review(const Tcb& tcb, bool has_new_limits);
  void OnAllReviewed() { reviewed_limit_ = config_.receive_memory; }
  // Brings the reserves down by what has been read since.
  void SettleOverdrafts();

  // Whether anything is held beyond a limit that has been lowered. A successor must be told.
  bool is_overdrawn() const { return node_overdraft_ != 0 || !overdrafts_.empty(); }
  // Memory that the process has and cannot use. It is offered to nobody, but it leaves the reserve whole.
  void SetWasted(size_t bytes) { wasted_ = bytes; }

  // Makes the next loan that is possible, and returns whose it is. Peers take turns.
  const Tcb* Lend(Instant now);
  // A borrower that keeps others waiting, if there is one. One that has `defaulted` can give the memory back only by
  // ending. Any other is merely silent, has drawn little, and can queue again.
  struct Laggard {
    const Tcb* tcb = nullptr;
    bool defaulted = false;
  };
  Laggard FindLaggard(Instant now);
  bool has_borrowers() const { return !borrowers_.empty(); }  // with those that wait
  bool has_queue() const { return !turns_.empty(); }

 private:
  struct Lent {
    size_t loans = 0;
    size_t drawn = 0;
  };
  struct Borrower {
    Lent lent;
    std::list<Loan*> waiting;
    std::list<Borrower*>::iterator turn;  // while any is waiting
  };
  struct Budget {
    size_t half_reserve() const { return std::max(size / 8, kReassemblyAllowance); }
    size_t most_loans() const { return half_reserve() / kReassemblyAllowance; }  // that the reserve covers
    size_t Used() const;
    Level level() const;
    bool CanLend() const;
    // Of the node's: to a peer that has no loan, and to one that has.
    bool CanMakeFirstLoan() const;
    bool CanMakeFurtherLoan() const;

    size_t size = 0;
    size_t inbound = 0;
    size_t unread = 0;
    Lent lent;
  };

  struct Overdraft {
    AccountTie account;
    size_t limit = 0;
    size_t held = 0;  // the least since the limit was lowered
  };

  size_t LimitOfPeer(const Tcb& tcb) const {
    return tcb.peer.limits.receive_memory.value_or(config_.receive_memory / 2);
  }
  // The usual case, in which no reserve is touched. Every DATA chunk and SACK asks.
  bool IsWithinLimits(const Tcb& tcb) const {
    return granted_.empty() && store_.inbound_bytes() <= config_.receive_memory &&
           tcb.account->inbound_bytes() <= LimitOfPeer(tcb);
  }
  Budget OfNode() const;
  Budget OfPeer(const Tcb& tcb) const;
  void StopWaiting(Borrower& borrower, const Loan& loan);

  const Config& config_;
  const Store& store_;
  size_t reviewed_limit_;
  size_t wasted_ = 0;
  size_t node_overdraft_ = 0;  // as Overdraft::held; zero for none
  absl::flat_hash_map<const PeerAccount*, Overdraft> overdrafts_;
  Lent lent_;
  absl::node_hash_map<const PeerAccount*, Borrower> borrowers_;
  std::list<Borrower*> turns_;
  std::list<Loan*> granted_;
};

}  // namespace hitless::sctp
