#include "pair/fitness.h"

namespace hitless::pair {

void NoteReach(const Fitness& fitness, bool is_standby, Findings& findings) {
  constexpr Duration kLasts = 2s;
  const Coverage& coverage = fitness.coverage;
  findings.Note(Check::kApplication, !fitness.misses_application, 0s, kLasts);
  // Heavy loss now and then looks like a cut, so only the first of these that fails is noted.
  const std::array<std::pair<Check, bool>, 4> faults = {{{Check::kLoss, coverage.half_works},
                                                         {Check::kPeers, fitness.reach == Reach::kCutOff},
                                                         {Check::kSomePeers, coverage.misses_peers},
                                                         {Check::kLightLoss, coverage.loses_some}}};
  if (is_standby && fitness.reach == Reach::kUntested && !coverage.half_works)
    return findings.Set(Check::kPeers, {Result::kUntested, 0s, kLasts});
  for (const auto& [check, fails] : faults) {
    findings.Note(check, !fails, 0s, kLasts);
    if (fails) return;
  }
  if (fitness.equipment.lacks_proof) findings.Set(Check::kSomePeers, {Result::kUntested, 0s, kLasts});
}

void CompareSettings(const Fitness& primary, const Fitness& standby, Findings& of_primary, Findings& of_standby) {
  const Digests &one = primary.digests, &other = standby.digests;
  of_standby.Note(Check::kListeners, one.listeners == other.listeners);
  of_standby.Note(Check::kKeys, one.keys == other.keys);
  of_standby.Note(Check::kLimits, one.limits == other.limits);
  if (one.adopts || other.adopts) of_standby.Note(Check::kUdpPort, one.udp_port == other.udp_port);
  of_standby.Note(Check::kQuietTime, !primary.keeps_quiet && !standby.keeps_quiet);
  // Peers may send to an address for as long as one machine has it. One that neither has is no loss any more.
  const uint64_t primary_lacks = primary.equipment.unknown_addresses;
  const uint64_t standby_lacks = standby.equipment.unknown_addresses;
  if (standby_lacks & ~primary_lacks) of_standby.Note(Check::kAddress, false);
  if (primary_lacks & ~standby_lacks) of_primary.Note(Check::kAddress, false);
}

}  // namespace hitless::pair
