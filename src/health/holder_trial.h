#pragma once

#include <set>

#include "health/context.h"

namespace hitless::health {

// Finds out whether it is the mate's port that loses the packets of the peers which take only the mate's address.
//
// This machine's probes of such peers are answered through that port, so the two machines lose alike and LossComparison
// blames neither. When the mate loses much, this machine therefore borrows the address, and sends a run of probes that
// pass only its own port. If they are answered, and the mate goes on losing afterwards, the fault is the mate's.
//
//   kIdle -> kAsking -> kAwaitingAddress -> kRunning -> kWatching -> kBlaming -> kIdle
class HolderTrial {
 public:
  HolderTrial(const Context& context, sctp::Prober& prober) : context_(context), prober_(prober) {}

  // `may_try`: this machine probes the peers, and nothing shows that it misses any.
  void Step(const sctp::Store& store, bool may_try, Duration round_trip);
  void OnDirectAnswer(const sctp::Prober::Answer& answer);

  bool wants_loan() const { return state_ >= State::kAsking && state_ <= State::kRunning; }
  bool blames_mate() const { return state_ == State::kBlaming; }

 private:
  enum class State : uint8_t { kIdle, kAsking, kAwaitingAddress, kRunning, kWatching, kBlaming };

  bool IsDue() const;
  void StepOnLoan(const sctp::Store& store, Duration round_trip);
  void Watch(Duration round_trip);
  bool AskNextPeer(const sctp::Store& store);
  void Enter(State state);
  Duration stay() const { return context_.watch.AwakeSince(entered_at_); }
  Side mate() const { return Other(context_.config.pair.side); }

  const Context& context_;
  sctp::Prober& prober_;
  State state_ = State::kIdle;
  AwakeTime entered_at_ = kLongAgoAwake;
  int asked_ = 0, answered_ = 0;       // in this state
  std::multiset<Instant> unanswered_;  // when each had left
  uint32_t last_asked_ = 0;            // a peer's key
  pair::LossCounts mate_had_;
  Duration pause_{};  // before the next trial
};

}  // namespace hitless::health
