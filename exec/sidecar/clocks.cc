#include "sidecar/clocks.h"

#include <algorithm>
#include <cstdlib>

namespace hitless::exec {
namespace {

constexpr size_t kEpochsRemembered = 16;
constexpr int64_t kRoundingSeconds = 2;  // Both clocks are read in whole seconds, and the primary's a little late.

bool IsOfOneEpoch(const Clocks::Offset& one, const Clocks::Offset& other) {
  return one.lineage == other.lineage && one.epoch == other.epoch;
}

}  // namespace

void Clocks::Note(const Offset& offset) {
  if (offsets_.empty() || !IsOfOneEpoch(offsets_.back(), offset)) {
    offsets_.push_back(offset);
  } else if (std::abs(offset.seconds - offsets_.back().seconds) > kRoundingSeconds) {
    offsets_.back() = offset;
  }
  if (offsets_.size() > kEpochsRemembered) offsets_.pop_front();
}

int64_t Clocks::LeadOver(const Offset& predecessors) const {
  const auto own = std::ranges::find_if(offsets_, [&](const Offset& each) { return IsOfOneEpoch(each, predecessors); });
  const int64_t lead = own == offsets_.end() ? 0 : own->seconds - predecessors.seconds;
  return std::abs(lead) > 2 * kRoundingSeconds ? lead : 0;
}

}  // namespace hitless::exec
