#include "pair/loss_trial.h"

#include <algorithm>
#include <utility>

namespace hitless::pair {
namespace {

constexpr Duration kBetweenProbes = 12ms;
constexpr Duration kBetweenProbesIfUrgent = kBetweenProbes / 3;
constexpr Duration kBetweenProbesIfLossy = 2 * kBetweenProbes;
constexpr Duration kBetweenProbesOutsideTrial = 100ms;
constexpr Duration kRestIfBothLose = 1s;
constexpr Duration kWaitForLaterAnswer = 200ms;  // A lost probe is repeated several times by then.

constexpr Duration kBetweenGentleProbes = 50ms;
constexpr int kGentleBurst = 4;
constexpr Duration kRestAfterHurry = (kGentleBurst + 3) * kBetweenGentleProbes;
constexpr Duration kHurryAfterGentleLoss = 2s;

constexpr size_t kProbesInTrial = 32;
constexpr size_t kMostProbesInTrial = 4 * kProbesInTrial;
constexpr size_t kAnswersToDismiss = 12;  // in a row, from the start
constexpr size_t kLeastProbesThatCount = kProbesInTrial / 2;
constexpr size_t kMostLostIfSound = 1;
constexpr size_t kLossesToConfirm = 3;
// Under loss that both share, trials follow each other, and in one of them the mate is lucky. So it must show more.
constexpr Duration kWaryAfterBothLost = 30s;
constexpr size_t kAnswersOfMateIfWary = 56;

// Clearly more than a quarter: 12 of 32, 20 of 64, or 36 of 128.
bool IsHeavy(size_t lost, size_t counted) { return lost >= counted / 4 + 4; }

}  // namespace

bool LossTrial::Step(const Coverage& mate) {
  Settle();
  Tally(mate);
  if (trial_) trial_->confirming ? Confirm(mate) : Judge(mate);
  if (!trial_ && (suspected_ || lossy_ || tally_.in_doubt()) && watch_.AwakeSince(both_lost_at_) >= kRestIfBothLose) {
    trial_ = {.began_at = watch_.now(), .lost = lost_, .mate_answered = mate.answered, .mate_lost = mate.lost};
  }
  suspected_ = false;
  return watch_.AwakeSince(sent_at_) >= Pause(mate) && (IsGentleNow() || MayHurry() || mate.on_trial);
}

bool LossTrial::IsGentleNow() const { return rested_at_ <= watch_.awake() + (kGentleBurst - 1) * kBetweenGentleProbes; }

// To end a verdict takes many answers, and a standby that is held down has little time for them.
bool LossTrial::MayHurry() const {
  return lossy_ || tally_.convicts() || watch_.AwakeSince(lost_gently_at_) < kHurryAfterGentleLoss;
}

// Where only this machine loses, the verdict should come before the peers' first timeout, which RFC 9260 puts at 1 s.
Duration LossTrial::Pause(const Coverage& mate) const {
  if (!trial_ && !mate.on_trial) return kBetweenProbesOutsideTrial;
  if (lossy_ || mate.half_works) return kBetweenProbesIfLossy;
  const bool is_urgent =
      trial_ && lost_ - trial_->lost >= kLossesToConfirm && mate.lost - trial_->mate_lost <= kMostLostIfSound;
  return is_urgent ? kBetweenProbesIfUrgent : kBetweenProbes;
}

void LossTrial::Forget() {
  lossy_ = false;
  trial_.reset();
  Suspend();
}

void LossTrial::OnNobodyToAsk() {
  Forget();
  sent_at_ = watch_.awake();
}

void LossTrial::OnSent(const Ends& to, Duration timeout, uint32_t voter) {
  sent_at_ = watch_.awake();
  pending_.push_back({to, watch_.now(), watch_.awake() + timeout, voter, IsGentleNow()});
  rested_at_ = std::min(std::max(rested_at_, sent_at_) + kBetweenGentleProbes, sent_at_ + kRestAfterHurry);
}

void LossTrial::OnAnswer(const Ends& from, Instant asked_at, bool full_size) {
  if (trial_ && !trial_->confirming && asked_at >= trial_->began_at) {
    Instant& latest = trial_->reached.try_emplace(from, asked_at).first->second;
    latest = std::max(latest, asked_at);
  }
  for (Probe& probe : pending_) probe.answered |= full_size && probe.to == from && probe.sent_at == asked_at;
  for (std::deque<Probe>* const probes : {&pending_, &untallied_}) {
    for (Probe& probe : *probes) probe.followed |= full_size && probe.to == from && probe.sent_at < asked_at;
  }
}

// In the order of sending, so that the answers do not get ahead of the losses.
void LossTrial::Settle() {
  for (; !pending_.empty(); pending_.pop_front()) {
    const Probe& probe = pending_.front();
    if (!probe.answered && watch_.awake() < probe.overdue_at) return;
    ++(probe.answered ? answered_ : lost_);
    if (probe.gentle && !probe.answered) lost_gently_at_ = watch_.awake();
    if (trial_ && probe.sent_at >= trial_->began_at) trial_->probes.push_back(probe);
    untallied_.push_back(probe);
  }
}

void LossTrial::Tally(const Coverage& mate) {
  tally_.Expire();
  for (; !untallied_.empty(); untallied_.pop_front()) {
    const Probe& probe = untallied_.front();
    if (probe.answered || probe.followed) {
      if (probe.gentle || MayHurry()) tally_.Count(!probe.answered, mate);
      suspected_ |= !probe.answered;
    } else if (watch_.awake() < probe.overdue_at + kWaitForLaterAnswer) {
      return;
    }
  }
}

void LossTrial::Judge(const Coverage& mate) {
  const std::vector<Probe>& probes = trial_->probes;
  if (!lossy_ && probes.size() >= kAnswersToDismiss && std::ranges::all_of(probes, &Probe::answered)) {
    return trial_.reset();
  }
  if (probes.size() < kProbesInTrial) return;

  // An address that has not answered since is cut off, which is another matter.
  size_t counted = 0, lost = 0;
  for (const Probe& probe : probes) {
    const auto reached = trial_->reached.find(probe.to);
    if (reached == trial_->reached.end() || reached->second < probe.sent_at) continue;
    ++counted;
    lost += !probe.answered;
  }
  const uint32_t mate_lost = mate.lost - trial_->mate_lost;
  const bool both_lose = mate_lost > kMostLostIfSound && 2 * mate_lost >= lost;
  const bool conclusive = counted >= kLeastProbesThatCount;
  if (!lossy_ && conclusive && IsHeavy(lost, counted) && IsSound(mate) && IsWidespread()) {
    trial_->confirming = true;
    trial_->began_at = watch_.now();
    return trial_->probes.clear();
  }
  // A port that loses half is now and then lucky for a while. To begin again would throw away the evidence so far.
  const bool undecided = !lossy_ && mate_lost <= kMostLostIfSound && lost > kMostLostIfSound && 8 * lost >= counted;
  if (undecided && probes.size() < kMostProbesInTrial) return;
  if (both_lose || counted == 0 || (conclusive && lost <= kMostLostIfSound)) lossy_ = false;
  if (both_lose) both_lost_at_ = watch_.awake();
  suspected_ = !both_lose && lost > kMostLostIfSound;
  trial_.reset();
}

// An outage that ends during a trial looks like heavy loss. But those addresses have all answered by now.
void LossTrial::Confirm(const Coverage& mate) {
  const auto is_lost = [&](const Probe& probe) { return !probe.answered && trial_->reached.contains(probe.to); };
  const bool goes_on = static_cast<size_t>(std::ranges::count_if(trial_->probes, is_lost)) >= kLossesToConfirm;
  if (!goes_on && trial_->probes.size() < kLeastProbesThatCount) return;
  const bool is_wary = watch_.AwakeSince(both_lost_at_) < kWaryAfterBothLost;
  const bool may_be_lucky = is_wary && mate.answered - trial_->mate_answered < kAnswersOfMateIfWary;
  if (goes_on && IsSound(mate) && may_be_lucky && trial_->probes.size() < kMostProbesInTrial) return;
  lossy_ = goes_on && IsSound(mate) && !may_be_lucky && MayHurry();
  trial_.reset();
}

// One peer can drop as many probes as it likes, so unless it is the only one, the others must have lost some too.
bool LossTrial::IsWidespread() const {
  absl::flat_hash_map<uint32_t, size_t> losses;
  size_t all = 0, most = 0;
  for (const Probe& probe : trial_->probes) {
    if (!trial_->reached.contains(probe.to)) continue;
    all += !probe.answered;
    most = std::max(most, losses[probe.voter] += !probe.answered);
  }
  return losses.size() == 1 || all - most >= kLossesToConfirm;
}

bool LossTrial::IsSound(const Coverage& mate) const {
  return mate.answered - trial_->mate_answered >= kLeastProbesThatCount &&
         mate.lost - trial_->mate_lost <= kMostLostIfSound;
}

void LossTrial::FillIn(Coverage& coverage) const {
  coverage.loses_some = tally_.convicts();
  coverage.on_trial = trial_ && MayHurry();
  coverage.answered = answered_;
  coverage.lost = lost_;
}

}  // namespace hitless::pair
