#pragma once

#include "sidecar/association.h"
#include "sidecar/balance.h"
#include "sidecar/hands.h"
#include "sidecar/sleepers.h"

namespace hitless::exec {

struct Context;

// Follows each message from its read until it is finished, so that the program's end drops none that it may hold.
//
// An unfinished message first stays unconsumed at the gateway, where a successor finds it marked. But there it fills
// the receive window, so after a while it is *parked*: it is consumed, and set aside until the program finishes it.
class Unfinished {
 public:
  explicit Unfinished(Context& context);

  void BeforeTraffic();  // It is about to be given a message that may need an answer.
  bool has_had_traffic() const { return has_had_traffic_; }
  Balance::Ordinal OnRead(Association& association, uint64_t serial, uint64_t content = 0);
  void OnWritten() { balance_.OnWritten(); }  // too late for its association
  void OnWritten(Association& association, const Write& write, uint64_t content);
  void OnFailedAnswer(const Turn& turn) { balance_.OnTurnEnded(turn); }
  void OnDiameterAnswer(Association& association, const Write& answer);
  bool OnUnanswerable(Association& association);  // Returns whether the next commit has more to say.

  bool ConfirmRest();  // False if a thread has woken since the program was found at rest.
  // For a program that does not rest. The library must have taken all writes up to the last commit.
  void FinishAnsweredInTurn();
  void NoteAnsweredRequests();  // which of them are still in hand
  void BeforeCommit(bool has_rested);
  // Returns whether a commit is due.
  bool Tick(Instant last_read);
  // The program has lost its place. What is parked stays set aside.
  void Abandon();

  // For a collector that has died with messages marked that it had not read. Returns whether a last commit must say so.
  bool TakeBackOffers();
  // The program has exited, which speaks only for the thread that did so.
  bool CanExitFinish() const;
  void FinishAll();
  const Balance& balance() const { return balance_; }
  bool may_hold_any() const;
  bool watches_effects() const;  // even those that need not wait
  Hands& hands() { return hands_; }

 private:
  struct Parked {
    client::MessageName name;
    Balance::Ordinal ordinal = 0;
    Hands::Read read;
    size_t size = 0;
    std::shared_ptr<const Association> association;
  };
  using RequestId = std::pair<client::Association, uint32_t>;  // with the hop-by-hop identifier

  bool has_unrested() const { return balance_.has_unrested() || hands_.may_have_helpers(); }
  bool NoteHands(Association& association);
  Sleepers::Finding LookForSleepers(Sleepers::Moment moment);
  bool ReviewBalance();
  void NoteMaybeLost();
  bool Review(Association& association, Instant now, bool is_at_work);
  void Park(const Association& association, const Reads::Entry& entry);
  void Release(const Parked& parked);
  bool IsOwed(const Parked& parked) const;
  void ReleaseAnswered();
  void KeepWithinLimits();
  void WriteOff(const Parked& parked);

  Context& context_;
  Balance balance_;
  Hands hands_;
  Sleepers sleepers_;
  bool answers_by_link_ = true;  // Each write so far has gone to a peer that was owed one, so it is no relay.
  bool has_had_traffic_ = false;
  Balance::Rest rest_ = Balance::Rest::kWhole;
  Instant idle_at_ = kLongAgo;
  Instant finished_at_ = kLongAgo;
  size_t threads_ = 1;
  std::vector<AssociationRef> read_since_rest_;
  std::vector<AssociationRef> with_answered_requests_;
  std::deque<Parked> parked_;
  std::multimap<RequestId, Parked> parked_requests_;
  size_t parked_bytes_ = 0;
  // Of the reads that were presumed answered, the program may still hold so many. Its answers can lower the first.
  uint64_t maybe_held_ = 0;
  uint64_t maybe_held_for_good_ = 0;
};

}  // namespace hitless::exec
