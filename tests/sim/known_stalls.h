#pragma once

#include "site/site.h"

namespace hitless::sim {

// The history of a stall that shows only by chance, or on a large machine. It is played as it is
// written, so that it does not depend on the luck of a seed. While the bug is open, its control lacks the one thing
// that the known issue blames, and must pass.
struct KnownStall {
  enum class Variant { kBug, kControl };

  Plan DrawPlan(Dice& dice, Variant variant) const;

  void (*prepare)(Plan&, Variant);
  // It begins with a protected pair, and lets time pass until every fault is mended.
  void (*strike)(Site&, Variant);
};

const std::map<std::string, KnownStall>& KnownStalls();

void SetPeers(Plan& plan, size_t count, PeerProfile profile);
void Pass(Site& site, Duration duration);

}  // namespace hitless::sim
