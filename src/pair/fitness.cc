#include "pair/fitness.h"

namespace hitless::pair {
namespace {

constexpr std::array<const char*, kFlawNames.size()> kFlawDescriptions = {
    "the standby does not reach the peers",
    "an application does not reach the standby",
    "the standby has other listeners or dials than the primary",
    "the standby has other application keys than the primary",
    "the primary does not reach the peers",
    "an application does not reach the primary",
};

}  // namespace

Flaws::Flaws(const Fitness& primary, const Fitness& standby) {
  const auto note = [this](Flaw flaw, bool found) { bits_[static_cast<size_t>(flaw)] = found; };
  note(Flaw::kStandbyPeers, standby.reach == Reach::kCutOff || standby.reach == Reach::kUntested);
  note(Flaw::kStandbyApplication, standby.misses_application);
  note(Flaw::kListeners, standby.digests.listeners != primary.digests.listeners);
  note(Flaw::kKeys, standby.digests.keys != primary.digests.keys);
  note(Flaw::kPrimaryPeers, primary.reach == Reach::kCutOff);
  note(Flaw::kPrimaryApplication, primary.misses_application);
}

bool Flaws::disqualify_standby() const {
  return Has(Flaw::kStandbyPeers) || Has(Flaw::kStandbyApplication) || Has(Flaw::kListeners) || Has(Flaw::kKeys);
}

// Without the peers every association ends, so any standby that reaches them is better. Without an application only
// its messages wait, so the standby must lack nothing. Neither rule can send the role back again.
bool Flaws::call_for_giving_way() const {
  if (Has(Flaw::kPrimaryPeers)) return !Has(Flaw::kStandbyPeers);
  return Has(Flaw::kPrimaryApplication) && !disqualify_standby();
}

std::string Flaws::ToString() const {
  std::string text;
  for (size_t flaw = 0; flaw < bits_.size(); ++flaw) {
    if (bits_[flaw]) text.append(text.empty() ? "" : ", and ").append(kFlawDescriptions[flaw]);
  }
  return text;
}

}  // namespace hitless::pair
