#include "late_packets.h"

#include "site/gateway.h"

namespace hitless::sim {
namespace {

constexpr int kDepositions = 6;
constexpr Duration kLongestDelay = 5s;

void Depose(Site& site, Machine& primary) {
  Gateway& gateway = *primary.gateway();
  if (site.run.dice.Percent(50)) {
    site.run.Trace("fault", "switchover: {}", Name(primary.place));
    gateway.AskForSwitchover();
    return Pass(site, 100ms);
  }
  site.run.Trace("fault", "pause: {}", Name(primary.place));
  gateway.Pause();
  Pass(site, 500ms);
  gateway.Resume();
}

}  // namespace

// Associations open and close all the time, so that every kind of chunk is among the late ones.
void PrepareLatePackets(Plan& plan, KnownStall::Variant /*variant*/) {
  plan.config.pair.adoption = plan.fenced;
  plan.fenced = false;
  SetPeers(plan, 4, {.window = 8 * kKiB, .offers_asconf = true});
  plan.first_loss = 3;
  plan.between_bursts = 3ms;
  plan.between_upsets = 150ms;
}

void DeposePrimariesWhosePacketsComeLate(Site& site, KnownStall::Variant /*variant*/) {
  Run& run = site.run;
  for (int left = kDepositions; left > 0; --left) {
    Pass(site, 1s);
    for (const Instant limit = run.now() + 10s; !site.IsProtected(); Pass(site, 50ms))
      run.Require(run.now() < limit, "the pair has not regained its redundancy");
    Machine& primary = *site.primary();
    site.segment.holds_up = [&](const Machine& machine) -> Duration {
      if (&machine != &primary || primary.gateway()->role() != node::Role::kPrimary) return 0s;
      run.Count("late: a packet of the former primary");
      return run.dice.Spread(100ms, kLongestDelay);
    };
    Pass(site, run.dice.Between(0ms, 20ms));
    Depose(site, primary);
    site.segment.holds_up = nullptr;
  }
  Pass(site, kLongestDelay);
}

}  // namespace hitless::sim
