#pragma once

#include "site/strandings.h"

namespace hitless::sim {

// Everything that can be done to a site. Each fault mends itself after a while.
class Faults {
 public:
  explicit Faults(Site& site);

  // Draws one that the run's class allows.
  void Inject();
  // Takes both gateways away, by a crash or a boot, and perhaps after a takeover. Meanwhile one WAL or both, and the
  // arbiter, lose their last moments. It lets time pass.
  void RollBack();
  // Takes the arbiter from a protected pair, and hampers the primary's disk meanwhile. It lets time pass, and requires
  // that the WAL comes back with the disk, unless another fault comes first.
  void HamperDiskInOutage();
  // Takes the arbiter from a protected pair, and then the primary's process, which may just have gone on alone. The
  // arbiter is mostly back first. It lets time pass.
  void CrashInFailsafeMode();
  // Resets the arbiter. As the record is restored, the nodes are parted and one is paused. Before it wakes, the store
  // is lost again, or the first comes back. It lets time pass.
  void ResetArbiterTwice();
  // Kills both gateways of a protected pair, mostly while one disk is late, and starts them again. It lets time pass,
  // and requires that the lineage goes on.
  void RestartBothAtOnce();
  // Holds up the log, but not the heartbeats, and lets time pass until about when it flows again.
  void HoldUpLog();
  // Cuts some of one machine's four networks, each in one direction or both. Any 512 numbers in a row give every way
  // of doing that to the primary and to the standby.
  void CutAsNumbered(uint64_t number);
  // Takes from one machine its large packets to and from the peers, or half of all, or some peers or a network. It lets
  // time pass, and requires that the pair stops saying that it is protected.
  void HalfCutPort();
  // Begins a fault that lasts, or none. If the pair then says "protected" for longer than any check's stated age, a
  // machine loses power. It lets time pass, and requires that the pair is protected within 5 s once all is mended.
  void CrashBehindLatentFault();
  bool all_mended() const { return unmended_ == 0; }

 private:
  using Fault = void (Faults::*)(Machine&);

  void Crash(Machine& machine);
  void PowerOff(Machine& machine);
  void KillBoth(Machine& machine);
  void Stop(Machine& machine);
  void StopAsMateDies(Machine& machine);
  void StopBoth(Machine& machine);
  void Pause(Machine& machine);
  void HoldUpLoop(Machine& machine);
  void Cut(Machine& machine);
  void CutPaths(Machine& machine);
  void ImpairPort(Machine& machine);
  Segment::Cut DrawImpairment(Machine& machine);
  void Isolate(Machine& machine);
  void HalfIsolate(Machine& machine);
  void CutManagement(Machine& machine);
  void ResetConnections(Machine& machine);
  void Storm(Machine& machine);
  void ChokeLink(Machine& machine);
  void Switchover(Machine& machine);
  void HandBack(Machine& machine);
  void LoseArbiter(Machine& machine);
  void ResetArbiter(Machine& machine);
  void HamperDisk(Machine& machine);
  void KillApplication(Machine& machine);
  void Starve(Machine& machine);
  void Overload(Machine& machine);
  void LoseApplication(Machine& machine);
  void RefuseWrites(Machine& machine);
  void ReloadAlone(Machine& machine);

  void RollBackSite();
  void GiveTimeForProtection();
  void ExpectProtectionSoon();
  void Announce(std::string_view fault, const Machine* machine = nullptr);
  // Calls `strike` soon, at best between two effects of one turn of the machine's gateway.
  void Ambush(Machine& machine, Action strike);
  void MendLater(Action mend) { MendAfter(DrawLength(), std::move(mend)); }
  void MendAfter(Duration length, Action mend);
  void Restart(Machine& machine);
  void RestartOnceGone(Machine& machine, const Gateway* gateway);
  void DamageDisk(Machine& machine);
  void StrikeDisk(Machine& machine, const Action& fault);
  void CutWire(Wire wire, Place place, bool inbound, bool outbound, Duration length);
  Duration DrawLength();
  bool single() const { return site_.circumstances.single_faults; }

  Site& site_;
  Run& run_;
  Dice& dice_;
  Strandings strandings_{site_};
  bool mostly_long_;
  std::vector<Fault> repertoire_;
  size_t unmended_ = 0;
  Duration least_length_{};  // of any fault that begins now
  bool storming_ = false;
  Instant disk_mended_at_;
  std::array<Disk::Files, kMachines> backups_;  // by Place
};

}  // namespace hitless::sim
