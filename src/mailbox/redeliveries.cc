#include "mailbox/redeliveries.h"

namespace hitless::mailbox {
namespace {

constexpr size_t kRelapsesOfALoop = 6;

}  // namespace

std::vector<DeliveryNumber> Redeliveries::OnOwnerChanges(const Mailbox& mailbox, uint32_t max_deliveries) {
  constexpr size_t kMostCrashes = 1024;
  const auto is_spent = [&](Crash& crash) {
    return crash.oldest.Find(mailbox, crash.in_hand.share, crash.in_hand.through).outcome ==
           OldestMessage::Outcome::kNone;
  };
  std::vector<DeliveryNumber> deadly;
  if (relapses_ && mailbox.Find(relapses_->message) == nullptr) relapses_.reset();
  for (const auto& [instance, in_hand] : std::exchange(vanished_, {})) {
    CountRelapse(in_hand);
    while (!crashes_.empty() && (crashes_.size() == kMostCrashes || is_spent(crashes_.front()))) crashes_.pop_front();
    crashes_.push_back({in_hand});
    last_blamed_ = std::max(last_blamed_, in_hand.through);
    const Delivery* const only = in_hand.alone ? mailbox.Find(*in_hand.alone) : nullptr;
    if (only == nullptr || CrashesWith(*in_hand.alone, only->association()) < max_deliveries) continue;
    deadly.push_back(*in_hand.alone);
    Acquit(*in_hand.alone, only->association());  // It explains those crashes, so they count against no other.
    relapses_.reset();
  }
  return deadly;
}

void Redeliveries::CountRelapse(const InHand& in_hand) {
  constexpr Duration kLongestLifeInALoop = 30s;
  if (!relapses_ || !in_hand.Has(relapses_->message, relapses_->association)) return;
  const bool has_lived_on = in_hand.lived > kLongestLifeInALoop && in_hand.stage != Stage::kSearching;
  if (has_lived_on || in_hand.has_consumed) return relapses_.reset();
  if (in_hand.stage == Stage::kWatched || in_hand.stage == Stage::kSearching) return;
  relapses_->lives.push_back(in_hand.lived);
  if (relapses_->lives.size() > kRelapsesOfALoop) relapses_->lives.pop_front();
}

// Other messages wait for that long, so it grows only in a crash loop that serves none of them anyway.
Duration Redeliveries::TimeToOutlive() const {
  if (!relapses_ || relapses_->lives.size() < kRelapsesOfALoop) return 1s;
  std::array<Duration, kRelapsesOfALoop> lives{};
  std::ranges::partial_sort_copy(relapses_->lives, lives);
  return std::max<Duration>(1s, 2 * lives[kRelapsesOfALoop / 2]);
}

void Redeliveries::Acquit(DeliveryNumber number, AssociationId id) {
  if (!relapses_) relapses_ = Relapses{number, id};
  std::erase_if(crashes_, [&](const Crash& crash) { return crash.in_hand.Has(number, id); });
}

uint32_t Redeliveries::CrashesWith(DeliveryNumber number, AssociationId id) const {
  return std::ranges::count_if(crashes_, [&](const Crash& crash) { return crash.in_hand.Has(number, id); });
}

const InHand* Redeliveries::FindUnexplained() const {
  if (crashes_.empty()) return nullptr;
  const InHand& latest = crashes_.back().in_hand;
  return latest.stage == Stage::kWatched || latest.stage == Stage::kSearching ? &latest : nullptr;
}

Trial::Limit Trial::Look(Instant now, const Mailbox& mailbox, Share share, const Redeliveries& redeliveries,
                         uint32_t max_deliveries) {
  began_at_ = std::min(began_at_, now);
  lived_ = now - began_at_;
  if (!crash_) {
    const InHand* const unexplained = redeliveries.FindUnexplained();
    crash_ = unexplained != nullptr ? *unexplained : InHand{};
    if (unexplained != nullptr) stage_ = Stage::kSearching;
  }
  if (stage_ == Stage::kSearching) return NextHalf(mailbox, share);
  return stage_ == Stage::kOneByOne ? NextSuspect(now, mailbox, share, redeliveries, max_deliveries) : Limit{};
}

// A search holds traffic up for seconds. So its first instance is given everything, and must confirm the crash. Each
// later one begins with what its predecessor outlived, since a message may kill slowly. Once it has outlived one more
// half, it too is given everything.
Trial::Limit Trial::NextHalf(const Mailbox& mailbox, Share share) {
  const auto is_left = [&](DeliveryNumber number, AssociationId id) {
    return number > outlived_ && share.Has(id) && crash_->share.Has(id);
  };
  const OldestMessage::Finding first = suspect_.Find(mailbox, is_left, crash_->through);
  first_ = awaited_ = alone_ = std::nullopt;
  if (first.outcome == OldestMessage::Outcome::kNone) {
    stage_ = Stage::kOver;
    return {.ends_search = tried_.has_value()};
  }
  if (!first.is_found()) return {outlived_, /*is_unfinished=*/true};
  first_ = first.number;
  if (crash_->stage == Stage::kWatched || (outlived_ > crash_->outlived && first.number < crash_->through)) {
    tried_ = crash_->through;
    return {};
  }
  if (tried_ < first_) {
    held_since_ = kNever;
    tried_ = crash_->outlived >= first.number ? crash_->outlived : first.number + (crash_->through - first.number) / 2;
  }
  awaited_ = first_;
  if (tried_ == first_) alone_ = first_;
  return {*tried_};
}

Trial::Limit Trial::NextSuspect(Instant now, const Mailbox& mailbox, Share share, const Redeliveries& redeliveries,
                                uint32_t max_deliveries) {
  const std::optional<DeliveryNumber> awaited_before = std::exchange(awaited_, std::nullopt);
  alone_.reset();
  if (cleared_through_ >= redeliveries.last_blamed()) return {};
  const auto is_suspect = [&](DeliveryNumber number, AssociationId id) {
    return share.Has(id) && redeliveries.CrashesWith(number, id) + 1 >= max_deliveries;
  };
  const OldestMessage::Finding suspect = suspect_.Find(mailbox, is_suspect, redeliveries.last_blamed());
  if (!suspect.is_found()) {
    cleared_through_ = suspect.number;
    return suspect.outcome == OldestMessage::Outcome::kNone ? Limit{} : Limit{suspect.number, /*is_unfinished=*/true};
  }
  const OldestMessage::Finding oldest = oldest_.Find(mailbox, share, suspect.number);
  if (oldest.is_found()) awaited_ = oldest.number;
  if (awaited_ != awaited_before) held_since_ = kNever;
  if (awaited_before && awaited_ != awaited_before) {
    constexpr Duration kLongestStepping = 1s;  // All other traffic of the share waits meanwhile.
    stepping_since_ = std::min(stepping_since_, now);
    if (now - stepping_since_ >= kLongestStepping) {
      stage_ = Stage::kWatched;
      awaited_.reset();
      return {};
    }
  }
  if (awaited_ == suspect.number) alone_ = awaited_;
  return {alone_.value_or(DeliveryNumber{suspect.number.value - 1}), !oldest.is_found()};
}

std::optional<DeliveryNumber> Trial::OnHolderHeard(Instant at, Duration survival) {
  constexpr int kSurvivalsInSearch = 3;  // longer than a watched instance has outlived any of its messages
  if (!watches()) return std::nullopt;
  held_since_ = std::min(held_since_, at);
  if (at - held_since_ < (stage_ == Stage::kSearching ? kSurvivalsInSearch : 1) * survival) return std::nullopt;
  held_since_ = kNever;
  alone_.reset();
  if (stage_ != Stage::kSearching) {
    stage_ = stage_ == Stage::kOneByOne ? Stage::kWatched : Stage::kOver;
    return std::exchange(awaited_, std::nullopt);
  }
  outlived_ = *tried_;
  return outlived_ == crash_->through ? first_ : std::nullopt;
}

}  // namespace hitless::mailbox
