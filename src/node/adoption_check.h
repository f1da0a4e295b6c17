#pragma once

#include <map>
#include <vector>

#include "node/context.h"

namespace hitless::node {

// Tests that this machine could use its mate's address wherever it uses its own. A firewall, a routing rule or a
// switch's port may be set up for only one of the two, and no other probe would show that before a takeover.
//
// In a *trial* the machine borrows the address (see pair::Loan), and probes every peer from it until the answer comes
// straight here. A probe that goes unanswered is repeated beside one from its own address. So a peer that has just gone
// counts against nothing.
//
// A trial moves live traffic, so it is made rarely. A peer that comes in between gets a *dry run*: the same probes
// with nothing moved, whose answers the mate passes on. That tests only the way out, so its failure calls for a trial.
//
// A hook may leave an address with neither machine for seconds, so nothing is tried where one moves it. The peers that
// take only one of the addresses are left to WayInCheck.
class AdoptionCheck {
 public:
  AdoptionCheck(const Context& context, PeerTable& table, sctp::Prober& prober)
      : context_(context), table_(table), prober_(prober) {}

  // `may_try`: this machine probes the peers, and nothing shows that either machine misses any.
  void Step(const sctp::Store& store, bool may_try, Duration round_trip);
  // To any probe of ours. `is_direct`: the mate has not passed it on.
  void OnAnswer(const sctp::Prober::Answer& answer, bool is_direct);
  void AskForTrial();  // for an operator

  bool wants_loan() const { return state_ == State::kAsking || state_ == State::kOnTrial; }
  pair::Finding finding() const;

 private:
  enum class State : uint8_t { kIdle, kDryRun, kAsking, kOnTrial };
  enum class Evidence : uint8_t { kSound, kDoubted, kFailed };  // from better to worse
  using WayKey = std::pair<uint32_t, IpAddress>;                // a peer's key, and one of its addresses
  struct Question {
    AwakeTime first_asked_at;
    AwakeTime asked_at = kLongAgoAwake;
    int answers_to_own_address = 0;
  };

  bool HasTrials() const;
  bool IsProven() const;
  void Look(bool may_try);
  void Begin(State state);
  void Continue(const sctp::Store& store, Duration round_trip);
  bool Ask(const sctp::Store& store, const WayKey& key, bool from_both);
  void End(Evidence found);
  void Abandon();

  const Context& context_;
  PeerTable& table_;
  sctp::Prober& prober_;

  State state_ = State::kIdle;
  std::vector<WayKey> unasked_;
  std::map<WayKey, Question> questions_;
  Instant began_at_ = kLongAgo;
  bool was_answered_ = false;  // since then
  AwakeTime stepped_at_ = kLongAgoAwake;

  AwakeTime looked_at_ = kLongAgoAwake;
  bool is_needed_ = false;  // Some peer takes both addresses.

  Evidence evidence_ = Evidence::kSound;
  AwakeTime proven_at_ = kLongAgoAwake;
  AwakeTime requested_at_ = kLongAgoAwake;
  bool owes_trial_ = false;  // None has run to its end since the request.
  AwakeTime next_trial_at_ = kLongAgoAwake;
  Duration pause_{};  // before that
};

}  // namespace hitless::node
