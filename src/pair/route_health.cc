#include "pair/route_health.h"

#include "base/bytes.h"
#include "pair/reachability_probe.h"

namespace hitless::pair {
namespace {

constexpr Duration kRoutinePause = 1s;
constexpr Duration kPauseInDispute = 50ms;
constexpr Duration kPauseOnceWorse = 250ms;
constexpr int kRoundsToVerdict = 10;
constexpr int kQuickRetries = 3;
// A peer's heartbeats to a dead address back off, up to RTO.Max. So it may trust only this machine for as long again as
// the mate missed it, and its first repeat comes after RTO.Min, 1 s. Our own loss of it must be known by then.
constexpr Duration kPauseIfReliedOn = 150ms;
constexpr int kMostRoundsReliedOn = 60s / kPauseIfReliedOn;
// A few rounds come out of turn.
constexpr int kSharedRoundsThatAVerdictOutlasts = kVerdictOutlastsPeer / kPauseOnceWorse + 3;
constexpr Duration kLeastTimeout = kPauseInDispute;
constexpr Duration kSmallAnswerLasts = 4 * kPauseOnceWorse;
static_assert(kRoutinePause + kLeastTimeout + kRoundsToVerdict * kPauseInDispute < 1600ms,
              "the loss of protection is reported within 2 s, with time to spare");
static_assert(kPauseIfReliedOn + kLeastTimeout + kRoundsToVerdict * kPauseInDispute < 800ms);

}  // namespace

Duration RouteHealth::timeout() const { return kLeastTimeout + 2 * round_trip_; }

void RouteHealth::OnSent(const Watch& watch, Duration extra_timeout, bool full_size) {
  if (watch.AwakeSince(small_answered_at_) >= kSmallAnswerLasts) {
    only_small_from_.reset();
  } else if (full_size && !only_small_from_) {
    only_small_from_ = watch.awake() + timeout() + extra_timeout;
  }
  if (overdue_at_ || !full_size) return;
  overdue_at_ = watch.awake() + timeout() + extra_timeout;
  unanswered_since_ = watch.now();
}

void RouteHealth::OnAnswer(const Watch& watch, Instant asked_at, bool full_size) {
  if (asked_at <= proven_at_ || asked_at > watch.now()) return;  // A peer may repeat an answer for ever.
  round_trip_ = std::min<Duration>(watch.now() - asked_at, timeout());
  if (full_size) {
    proven_at_ = asked_at;
    overdue_at_.reset();
    only_small_from_.reset();
    small_answered_at_ = kLongAgoAwake;
    failed_by_size_ = false;
  } else if (overdue_at_ && asked_at > unanswered_since_) {
    small_answered_at_ = watch.awake();
    failed_by_size_ |= At(watch) == Health::kOnlySmall;
  }
}

void RouteHealth::Excuse(const Watch& watch) {
  if (awaits_answer(watch)) overdue_at_ = watch.awake() + timeout();
}

Health RouteHealth::At(const Watch& watch) const {
  if (!overdue_at_ || watch.awake() < *overdue_at_) return Health::kSound;
  return only_small_from_ && small_answered_at_ >= *only_small_from_ ? Health::kOnlySmall : Health::kSilent;
}

Comparison::Comparison(Subject subject, const IpAddress& address)
    : key_(Crc32c(address.bytes(), static_cast<uint32_t>(subject))) {}

// None if its present list leaves the matter open.
std::optional<Health> Comparison::WordOf(const Coverage& mate) const {
  const bool may_fail = mate.failing.MayHave(KeyOf(Health::kOnlySmall));
  if (!may_fail && !remembered_) return Health::kSound;
  if (!mate.listed || !mate.listed->Covers(key_)) {
    const bool is_older_version = may_fail && !mate.listed;
    if (!is_older_version) return std::nullopt;
    return mate.failing.MayHave(KeyOf(Health::kSilent)) ? Health::kSilent : Health::kOnlySmall;
  }
  const std::optional<Health> listed = mate.listed->Find(key_);
  return remembered_ ? listed : listed.value_or(Health::kSound);
}

void Comparison::Hear(const Coverage& mate) {
  const std::optional<Health> word = WordOf(mate);
  if (!word || !mate.testing) return;
  last_word_ = word;
  word_is_new_ = true;
  if (word != Health::kSilent) was_narrow_for_mate_ = word == Health::kOnlySmall;
}

// A narrow path passes for a silent one whenever its last small answer is a second old.
bool Comparison::is_losing_by_size(const Coverage& mate) const {
  const Health mates = HealthOf(mate);
  return is_losing() && (mates == Health::kSound || (mates == Health::kSilent && !was_narrow_for_mate_));
}

Health Comparison::HealthOf(const Coverage& mate) const {
  if (const std::optional<Health> word = WordOf(mate)) return *word;
  if (!mate.failing.MayHave(KeyOf(Health::kOnlySmall))) return Health::kSound;
  return last_word_.value_or(Health::kSilent);
}

bool Comparison::IsSilent(const IpAddress& address, const Coverage& to) {
  if (!to.testing || to.failing == KeySet()) return false;
  return Comparison(Subject::kPeer, address).HealthOf(to) == Health::kSilent ||
         Comparison(Subject::kAddress, address).HealthOf(to) == Health::kSilent;
}

// The one that does better cannot know when the other has its verdict, so it counts rounds of its own.
bool Comparison::IsInDispute(Health ours, const Coverage& mate) const {
  if (!mate.testing || worse_) return false;
  const Health mates = HealthOf(mate);
  return ours > mates || (ours < mates && rounds_better_ < kRoundsToVerdict);
}

// The node that does better probes briskly too, so that it notices in time if the peer has failed.
bool Comparison::IsDue(Health ours, const Coverage& mate, Duration since) const {
  const bool is_unknown = remembered_ && ours != Health::kSound && !WordOf(mate);
  const Health mates = mate.testing && !is_unknown ? HealthOf(mate) : ours;
  // An answer ends the verdict at once, or the next late probe would bring it back.
  if (worse_) return ours == Health::kSound || since >= kPauseOnceWorse;
  // One lost probe is soon made good, or the mate would take it for a failure of the peer's.
  if (ours > mates || (ours != Health::kSound && rounds_failing_ < kQuickRetries)) return since >= kPauseInDispute;
  if (ours < mates && rounds_better_ < kRoundsToVerdict) return since >= 2 * kPauseInDispute;
  return since >= (rounds_relied_on_ > 0 ? kPauseIfReliedOn : kRoutinePause);
}

// One probe that the mate happens to lose does not undo a verdict. Nor does a short silence of the peer's, as when it
// has lost the association that the probes use: that shows nothing of this machine.
void Comparison::OnRound(Health ours, const Coverage& mate, Duration since) {
  rounds_failing_ = ours == Health::kSound ? 0 : std::min(rounds_failing_ + 1, kQuickRetries);
  if (ours == Health::kSound) rounds_worse_ = 0;
  Hear(mate);
  if (std::exchange(word_is_new_, false) && mate.testing) {
    const Health mates = *last_word_;
    // A standby whose address is held down probes only in its trials, so the time between those counts too.
    const auto missed = rounds_shared_ == 0 ? 0 : std::min<Duration>(since, kVerdictOutlastsPeer) / kPauseOnceWorse;
    rounds_shared_ = worse_ && ours <= mates ? rounds_shared_ + std::max(static_cast<int>(missed), 1) : 0;
    const bool stands = worse_ ? rounds_shared_ < kSharedRoundsThatAVerdictOutlasts : ours < mates;
    const int gain = ours > mates ? 1 : stands ? 0 : -kRoundsToVerdict / (worse_ ? 1 : 3);
    rounds_worse_ = std::clamp(rounds_worse_ + gain, 0, kRoundsToVerdict);
    rounds_better_ = ours < mates ? std::min(rounds_better_ + 1, kRoundsToVerdict) : 0;
    const int change = ours < mates && rounds_better_ >= kQuickRetries ? 2 : -1;
    rounds_relied_on_ = std::clamp(rounds_relied_on_ + change, 0, kMostRoundsReliedOn);
  } else if (mate.testing && ours == Health::kSound) {
    rounds_better_ = fails_on(mate) ? std::min(rounds_better_ + 1, kRoundsToVerdict) : 0;
  }
  worse_ = rounds_worse_ >= (worse_ ? 1 : kRoundsToVerdict);
}

void Comparison::FillIn(Health ours, Coverage& coverage) const {
  if (ours == Health::kSound) return;
  coverage.failing.Add(KeyOf(Health::kOnlySmall));
  if (ours == Health::kSilent) coverage.failing.Add(KeyOf(Health::kSilent));
  if (!coverage.listed) coverage.listed.emplace();
  coverage.listed->Add(key_, ours);
}

void Comparison::Vouch(Health ours, const Coverage& mate, Coverage& coverage) const {
  if (ours == Health::kSound && fails_on(mate) && coverage.listed) coverage.listed->Add(key_, ours);
}

}  // namespace hitless::pair
