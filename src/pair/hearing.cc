#include "pair/hearing.h"

#include <utility>

namespace hitless::pair {
namespace {

constexpr Duration kQuietSpell = 30ms;
constexpr Duration kBetweenRounds = 15ms;
constexpr Duration kRest = 500ms;  // between inquiries, so that idle or absent peers are not pestered
constexpr int kBriskRounds = 20;
constexpr int kRoundsToConvict = 3;

}  // namespace

Hearing::Step Hearing::Poll(uint32_t mate_answers, Duration allowance) {
  const Duration pause = rounds_ == 0 || rounds_ >= kBriskRounds ? kRest : kBetweenRounds;
  if (hears_peers() || watch_.AwakeSince(probed_at_) < pause) return Step::kNothing;
  probed_at_ = watch_.awake();
  const bool answered_to_mate = std::exchange(mate_answers_, mate_answers) != mate_answers;
  if (rounds_++ == 0) {
    rounds_answered_to_mate_ = 0;
    receiving_ = false;
    return Step::kProbe;
  }
  rounds_answered_to_mate_ += answered_to_mate;
  const bool lasted = (!receiving_ && watch_.AwakeSince(heard_at_) > kQuietSpell + allowance) || rounds_ > kBriskRounds;
  if (rounds_answered_to_mate_ < kRoundsToConvict || !lasted) return Step::kProbeFromBoth;
  rounds_answered_to_mate_ = 0;
  return Step::kGiveWay;
}

void Hearing::SetMateCanProbe(bool can) {
  if (std::exchange(mate_can_probe_, can) || !can) return;
  rounds_ = 0;
  probed_at_ = kLongAgo;
}

bool Hearing::hears_peers() const { return watch_.AwakeSince(heard_at_) < kQuietSpell; }

}  // namespace hitless::pair
