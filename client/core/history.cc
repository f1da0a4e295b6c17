#include "core/history.h"

namespace hitless::client {

bool AllHaveShown(Instant now, std::span<const Link> links) {
  return std::all_of(links.begin(), links.end(), [&](const Link& link) {
    return link.IsAlive(now) && link.role().standing != frame::Standing::kNone;
  });
}

void History::Hear(const frame::Role& role) {
  if (!last_commit_ && !role.holes.spent && role.holes.through != DeliveryNumber{}) last_commit_ = role.holes.after;
}

DeliveryNumber History::Open(const Link& link) {
  link_ = &link;
  role_ = link.role();
  // A store that could not tell that it had a successor may end in deliveries whose numbers the successor has reused.
  if (unsettled_epoch_ && role_.epoch > *unsettled_epoch_) {
    unsettled_epoch_.reset();
    reached_ = last_settled_;
    rewound_ = true;
  }
  // A journal that was put back has been resumed, and has taken new messages under numbers that we have had.
  if (const auto offered = role_.holes.offered; offered && *offered < last_served_ && role_.epoch > served_in_) {
    last_served_ = *offered;
    reached_ = std::min(reached_, *offered);
    last_settled_ = std::min(last_settled_, *offered);
    rewound_ = true;
  }
  behind_hole_ = FacesHole(role_);
  last_word_ = false;
  return std::min(reached_, role_.last_genuine.value_or(reached_));
}

void History::Compare(Instant now, std::span<const Link> links, Epoch owned_in) {
  if (!salvaged()) return;
  const auto is_better = [&](const Link& other) {
    return other.Offers(role_.lineage) && Extent(other.role()) > Extent(role_);
  };
  const bool bettered =
      role_.epoch < owned_in || *role_.last_genuine < reached_ || std::any_of(links.begin(), links.end(), is_better);
  const bool alone = links.size() > 1 && AllHaveShown(now, links);
  using enum mailbox::Skipping;
  const mailbox::Skipping skipping = role_.holes.skipping;
  last_word_ =
      !bettered && !passed_over_.contains(copy()) && (skipping == kUnlessBettered || (skipping == kIfAlone && alone));
}

void History::OnOwned() {
  if (!last_commit_ && !role_.holes.spent) last_commit_ = DeliveryNumber{};  // We read on from its last commit.
}

bool History::OnCommitted(DeliveryNumber committed) {
  if (IsInDoubt(role_)) return false;  // It may count what another instance had to pass over.
  if (salvaged()) {
    if (committed <= last_doubtful_[copy()]) return false;  // by ourselves
    committed = std::min(committed <= role_.holes.through ? role_.holes.after : committed, *role_.last_genuine);
    if (role_.holes.tail_may_skip) committed = std::min(committed, role_.holes.settled);
  }
  if (committed <= reached_) return false;
  Reach(committed);
  behind_hole_ = FacesHole(role_);
  return true;
}

Worth History::Weigh(DeliveryNumber number) {
  // Once we are into a later epoch's deliveries, whatever an earlier one's store has beyond them was never replicated.
  if (salvaged() && (number > *role_.last_genuine || role_.epoch < latest_epoch_ || (MaySkip(number) && !last_word_))) {
    if (!last_word_) passed_over_.insert(copy());
    DeliveryNumber& last = last_doubtful_[copy()];
    if (number <= last) return Worth::kRepeated;
    last = number;
    return Worth::kDoubtful;
  }
  Reach(number);
  const bool retired = role_.standing == frame::Standing::kRetired;
  if (!retired) {
    last_served_ = number;
    served_in_ = role_.epoch;
  }
  const bool last_of_retiree = retired && number == role_.last_genuine.value_or(role_.last_inherited);
  if (number > role_.last_inherited || last_of_retiree) latest_epoch_ = role_.epoch;
  return Worth::kGenuine;
}

bool History::Admits(DeliveryNumber number, Worth worth, AssociationId association) {
  if (worth == Worth::kRepeated || (worth == Worth::kDoubtful && !last_word_)) return false;
  if (IsSpent(number) || (salvaged() && ended_with_hole_.contains(association))) return false;
  if (MaySkip(number)) skipped_by_.try_emplace(association, copy());
  if (skipped_by_.empty()) return true;
  const auto skipped = skipped_by_.find(association);
  return skipped == skipped_by_.end() || skipped->second == copy();
}

// A journal that is put back may forget that end, and have the hole filled before it is found out. It forgets only a
// moment, so not many are kept.
void History::OnEndedWithHole(AssociationId association) {
  constexpr size_t kRemembered = 4096;
  if (salvaged()) return;
  ended_with_hole_.insert(association);
  if (ended_with_hole_.size() > kRemembered) ended_with_hole_.erase(ended_with_hole_.begin());
}

bool History::IsSpent(DeliveryNumber number) const {
  return role_.holes.spent && number <= last_commit_.value_or(*role_.holes.spent);
}

bool History::MaySkip(DeliveryNumber number) const {
  const bool in_tail = role_.holes.tail_may_skip && number > role_.holes.settled;
  return salvaged() && (behind_hole_ || in_tail || number > *role_.last_genuine);
}

void History::Reach(DeliveryNumber number) {
  reached_ = number;
  if (salvaged() && number > role_.holes.settled) {
    unsettled_epoch_ = role_.epoch;
  } else {
    last_settled_ = number;
    unsettled_epoch_.reset();
  }
}

}  // namespace hitless::client
