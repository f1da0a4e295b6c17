#include "spool_faults.h"

#include "site/gateway.h"

namespace hitless::sim {
namespace {

class SpoolFaults {
 public:
  SpoolFaults(Site& site, Faults& faults) : site_(site), faults_(faults) {}

  void EndLineage();
  void StrikeAtNextStep();
  bool all_mended() const { return unmended_ == 0 && faults_.all_mended(); }
  void Await(Duration limit, const std::function<bool()>& condition) {
    for (const Instant end = run_.now() + limit; !condition() && run_.now() < end;) run_.Until(run_.now() + 200us);
  }

 private:
  void Wait(Duration least, Duration most) { run_.Until(run_.now() + run_.dice.Spread(least, most)); }
  void MendAfter(Duration length, Action mend);
  void PowerOffFor(Machine& machine, Duration length);
  void StrikeOwner();

  Site& site_;
  Faults& faults_;
  Run& run_ = site_.run;
  size_t unmended_ = 0;
};

void SpoolFaults::MendAfter(Duration length, Action mend) {
  ++unmended_;
  run_.After(length, [this, mend = std::move(mend)] {
    mend();
    --unmended_;
  });
}

void SpoolFaults::PowerOffFor(Machine& machine, Duration length) {
  if (!machine.powered()) return;
  run_.Trace("fault", "{} loses power", Name(machine.place));
  site_.PowerOff(machine);
  MendAfter(length, [this, &machine] { site_.Start(machine); });
}

// The standby has a stale copy and begins the next lineage. The primary brings the last copy before or after
// the applications read again.
void SpoolFaults::EndLineage() {
  Await(5s, [&] { return site_.IsProtected(); });
  Machine* const primary = site_.primary();
  if (primary == nullptr) return;
  const std::vector<Application*> applications = site_.applications();
  for (Application* application : applications) application->SetReading(false);
  Wait(100ms, 1s);
  const Duration alone = run_.dice.Between(100ms, 1s);
  PowerOffFor(site_.MateOf(*primary), alone + run_.dice.Spread(1ms, 100ms));
  // What is committed now is in the primary's copy alone.
  const bool reads_alone = run_.dice.Percent(60);
  for (Application* application : applications) application->SetReading(reads_alone);
  run_.Until(run_.now() + alone * 3 / 4);
  for (Application* application : applications) application->SetReading(false);
  run_.Until(run_.now() + alone / 4);
  const Duration cold_start = site_.plan.config.pair.cold_start_after;
  PowerOffFor(*primary, cold_start + run_.dice.Between(500ms, 3s));
  MendAfter(cold_start + run_.dice.Between(0ms, 2s), [applications] {
    for (Application* application : applications) application->SetReading(true);
  });
}

void SpoolFaults::StrikeAtNextStep() {
  const auto steps = [&] { return run_.times("application: release asked") + run_.times("spool: piece fetched"); };
  Await(7s, [&, before = steps()] { return steps() != before; });
  Wait(1us, 3ms);
  Machine* const primary = site_.primary();
  const uint64_t kind = run_.dice.Below(4);
  if (kind == 0 && primary != nullptr) return PowerOffFor(*primary, run_.dice.Spread(10ms, 2s));
  kind == 1 ? faults_.Inject() : StrikeOwner();
}

// A twin takes over from one that is paused for long.
void SpoolFaults::StrikeOwner() {
  const std::vector<Application*> applications = site_.applications();
  const auto found = std::ranges::find_if(applications, &Application::owner);
  if (found == applications.end()) return;
  Application& owner = **found;
  run_.Trace("fault", "the owner is struck");
  if (site_.plan.style == Style::kTwins || site_.plan.style == Style::kWorkers) {
    owner.Pause();
    MendAfter(run_.dice.Spread(100ms, 2s), [&owner] { owner.Resume(); });
  } else if (site_.plan.style == Style::kCommitter) {
    site_.KillApplication(owner, /*with_machine=*/false);
    MendAfter(run_.dice.Spread(1ms, 500ms), [this, place = owner.place()] { site_.StartApplication(place); });
  }
}

}  // namespace

void InjectAroundSpools(Site& site, Faults& faults) {
  SpoolFaults spool_faults(site, faults);
  for (uint64_t lineages = site.run.dice.Between(1, 2); lineages > 0; --lineages) {
    spool_faults.EndLineage();
    for (uint64_t strikes = site.run.dice.Between(1, 3); strikes > 0; --strikes) spool_faults.StrikeAtNextStep();
  }
  while (!spool_faults.all_mended()) site.run.Until(site.run.now() + 10ms);
}

}  // namespace hitless::sim
