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
    "the standby does not reach some peers, or some of their addresses, that the primary does",
    "the primary does not reach some peers, or some of their addresses, that the standby does",
    "the standby's way to the peers loses many packets, or the large ones",
    "the primary's way to the peers loses many packets, or the large ones",
    "the standby's disk could not take a WAL",
    "the primary's disk could not take a WAL",
    "the standby's fence or rules have been removed",
    "the primary's fence or rules have been removed",
    "the standby has no address or no socket for some associations",
    "the primary has no address or no socket for some associations",
    "the standby has other limits, peers or permits than the primary",
    "BFD is not up between the standby and a router",
    "BFD is not up between the primary and a router",
    "new sends wait for the quiet time after a resumption from the WAL",
    "some peers have yet to confirm the address of the machine that was away",
    "a router does not answer the standby's pings, or has not taken its route to the primary's address",
    "a router does not answer the primary's pings, or has not taken its route to the standby's address",
    "the standby has another ports.sctp_udp than the primary, so peers would not reach an adopted address",
    "a disk has failed a spool, which is only in that machine's memory",
};

}  // namespace

Flaws::Flaws(const Fitness& primary, const Fitness& standby) {
  const auto note = [this](Flaw flaw, bool found) { bits_[static_cast<size_t>(flaw)] = found; };
  // Heavy loss now and then looks like a cut, so of each machine's three flaws towards the peers only one is noted.
  const auto note_peers = [&](const Coverage& coverage, bool cut_off, Flaw loss, Flaw all, Flaw some) {
    note(coverage.half_works ? loss : cut_off ? all : some, coverage.half_works || cut_off || coverage.misses_peers);
  };
  note_peers(standby.coverage, standby.reach == Reach::kCutOff || standby.reach == Reach::kUntested, Flaw::kStandbyLoss,
             Flaw::kStandbyPeers, Flaw::kStandbySomePeers);
  note_peers(primary.coverage, primary.reach == Reach::kCutOff, Flaw::kPrimaryLoss, Flaw::kPrimaryPeers,
             Flaw::kPrimarySomePeers);
  note(Flaw::kStandbyApplication, standby.misses_application);
  note(Flaw::kPrimaryApplication, primary.misses_application);
  note(Flaw::kListeners, standby.digests.listeners != primary.digests.listeners);
  note(Flaw::kKeys, standby.digests.keys != primary.digests.keys);
  note(Flaw::kStandbyDisk, standby.equipment.lacks_disk);
  note(Flaw::kPrimaryDisk, primary.equipment.lacks_disk);
  note(Flaw::kStandbyFence, standby.equipment.lacks_fence);
  note(Flaw::kPrimaryFence, primary.equipment.lacks_fence);
  note(Flaw::kStandbyAddress, standby.equipment.lacks_address);
  note(Flaw::kPrimaryAddress, primary.equipment.lacks_address);
  note(Flaw::kStandbyRoute, standby.equipment.lacks_route);
  note(Flaw::kPrimaryRoute, primary.equipment.lacks_route);
  note(Flaw::kStandbyBfd, standby.equipment.lacks_bfd);
  note(Flaw::kPrimaryBfd, primary.equipment.lacks_bfd);
  note(Flaw::kQuietTime, primary.keeps_quiet || standby.keeps_quiet);
  const bool both_tell = primary.digests.limits != 0 && standby.digests.limits != 0;
  note(Flaw::kLimits, both_tell && primary.digests.limits != standby.digests.limits);
  const Digests &one = primary.digests, &other = standby.digests;
  note(Flaw::kUdpPort,
       one.udp_port != 0 && other.udp_port != 0 && one.udp_port != other.udp_port && (one.adopts || other.adopts));
  proven_ = bits_;
  // Peers may send to an address for as long as one machine has it. One that neither has is no loss any more.
  const uint64_t primary_lacks = primary.equipment.unknown_addresses,
                 standby_lacks = standby.equipment.unknown_addresses;
  const bool both_list = one.udp_port != 0 && other.udp_port != 0;  // An earlier version tells neither.
  if (both_list && (standby_lacks & ~primary_lacks)) Add(Flaw::kStandbyAddress);
  if (both_list && (primary_lacks & ~standby_lacks)) Add(Flaw::kPrimaryAddress);
  const auto note_doubts = [&](const Fitness& fitness, Flaw loss, Flaw all, Flaw some) {
    if (Has(loss) || Has(all) || Has(some)) return;
    note(fitness.coverage.loses_some ? loss : some, fitness.coverage.loses_some || fitness.equipment.lacks_proof);
  };
  note_doubts(standby, Flaw::kStandbyLoss, Flaw::kStandbyPeers, Flaw::kStandbySomePeers);
  note_doubts(primary, Flaw::kPrimaryLoss, Flaw::kPrimaryPeers, Flaw::kPrimarySomePeers);
}

Flaws::Flaws(const Equipment& primary) {
  bits_[static_cast<size_t>(Flaw::kPrimaryDisk)] = primary.lacks_disk;
  bits_[static_cast<size_t>(Flaw::kPrimaryFence)] = primary.lacks_fence;
  bits_[static_cast<size_t>(Flaw::kPrimaryAddress)] = primary.lacks_address;
  bits_[static_cast<size_t>(Flaw::kPrimaryBfd)] = primary.lacks_bfd;
  bits_[static_cast<size_t>(Flaw::kPrimaryRoute)] = primary.lacks_route;
}

bool Flaws::concern_all_peers() const {
  return Has(Flaw::kStandbyPeers) || Has(Flaw::kStandbyLoss) || Has(Flaw::kPrimaryPeers) || Has(Flaw::kPrimaryLoss);
}

bool Flaws::disqualify_standby() const {
  return cripple_standby() || Has(Flaw::kStandbySomePeers) || Has(Flaw::kStandbyLoss) || Has(Flaw::kLimits) ||
         Has(Flaw::kQuietTime) || Has(Flaw::kUdpPort) || Has(Flaw::kStandbyAddress) ||
         (Has(Flaw::kStandbyDisk) && !Has(Flaw::kPrimaryDisk));
}

bool Flaws::cripple_standby() const {
  return Has(Flaw::kStandbyPeers) || Has(Flaw::kStandbyApplication) || Has(Flaw::kListeners) || Has(Flaw::kKeys) ||
         IsProven(Flaw::kStandbyLoss) || IsProven(Flaw::kStandbyAddress);
}

// Without the peers every association ends, so any standby that reaches them is better. Without an application, or
// with loss, messages only wait, so the standby must be able to serve. Neither rule can send the role back again. A
// primary that misses only some peers sends to those through the standby. So that flaw stops no swap, or else one peer
// could keep a broken primary in its role by ignoring the standby's probes.
bool Flaws::call_for_giving_way(bool heeds_applications) const {
  if (Has(Flaw::kPrimaryPeers)) return !Has(Flaw::kStandbyPeers);
  return ((heeds_applications && Has(Flaw::kPrimaryApplication)) || IsProven(Flaw::kPrimaryLoss)) && !cripple_standby();
}

std::string Flaws::ToString() const {
  std::string text;
  for (size_t flaw = 0; flaw < bits_.size(); ++flaw) {
    if (bits_[flaw]) text.append(text.empty() ? "" : ", and ").append(kFlawDescriptions[flaw]);
  }
  return text;
}

}  // namespace hitless::pair
