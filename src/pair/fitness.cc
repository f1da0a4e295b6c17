#include "pair/fitness.h"

namespace hitless::pair {

void CompareSettings(const Fitness& primary, const Fitness& standby, Findings& of_primary, Findings& of_standby) {
  const Digests &one = primary.digests, &other = standby.digests;
  of_standby.Note(Check::kListeners, one.listeners == other.listeners);
  of_standby.Note(Check::kKeys, one.keys == other.keys);
  of_standby.Note(Check::kLimits, one.limits == other.limits && one.others == other.others);
  if (one.adopts || other.adopts) of_standby.Note(Check::kUdpPort, one.udp_port == other.udp_port);
  // Peers may send to an address for as long as one machine has it. One that neither has is no loss any more.
  const uint64_t primary_lacks = primary.unknown_addresses;
  const uint64_t standby_lacks = standby.unknown_addresses;
  if (standby_lacks & ~primary_lacks) of_standby.Note(Check::kAddress, false);
  if (primary_lacks & ~standby_lacks) of_primary.Note(Check::kAddress, false);
}

}  // namespace hitless::pair
