#pragma once

#include <map>
#include <set>
#include <vector>

#include "health/context.h"

// The two checks for which a machine borrows its mate's address.
namespace hitless::health {

// A hook may leave an address with neither machine for seconds, so nothing is borrowed where one moves it.
inline bool MayBorrowAddress(const Context& context) {
  return context.steering.both_adopt() && !context.config.pair.moves_by_hook;
}

// Tests that this machine could use its mate's address wherever it uses its own. A firewall, a routing rule or a
// switch's port may be set up for only one of the two, and no other probe would show that before a takeover.
//
// In a *trial* the machine borrows the address (see pair::Loan), and probes every peer from it until the answer comes
// straight here. A probe that goes unanswered is repeated beside one from its own address. So a peer that has just gone
// counts against nothing.
//
// A trial moves live traffic, so it is made rarely. A new service calls for one, and so does a new peer that relies on
// adoption, but only three times in three minutes. Until its turn the check has not passed. Any new peer gets a *dry
// run* meanwhile: the same probes with nothing moved, whose answers the mate passes on. That tests only the way out, so
// its failure calls for a trial. The peers that take only one of the addresses are left to WayInCheck.
class AdoptionCheck {
 public:
  AdoptionCheck(const Context& context, sctp::Prober& prober)
      : context_(context), table_(context.peers), prober_(prober) {}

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
  bool IsProven() const;  // for the services that have been tried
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
  bool is_needed_ = false;                    // Some peer takes both addresses.
  bool lacks_trial_ = false;                  // some service, or some way of a peer that relies on adoption
  size_t untried_ways_ = 0;                   // of those peers
  AwakeTime crowd_began_at_ = kLongAgoAwake;  // when there was last none
  std::set<sctp::Service> tried_services_;    // by any trial

  Evidence evidence_ = Evidence::kSound;
  AwakeTime proven_at_ = kLongAgoAwake;
  AwakeTime requested_at_ = kLongAgoAwake;
  bool owes_trial_ = false;  // None has run to its end since the request.
  std::array<AwakeTime, 3> ended_at_{kLongAgoAwake, kLongAgoAwake, kLongAgoAwake};  // the last trials, in order
  AwakeTime next_trial_at_ = kLongAgoAwake;
  Duration pause_{};  // before that
};

// Tests the way to this machine from the peers that take only its mate's address (see Wall).
//
// Such a peer sends this machine nothing until a takeover, so a filter on that way would show too late. The machine
// therefore borrows the address for a *trial*, which lasts until each of those peers has answered it directly.
//
// It also makes one trial whenever such a peer falls silent, since it may be the mate that drops the peer's packets.
class WayInCheck {
 public:
  explicit WayInCheck(Context& context) : context_(context), table_(context.peers) {}

  // `may_try`: this machine probes the peers, and nothing else shows that their packets would not reach it.
  void Step(bool may_try, Duration round_trip);
  void Doubt() { table_.came_in_since = believed_since_ = context_.watch.awake(); }  // for an operator

  bool wants_loan() const { return state_ != State::kIdle; }
  bool MateDiverts() const;  // For its own trial, so the answers to our probes may be going there.
  pair::Finding finding() const;

 private:
  enum class State : uint8_t { kIdle, kAsking, kOnTrial };

  void EndTrial(bool has_passed);
  bool is_proven() const;  // or there is no such peer
  AwakeTime proven_at() const { return table_.found().came_in_at; }

  const Context& context_;
  PeerTable& table_;
  State state_ = State::kIdle;
  AwakeTime searched_at_ = kLongAgoAwake;  // for a lost peer, in a trial that began then
  AwakeTime next_trial_at_ = kLongAgoAwake;
  AwakeTime believed_since_ = kLongAgoAwake;  // Older proofs do not count.
  AwakeTime protected_at_ = kLongAgoAwake;    // with every such way proven
  bool has_failed_ = false;                   // the last trial
};

}  // namespace hitless::health
