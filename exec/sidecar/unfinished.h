#pragma once

#include "sidecar/association.h"
#include "sidecar/balance.h"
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
  Balance::Ordinal OnRead(Association& association, const Pairing::Read& read);
  void OnWritten() { balance_.OnWritten(); }  // too late for its association
  void OnWritten(const Association& association, const Write& write, uint64_t content);
  void OnFailedAnswer(const Turn& turn) { balance_.OnFailedAnswer(turn); }
  void OnDiameterAnswer(Association& association, const Write& answer);

  bool ConfirmRest();  // False if a thread has woken since the program was found at rest.
  // For a program that does not rest. The library must have taken all writes up to the last commit.
  void FinishAnsweredInTurn();
  void BeforeCommit(bool has_rested);
  // Returns whether a commit is due.
  bool Tick(Instant last_read);
  // The program has lost its place. What is parked stays set aside.
  void Abandon();

  // The program has exited, which speaks only for the thread that did so.
  bool CanExitFinish() const;
  void FinishAll();
  void OnDrained() { balance_.TrustCount(); }
  const Balance& balance() const { return balance_; }

 private:
  struct Parked {
    client::MessageName name;
    Balance::Ordinal ordinal = 0;
    size_t size = 0;
  };
  using RequestId = std::pair<client::Association, uint32_t>;  // with the hop-by-hop identifier

  bool ReviewBalance();
  void NoteMaybeLost();
  bool Review(Association& association, Instant now, bool is_at_work);
  void Park(const Association& association, const Reads::Entry& entry);
  void Release(const Parked& parked);
  void ReleaseAnswered();
  void KeepWithinLimits();
  void WriteOff(const Parked& parked);

  Context& context_;
  Balance balance_;
  Sleepers sleepers_;
  bool has_had_traffic_ = false;
  Balance::Rest rest_ = Balance::Rest::kWhole;
  Instant idle_at_ = kLongAgo;
  Instant finished_at_ = kLongAgo;
  size_t threads_ = 1;
  std::vector<AssociationRef> read_since_rest_;
  std::deque<Parked> parked_;
  std::multimap<RequestId, Parked> parked_requests_;
  size_t parked_bytes_ = 0;
  // Of the reads that were finished while it owed answers, the program may still hold so many. Its answers can lower
  // the first.
  uint64_t maybe_held_ = 0;
  uint64_t maybe_held_for_good_ = 0;
};

}  // namespace hitless::exec
