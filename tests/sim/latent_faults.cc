// Holds the pair to its word: what it calls protected survives a crash, and what is sound is soon called protected.

#include "faults.h"
#include "site/gateway.h"

namespace hitless::sim {
namespace {

constexpr Duration kLatentFaultLasts = 12s;
constexpr Duration kUnaskedFaultLasts = 140s;  // longer than the check of the way in holds
constexpr Duration kSoundPairIsProtectedWithin = 5s;
constexpr Duration kBetweenLooksAtVerdict = 20ms;

// That of the way in is minutes, and does not count once an operator has had the check made again. That of
// adoption is longer still, and no fault here strikes only a machine's use of its mate's address.
Duration LongestStatedAge(const Site& site) {
  const health::Verdict verdict = site.primary()->gateway()->status().verdict;
  Duration longest{};
  for (const Side side : kSides) {
    pair::Findings findings = verdict.of(side);
    if (site.plan.asks_for_trials) findings.Set(pair::Check::kWayIn, {});
    findings.Set(pair::Check::kAdoption, {});
    for (const pair::Finding& finding : findings.list()) longest = std::max(longest, finding.lasts());
  }
  return longest;
}

bool HasAllAssociations(const Site& site) {
  return std::ranges::all_of(site.peers, [](const Peer& peer) { return peer.association() != nullptr; });
}

void AwaitAssociations(Site& site) {
  const Instant limit = site.run.now() + 90s;
  while (!HasAllAssociations(site) && site.run.now() < limit) site.run.Until(site.run.now() + 100ms);
}

std::string WhyUnprotected(const Site& site) {
  return site.primary() != nullptr ? site.primary()->gateway()->status().why_unprotected : "it has no primary";
}

bool IsUnprotected(const Site& site) {
  return site.primary() == nullptr || site.primary()->gateway()->status().verdict.is_unprotected();
}

}  // namespace

void Faults::LoseApplication(Machine& machine) { CutWire(Wire::kManagement, machine.place, true, true, DrawLength()); }

void Faults::RefuseWrites(Machine& machine) {
  Announce("arbiter refuses writes", &machine);
  site_.arbiter.RefuseWritesOf(machine.place);
  MendLater([this] { site_.arbiter.RefuseWritesOf(std::nullopt); });
}

// Of the settings that only the host reads, the core sees just the digest.
void Faults::ReloadAlone(Machine& machine) {
  Announce("reload of one machine", &machine);
  pair::Digests edited = machine.config.digests;
  edited.others = edited.others.value_or(0) + 1;
  machine.gateway()->Reload(machine.config.sctp, edited);
  MendLater([&machine] { machine.gateway()->Reload(machine.config.sctp, machine.config.digests); });
}

void Faults::CrashBehindLatentFault() {
  if (site_.plan.hides_fault) site_.StartBystanders();
  AwaitAssociations(site_);
  run_.Until(run_.now() + dice_.Between(500ms, 1500ms));

  const Duration lasts = site_.plan.asks_for_trials ? kLatentFaultLasts : kUnaskedFaultLasts;
  const Instant ends = run_.now() + lasts;
  auto fault = dice_.OneOf<Fault>({nullptr, &Faults::Cut, &Faults::CutManagement, &Faults::HamperDisk,
                                   &Faults::CutPaths, &Faults::CutPaths, &Faults::ImpairPort});
  if (site_.plan.hides_fault)
    fault = dice_.OneOf<Fault>(
        {nullptr, &Faults::LoseApplication, &Faults::LoseApplication, &Faults::RefuseWrites, &Faults::ReloadAlone});
  Machine* machine = site_.machines[dice_.Below(2)];
  // A peer that takes one address has one way. No fault is latent there, so these strike the other machine.
  for (const Peer& peer : site_.peers) {
    if (peer.profile().wall != Wall::kOnlyDialled || (fault != &Faults::CutPaths && fault != &Faults::ImpairPort))
      continue;
    peer.profile().barred ? void(machine = site_.machines[Index(*peer.profile().barred)]) : void(fault = &Faults::Cut);
  }
  least_length_ = lasts;
  if (fault != nullptr) (this->*fault)(*machine);
  least_length_ = 0s;
  if (site_.plan.asks_for_trials && machine->gateway() != nullptr) machine->gateway()->AskForTrials();

  // Some tests need an association, so they may stay untested while those keep ending. None may fail.
  Instant testable_since = run_.now();
  for (Instant unprotected_at = run_.now(); run_.now() < ends; run_.Until(run_.now() + kBetweenLooksAtVerdict)) {
    if (!HasAllAssociations(site_)) testable_since = run_.now();
    if (!WhyUnprotected(site_).empty()) {
      const Instant since = IsUnprotected(site_) ? ends - lasts : testable_since;
      run_.Require(fault != nullptr || run_.now() < since + kSoundPairIsProtectedWithin, "a sound pair says that {}",
                   WhyUnprotected(site_));
      unprotected_at = run_.now();
    } else if (run_.now() > unprotected_at + LongestStatedAge(site_)) {
      run_.Require(fault != &Faults::ReloadAlone, "machines that differ say that they are protected");
      run_.Count(fault != nullptr ? "verdict: crash behind a fault that it calls harmless"
                                  : "verdict: crash of a sound pair");
      PowerOff(*site_.machines[dice_.Below(2)]);
      break;
    }
  }
  while (!all_mended()) run_.Until(run_.now() + kBetweenLooksAtVerdict);
  run_.Until(std::max(run_.now(), machine->disk.sync_ends_at()));  // A disk is slow until its last slow sync is over.
  ExpectProtectionSoon();
}

void Faults::ExpectProtectionSoon() {
  const Instant sound_at = run_.now();
  while (!site_.IsProtected()) {
    run_.Require(run_.now() < sound_at + kSoundPairIsProtectedWithin, "5 s after the pair was mended, {}",
                 WhyUnprotected(site_));
    run_.Until(run_.now() + kBetweenLooksAtVerdict);
  }
  run_.Count(fmt::format("verdict: protected within {} s of the mend", (run_.now() - sound_at) / 1s + 1));
}

}  // namespace hitless::sim
