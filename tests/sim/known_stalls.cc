#include "known_stalls.h"

#include "late_packets.h"
#include "long_queues.h"
#include "site/gateway.h"

namespace hitless::sim {
namespace {

using Variant = KnownStall::Variant;

// RFC 9260, 16.
PeerProfile FactoryPeer() {
  return {.chunks_in_flight = 64,
          .rto_min = 1s,
          .rto_max = 60s,
          .heartbeat_interval = 30s,
          .give_up_after = 6min,
          .resends_as_usrsctp = true};
}

void CutPrimarysPower(Site& site, Variant /*variant*/) {
  Pass(site, 5s);
  Machine& primary = *site.primary();
  site.run.Trace("fault", "power loss: {}", Name(primary.place));
  site.PowerOff(primary);
  Pass(site, 8s);
  site.Start(primary);
}

// journal/bug-factory-timers-without-adoption.md
void PrepareFactoryTimers(Plan& plan, Variant variant) {
  PeerProfile peer = FactoryPeer();
  peer.quick_failover = false;
  SetPeers(plan, 2, peer);
  plan.config.pair.adoption = variant == Variant::kControl;
}

// journal/bug-late-samples-lengthen-the-timeout.md
void PrepareSlowSyncs(Plan& plan, Variant /*variant*/) { SetPeers(plan, 4, FactoryPeer()); }

void CutPowerBehindSlowSyncs(Site& site, Variant variant) {
  for (Machine* machine : site.machines) machine->disk.SetLatency(variant == Variant::kBug ? 450ms : 10ms);
  CutPrimarysPower(site, variant);
  for (Machine* machine : site.machines) machine->disk.SetLatency(site.plan.disk_latency);
}

// journal/bug-probation-leaves-a-hole.md
void PrepareBothDown(Plan& plan, Variant variant) {
  PeerProfile peer = FactoryPeer();
  peer.quick_failover = false;
  if (variant == Variant::kControl) peer.rto_max = 1s;
  SetPeers(plan, 4, peer);
  plan.between_bursts = 200ms;
}

void CrashBoth(Site& site, Variant /*variant*/) {
  site.circumstances.times_only_from_sack = true;
  Pass(site, 5s);
  site.run.Trace("fault", "both crash");
  for (Machine* machine : site.machines) site.KillGateway(*machine);
  Pass(site, 20s);
  for (Machine* machine : site.machines) site.Start(*machine);
  Pass(site, 20s);
}

void WriteFromEveryPeer(Site& site, int letters) {
  for (Peer& peer : site.peers) {
    peer.Act([&](PeerAssociation& association) {
      for (int count = 0; count < letters; ++count)
        association.Queue(site.ledger.WriteInbound(peer.conversation(), {.size = 1000}));
    });
  }
}

// journal/bug-load-costs-the-standby.md
void PrepareFullCore(Plan& plan, Variant variant) {
  SetPeers(plan, 4, {});
  plan.storm = {.per_packet = variant == Variant::kBug ? 1000us : 250us, .between_writes = 100ms};
}

// Unlike a storm's peers, these write on however much they have queued.
void OfferASteadyLoad(Site& site, Variant /*variant*/) {
  site.circumstances.overloaded = false;
  for (int round = 0; round < 80; ++round) {
    WriteFromEveryPeer(site, 20);
    Pass(site, 100ms);
  }
}

// journal/bug-burst-passes-for-a-fault.md
void PrepareBurst(Plan& plan, Variant /*variant*/) {
  SetPeers(plan, 1, {.window = kMiB, .sack_delay = 200ms, .rto_min = 1s, .rto_max = 1s});
  plan.storm = {.per_packet = 50us, .between_writes = 600us};
}

// The peer is short of cores, and so takes 0.4 s over each answer. Only the application's sends are timed.
void BurstFromAStarvedPeer(Site& site, Variant variant) {
  site.circumstances.overloaded = false;
  Pass(site, 1s);
  if (variant == Variant::kBug) site.fabric.weather(Wire::kPeers).latency = 200ms;
  site.circumstances.strandings[site.peers.front().conversation()] = {.until = kNever};
  WriteFromEveryPeer(site, 600);
  Pass(site, 6s);
}

// These are a hundredth of the 20,000 associations, on a processor that is about a hundred times slower.
void PrepareCrowd(Plan& plan, Variant variant) {
  SetPeers(plan, 200, {.rto_min = 1s, .rto_max = 4s, .heartbeat_interval = 30s, .give_up_after = 1min});
  for (PeerProfile& peer : plan.peers) peer.addresses = plan.peers[peer.port % 4].addresses;
  // A write every 300 ms would just fill it.
  plan.storm = {.per_packet = 500us, .between_writes = variant == Variant::kBug ? 60ms : 1500ms};
}

void CutPowerInACrowd(Site& site, Variant variant) {
  site.circumstances.packets_pile_up = variant == Variant::kBug;
  CutPrimarysPower(site, variant);
}

// The link carries 8 Mbit/s between two sites.
void PrepareThinLink(Plan& plan, Variant variant) {
  SetPeers(plan, 1, {.window = 8 * kKiB});
  plan.config.shards = 5;
  plan.surge = Surge{};
  plan.correspondence.largest = 20'000;
  plan.between_bursts = 300ms;
  plan.disk_latency = 10ms;
  plan.weather[Index(Wire::kPeers)] = {.latency = 5ms, .jitter = 500us};
  if (variant == Variant::kBug) plan.weather[Index(Wire::kLink)] = {.latency = 10ms, .per_byte = 1us};
}

void PausePrimaryAmidBursts(Site& site, Variant /*variant*/) {
  for (int chances = 0; chances < 4; ++chances) {
    Pass(site, site.run.dice.Between(2s, 4s));
    if (!site.IsProtected()) continue;
    Gateway& gateway = *site.primary()->gateway();
    site.run.Trace("fault", "pause of the primary");
    gateway.Pause();
    Pass(site, 300ms);
    gateway.Resume();
  }
}

// The four that follow pass, and have no control.

// journal/back-pressure.md
void PrepareStormOnAThinLink(Plan& plan, Variant /*variant*/) {
  SetPeers(plan, 24, {.heartbeat_interval = 300ms, .give_up_after = 1200ms});
  plan.storm = {.per_packet = 40us, .between_writes = 1ms};
  plan.weather[Index(Wire::kPeers)] = {.latency = 100us};
  plan.weather[Index(Wire::kLink)].per_byte = 1us;
}

void RestartPrimary(Site& site, Variant /*variant*/) {
  Pass(site, 2s);
  Machine& primary = *site.primary();
  site.run.Trace("fault", "crash: {}", Name(primary.place));
  site.KillGateway(primary);
  Pass(site, 1s);
  site.Start(primary);
  for (const Instant limit = site.run.now() + 30s; !site.IsProtected(); Pass(site, 50ms))
    site.run.Require(site.run.now() < limit, "the mate does not catch up while the storm lasts");
}

// journal/bug-power-cut-in-a-storm.md. These are the slowest processor and link of `storms`, and its highest load.
void PrepareWorstStorm(Plan& plan, Variant /*variant*/) {
  constexpr int kPeers = 18, kTimesCapacity = 5;
  constexpr Duration kPerPacket = 160us;
  PeerProfile peer = plan.peers.front();
  peer.listens = false;
  peer.heartbeat_interval = 300ms;
  peer.give_up_after = 1200ms;
  peer.fragment_size = 1200;
  SetPeers(plan, kPeers, peer);
  plan.correspondence.largest = 300;
  plan.storm = {.per_packet = kPerPacket, .between_writes = 3 * kPerPacket * kPeers / kTimesCapacity};
  plan.weather[Index(Wire::kLink)].per_byte = 1us;
}

void CutPowerAtAnyMoment(Site& site, Variant /*variant*/) {
  Pass(site, site.run.dice.Between(500ms, 3s));
  Machine& primary = *site.primary();
  site.run.Trace("fault", "power loss: {}", Name(primary.place));
  site.PowerOff(primary);
  Pass(site, 4s);
  site.Start(primary);
}

// journal/bug-hiccup-collapses-the-peak.md. These are a hundredth of the peak, on a processor that has little to spare.
void PreparePeak(Plan& plan, Variant /*variant*/) {
  SetPeers(plan, 200,
           {.sack_delay = 200ms, .rto_min = 120ms, .rto_max = 120ms, .heartbeat_interval = 30s, .give_up_after = 1min});
  for (PeerProfile& peer : plan.peers) peer.addresses = plan.peers[peer.port % 4].addresses;
  plan.weather[Index(Wire::kPeers)] = {.latency = 100us};
  plan.correspondence = {.largest = 250, .answer_percent = 0};
  plan.between_bursts = 1h;
  plan.storm = {.per_packet = 80us, .between_writes = 1h};
}

void OfferThePeak(Site& site, Duration length) {
  constexpr Duration kBetweenLetters = 400us;
  for (const Instant end = site.run.now() + length; site.run.now() < end; Pass(site, kBetweenLetters)) {
    Peer& peer = site.peers[site.run.dice.Below(site.peers.size())];
    peer.Act([&](PeerAssociation& association) {
      association.Queue(site.ledger.WriteInbound(peer.conversation(), {.size = 250}));
    });
    site.applications().front()->Write(1);
  }
}

void TakeAThirdOfTheProcessor(Site& site, Variant variant) {
  constexpr Duration kLongestWait = 500ms;
  site.circumstances.overloaded = false;
  OfferThePeak(site, 2s);
  const Duration usual = site.plan.storm->per_packet;
  for (Machine* machine : site.machines)
    machine->processor.per_packet = variant == Variant::kBug ? usual * 3 / 2 : usual;
  OfferThePeak(site, 2s);
  for (Machine* machine : site.machines) machine->processor.per_packet = usual;
  OfferThePeak(site, 3s);
  site.run.Require(site.ledger.worst_stall() <= kLongestWait,
                   "a letter waits {:.0f} ms, in a hiccup that sharing packets makes up for",
                   Milliseconds(site.ledger.worst_stall()));
}

// journal/sharing-a-slow-link.md. The commit takes the link for longer than these peers bear silence.
void PrepareLargeCommit(Plan& plan, Variant /*variant*/) {
  SetPeers(plan, 2,
           {.rto_min = 120ms,
            .rto_max = 120ms,
            .heartbeat_interval = 120ms,
            .give_up_after = 550ms,
            .heeds_cookie_acks = true});
  plan.style = Style::kCommitter;
  plan.correspondence.largest = 5000;
  plan.between_bursts = 50ms;
  plan.weather[Index(Wire::kLink)].per_byte = 1us;
}

void CommitAtOnce(Site& site, Variant /*variant*/) {
  Pass(site, 3s);
  site.applications().front()->Write(700);  // about 650 KB
  Pass(site, 3s);
  site.run.Require(site.run.times("event: unprotected") == 0, "a large commit has cost the standby");
}

// journal/bug-private-addresses.md
void PrepareNat(Plan& plan, Variant /*variant*/) {
  PeerProfile peer = FactoryPeer();
  peer.quick_failover = false;
  peer.is_beyond_nat = peer.offers_asconf = true;
  plan.between_bursts = 50ms;
  plan.peers.front().addresses = {Address(/*ipv6=*/false, 0, 1, 10)};
  SetPeers(plan, 16, peer);
  for (const Side side : kSides)
    plan.config.sctp.addresses[Index(side)] = {Address(/*ipv6=*/false, 0, 0, 1 + Index(side))};
  plan.config.sctp.subnets.clear();
  plan.config.pair.adoption = true;
}

// The control has no fault. It fails if the gateway steers the peers to its inner addresses.
void CutPowerBehindANat(Site& site, Variant variant) {
  variant == Variant::kBug ? CutPrimarysPower(site, variant) : Pass(site, 15s);
}

// journal/bug-shared-faults.md
void PrepareTwoNetworks(Plan& plan, Variant /*variant*/) {
  SetPeers(plan, 4, FactoryPeer());
  plan.signaling = Signaling::kTwo;
  const bool ipv6 = plan.peers.front().addresses.front().family() == Family::kIpv6;
  for (PeerProfile& peer : plan.peers) peer.addresses.push_back(Address(ipv6, 1, 1, 10 + peer.port % 100));
  for (const Side side : kSides)
    plan.config.sctp.addresses[Index(side)].push_back(Address(ipv6, 1, 0, 1 + Index(side)));
  plan.config.sctp.subnets.clear();
}

void CutPowerWithOneNetworkDown(Site& site, Variant variant) {
  Pass(site, 3s);
  const Action mend = variant == Variant::kBug ? site.segment.Begin({.network = 1}) : Action([] {});
  CutPrimarysPower(site, variant);
  mend();
}

// The survivor must write its whole WAL before it may answer anybody.
void PrepareMemoryAlone(Plan& plan, Variant /*variant*/) {
  SetPeers(plan, 4, FactoryPeer());
  plan.config.pair.wal_always = false;
}

void CutPowerBeforeASlowFirstSync(Site& site, Variant variant) {
  for (Machine* machine : site.machines) machine->disk.SetLatency(variant == Variant::kBug ? 1400ms : 10ms);
  CutPrimarysPower(site, variant);
  for (Machine* machine : site.machines) machine->disk.SetLatency(site.plan.disk_latency);
}

// journal/bug-one-address-peer-gives-up.md
void PrepareOneAddress(Plan& plan, Variant variant) {
  PeerProfile peer{.give_up_after = 1min};
  if (variant == Variant::kBug) peer.wall = Wall::kOnlyDialled;
  SetPeers(plan, 1, peer);
  plan.config.pair.adoption = true;
}

void MutePrimary(Site& site, Variant /*variant*/) {
  Pass(site, site.run.dice.Between(2s, 3s));
  const Place place = site.primary()->place;
  site.run.Trace("fault", "peers cut outbound: {}", Name(place));
  site.fabric.Cut(Wire::kPeers, place, /*inbound=*/false, /*outbound=*/true, +1);
  Pass(site, 5s);
  site.fabric.Cut(Wire::kPeers, place, /*inbound=*/false, /*outbound=*/true, -1);
}

}  // namespace

void SetPeers(Plan& plan, size_t count, PeerProfile profile) {
  const bool ipv6 = plan.peers.front().addresses.front().family() == Family::kIpv6;
  plan.peers.clear();
  for (size_t index = 0; index < count; ++index) {
    profile.addresses = {Address(ipv6, 0, 1, 10 + index)};
    profile.port = static_cast<uint16_t>(5000 + index);
    plan.peers.push_back(profile);
  }
}

void Pass(Site& site, Duration duration) { site.run.Until(site.run.now() + duration); }

// Nothing that the seed draws here should matter, so the site is a plain and sound one.
Plan KnownStall::DrawPlan(Dice& dice, Variant variant) const {
  Plan plan = Plan::Draw(dice, Class::kSingle);
  if (plan.signaling != Signaling::kOne) return DrawPlan(dice, variant);
  plan.style = Style::kSurvivor;
  pair::Config& pair = plan.config.pair;
  pair.adoption = pair.shadowing = pair.wal_optional = false;
  pair.wal_always = true;
  plan.config.wal_slack = node::Config().wal_slack;
  plan.config.sctp.receive_memory = sctp::Config().receive_memory;
  plan.config.sctp.dials.clear();
  for (sctp::Listener& listener : plan.config.sctp.listeners) listener.group = {};
  plan.weather[Index(Wire::kLink)] = plan.weather[Index(Wire::kManagement)] = {.latency = 100us};
  plan.first_loss = 0;
  plan.disk_latency = 1ms;
  plan.correspondence = {};
  plan.between_bursts = 20ms;
  plan.between_upsets = 0s;
  prepare(plan, variant);
  return plan;
}

const std::map<std::string, KnownStall>& KnownStalls() {
  static std::map<std::string, KnownStall> stalls{
      {"factory-timers", {PrepareFactoryTimers, CutPrimarysPower}},
      {"slow-syncs", {PrepareSlowSyncs, CutPowerBehindSlowSyncs}},
      {"both-down", {PrepareBothDown, CrashBoth}},
      {"full-core", {PrepareFullCore, OfferASteadyLoad}},
      {"burst", {PrepareBurst, BurstFromAStarvedPeer}},
      {"crowd", {PrepareCrowd, CutPowerInACrowd}},
      {"thin-link", {PrepareThinLink, PausePrimaryAmidBursts}},
      {"nat", {PrepareNat, CutPowerBehindANat}},
      {"network-down", {PrepareTwoNetworks, CutPowerWithOneNetworkDown}},
      {"memory-alone", {PrepareMemoryAlone, CutPowerBeforeASlowFirstSync}},
      {"mute-holder", {PrepareOneAddress, MutePrimary}},
      {"rejoin-in-a-storm", {PrepareStormOnAThinLink, RestartPrimary}},
      {"power-cut-in-a-storm", {PrepareWorstStorm, CutPowerAtAnyMoment}},
      {"hiccup", {PreparePeak, TakeAThirdOfTheProcessor}},
      {"late-packets", {PrepareLatePackets, DeposePrimariesWhosePacketsComeLate}},
      {"large-commit", {PrepareLargeCommit, CommitAtOnce}},
  };
  stalls.merge(LongQueues());
  return stalls;
}

}  // namespace hitless::sim
