#include "pair/reachability_probe.h"

#include <utility>

namespace hitless::pair {
namespace {

constexpr Duration kBetweenRounds = 15ms;
constexpr int kRoundsOfInquiry = 20;
constexpr size_t kPeersInRound = 3;

constexpr Duration kSpell = 100ms;
constexpr Duration kPauseIfBusy = 2 * kBetweenRounds;
constexpr Duration kPauseIfIdle = 1500ms;
constexpr Duration kPauseIfCutOff = 250ms;
constexpr Duration kPauseIfNobodyAnswers = 10s;  // Traffic, or an answer to the mate, ends it.
static_assert(kPauseIfIdle + kRoundsOfInquiry * kBetweenRounds < 2s, "the loss of protection is reported within 2 s");

// Probes beyond those of an idle pair are at most this share of its packets. It saves up for two, so that it still
// has one to send when a cut has stopped the traffic.
constexpr uint64_t kPacketsPerProbe = 4;
constexpr uint64_t kMostTrafficSaved = 2 * kPacketsPerProbe;

}  // namespace

size_t ReachabilityProbe::Poll(const Fitness& mate, Duration extra_timeout, bool is_cut_off) {
  const bool mate_was_answered = mate.reach == Reach::kAnswered && mate.answers != mate_answers_;
  const bool overdue = unanswered_for() >= kBetweenRounds + 2 * round_trip_ + extra_timeout;
  const bool peers_are_back = reach_ == Reach::kNobodyAnswers && !is_cut_off && mate_was_answered;
  if ((phase_ == Phase::kRoutine && overdue) || (phase_ == Phase::kRest && peers_are_back)) BeginInquiry();

  const bool due = watch_.AwakeSince(probed_at_) >= Pause(mate, is_cut_off) || (peers_are_back && !unanswered_since_);
  if (!due && !hurried_) return 0;
  const bool hurried = std::exchange(hurried_, false);
  if (phase_ == Phase::kInquiry) {
    if (!due) return kPeersInRound;  // Probes out of turn must not put off the verdict, however many there are.
    ++silent_rounds_;
    if (++rounds_ >= kRoundsOfInquiry || is_cut_off) {
      reach_ = Reach::kNobodyAnswers;
      phase_ = Phase::kRest;
    }
  }
  mate_answers_ = mate.answers;
  probed_at_ = watch_.awake();
  if (!unanswered_since_) unanswered_since_ = probed_at_;
  traffic_ -= std::min(traffic_, kPacketsPerProbe);
  const bool routine = !hurried && phase_ == Phase::kRoutine && !mate.inquiring;
  return routine ? 1 : kPeersInRound;
}

Duration ReachabilityProbe::Pause(const Fitness& mate, bool is_cut_off) const {
  if (phase_ == Phase::kInquiry || mate.inquiring) return kBetweenRounds;
  const bool busy = traffic_ >= kPacketsPerProbe;
  if (phase_ == Phase::kRoutine) return busy ? kPauseIfBusy : kPauseIfIdle;
  return is_cut_off ? kPauseIfCutOff : busy ? kPauseIfIdle : kPauseIfNobodyAnswers;
}

void ReachabilityProbe::BeginInquiry() {
  phase_ = Phase::kInquiry;
  rounds_ = 0;
  receiving_ = false;
}

void ReachabilityProbe::OnAnswer(Instant asked_at) {
  if (asked_at <= proven_at_ || asked_at > watch_.now()) return;  // A peer may repeat an answer for ever.
  proven_at_ = asked_at;
  answered_at_ = watch_.awake();
  round_trip_ = std::min<Duration>(watch_.now() - asked_at, 2 * round_trip_ + kBetweenRounds);
  ++answers_;
  reach_ = Reach::kAnswered;
  Suspend();
}

void ReachabilityProbe::OnNobodyToAsk() {
  reach_ = Reach::kNobodyAnswers;
  Suspend();
}

void ReachabilityProbe::Suspend() {
  phase_ = Phase::kRoutine;
  unanswered_since_.reset();
}

void ReachabilityProbe::Retest() {
  if (reach_ != Reach::kAnswered) Forget();
  Suspend();
  ProbeNow();
}

void ReachabilityProbe::OnPacket() {
  receiving_ = true;
  if (watch_.AwakeSince(spell_began_at_) < kSpell) return;
  spell_began_at_ = watch_.awake();
  ++spells_;
}

void ReachabilityProbe::CompareShadows(const Fitness& mate) {
  const bool mate_receives = std::exchange(mate_spells_, mate.spells) != mate.spells;
  if (mate_receives && phase_ == Phase::kRoutine && watch_.AwakeSince(spell_began_at_) > 2 * kSpell) ProbeNow();
}

void ReachabilityProbe::OnTraffic(uint64_t packets) { traffic_ = std::min(traffic_ + packets, kMostTrafficSaved); }

bool ReachabilityProbe::just_answered() const { return watch_.AwakeSince(answered_at_) < kPauseIfBusy; }

void ReachabilityProbe::FillIn(Fitness& fitness, ProbeCounts& counts) const {
  counts.silent_rounds = silent_rounds_;
  counts.receives = phase_ == Phase::kInquiry && receiving_;
  fitness.reach = reach_;
  fitness.inquiring = phase_ == Phase::kInquiry;
  fitness.answers = answers_;
  fitness.spells = spells_;
}

}  // namespace hitless::pair
