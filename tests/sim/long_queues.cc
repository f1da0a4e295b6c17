#include "long_queues.h"

#include "site/gateway.h"

namespace hitless::sim {
namespace {

constexpr size_t kCrowd = 40;

enum class Release { kHolesFill, kPeersAbort, kApplicationAborts, kPeersRestart, kPeersVanish };

// The last peer is the bystander.
void PrepareLongQueues(Plan& plan, KnownStall::Variant /*variant*/) {
  SetPeers(plan, kCrowd + 1, {.streams = 1, .window = 2 * kKiB, .chunks_in_flight = 64, .give_up_after = 1min});
  plan.config.pair.heartbeat_interval = pair::Config().heartbeat_interval;
  plan.config.pair.suspect_after = pair::Config().suspect_after;
  plan.weather[Index(Wire::kPeers)] = {.latency = 100us};
  plan.correspondence = {.largest = 100, .answer_percent = 0};
  plan.between_bursts = 1h;
  for (sctp::Listener& listener : plan.config.sctp.listeners) {
    listener.group.rto_initial = listener.group.rto_min = listener.group.rto_max = 300ms;
    listener.group.association_max_retransmissions = 5;
  }
}

void ForTheCrowd(Site& site, const std::function<void(Peer&, PeerAssociation&)>& action) {
  for (size_t index = 0; index < kCrowd; ++index) {
    Peer& peer = site.peers[index];
    peer.Act([&](PeerAssociation& association) { action(peer, association); });
  }
}

void AwaitStore(Site& site, std::string_view what, const std::function<bool(const sctp::Store&)>& is_done) {
  for (const Instant limit = site.run.now() + 20s; !site.primary() || !is_done(site.primary()->gateway()->store());) {
    site.run.Require(site.run.now() < limit, "{}", what);
    Pass(site, 10ms);
  }
}

void FillSendQueues(Site& site, size_t sends) {
  ForTheCrowd(site, [](Peer&, PeerAssociation& association) { association.SetReading(false); });
  for (size_t round = 0; round < sends; ++round) {
    site.applications().front()->WriteToAll();
    if (round % 10 == 0) Pass(site, 5ms);
  }
  AwaitStore(site, "the send queues do not fill",
             [&](const sctp::Store& store) { return store.outbound_bytes() > kCrowd * sends * sctp::Charge(1); });
}

void HoldBehindHoles(Site& site, size_t chunks, size_t size) {
  ForTheCrowd(site, [&](Peer& peer, PeerAssociation& association) {
    association.SetWithholding(true);
    for (size_t count = 0; count <= chunks; ++count)
      association.Queue(site.ledger.WriteInbound(peer.conversation(), {.size = size}));
  });
  AwaitStore(site, "nothing waits behind the holes",
             [&](const sctp::Store& store) { return store.held_bytes() >= kCrowd * chunks * sctp::Charge(size); });
}

// The followers then lack the queues.
void BeginSnapshots(Site& site) {
  Machine& standby = site.MateOf(*site.primary());
  site.KillGateway(standby);
  standby.disk.Remove(0, UINT64_MAX);
  Pass(site, 500ms);
  site.Start(standby);
  while (standby.gateway()->store().associations() == 0) Pass(site, 1ms);
}

void Hoard(Site& site, Release release) {
  if (release == Release::kHolesFill) return HoldBehindHoles(site, 600, 1000);
  if (release == Release::kPeersVanish) return HoldBehindHoles(site, 1500, 100);
  FillSendQueues(site, release == Release::kPeersAbort ? 10'000 : 3000);
  if (release == Release::kApplicationAborts) HoldBehindHoles(site, 600, 1000);
  if (release != Release::kPeersAbort) BeginSnapshots(site);
}

void LetGo(Site& site, Release release) {
  switch (release) {
    case Release::kHolesFill:
      return ForTheCrowd(site, [](Peer&, PeerAssociation& association) { association.SetWithholding(false); });
    case Release::kPeersAbort:
      return ForTheCrowd(site, [](Peer&, PeerAssociation& association) { association.Abort(); });
    case Release::kApplicationAborts:
      return site.applications().front()->AbortAllBut(site.peers.back().profile().port);
    case Release::kPeersRestart:
      for (size_t index = 0; index < kCrowd; ++index) site.peers[index].Restart();
      return;
    case Release::kPeersVanish:
      site.circumstances.single_faults = false;
      ForTheCrowd(site, [](Peer&, PeerAssociation& association) { association.FallSilent(); });
      return site.applications().front()->WriteToAll();  // So they all time out together.
  }
}

// It sends all the while.
void WatchBystander(Site& site, Duration longest_wait) {
  Peer& bystander = site.peers.back();
  const Conversation conversation = bystander.conversation();
  const auto holds_nothing = [&] {
    const sctp::Store& store = site.primary()->gateway()->store();
    return store.held_bytes() == 0 && store.outbound_bytes() == 0;
  };
  for (const Instant limit = site.run.now() + 20s; !site.primary() || !holds_nothing(); Pass(site, 5ms)) {
    site.run.Require(site.run.now() < limit, "the long queues stay");
    bystander.Act([&](PeerAssociation& association) { association.Queue(site.ledger.WriteInbound(conversation, {})); });
    const Instant sent_at = site.run.now();
    for (; bystander.conversation() == conversation && bystander.association()->queued() > 0; Pass(site, 1ms))
      site.run.Require(site.run.now() < sent_at + longest_wait, "a bystander waits behind the others' long queues");
    site.run.Require(bystander.conversation() == conversation, "a bystander has lost its association");
  }
}

template <Release kRelease, int kLogIsLateByMs = 0>
void ReleaseLongQueues(Site& site, KnownStall::Variant /*variant*/) {
  site.circumstances.timed = false;
  AwaitStore(site, "the crowd does not connect",
             [](const sctp::Store& store) { return store.associations() > kCrowd; });
  Pass(site, 500ms);
  Hoard(site, kRelease);
  // The crowd stands for one that is so many times larger.
  for (Machine* machine : site.machines) machine->processor.slowdown = kRelease == Release::kHolesFill ? 20 : 2;
  LetGo(site, kRelease);
  site.fabric.weather(Wire::kLink).streams_wait_until = site.run.now() + kLogIsLateByMs * 1ms;
  // Half of the time that all the holes take, or what a peer with carrier timers bears.
  WatchBystander(site, kRelease == Release::kHolesFill ? 70ms : 500ms);
  for (Machine* machine : site.machines) machine->processor.slowdown = 0;
  if (kRelease == Release::kPeersVanish) LetGo(site, Release::kPeersRestart);
}

void PrepareOneHugeQueue(Plan& plan, KnownStall::Variant variant) {
  PrepareLongQueues(plan, variant);
  plan.peers.resize(1);
  plan.correspondence.largest = 20'000;
  for (sctp::Listener& listener : plan.config.sctp.listeners) listener.group.send_buffer = 64 * kMiB;
}

void EndOneHugeQueue(Site& site, KnownStall::Variant /*variant*/) {
  site.circumstances.timed = false;
  Pass(site, 1s);
  Peer& peer = site.peers.front();
  peer.Act([](PeerAssociation& association) { association.SetReading(false); });
  AwaitStore(site, "the send queue does not fill", [&](const sctp::Store& store) {
    site.applications().front()->Write(100);
    return store.outbound_bytes() >= 32 * kMiB;
  });
  BeginSnapshots(site);
  peer.Act([](PeerAssociation& association) { association.Abort(); });
  Pass(site, 1s);
}

}  // namespace

std::map<std::string, KnownStall> LongQueues() {
  return {{"holes-fill", {PrepareLongQueues, ReleaseLongQueues<Release::kHolesFill>}},
          {"peers-abort", {PrepareLongQueues, ReleaseLongQueues<Release::kPeersAbort>}},
          {"application-aborts", {PrepareLongQueues, ReleaseLongQueues<Release::kApplicationAborts>}},
          {"peers-restart", {PrepareLongQueues, ReleaseLongQueues<Release::kPeersRestart>}},
          {"late-ends", {PrepareLongQueues, ReleaseLongQueues<Release::kPeersRestart, 25>}},
          {"huge-queue", {PrepareOneHugeQueue, EndOneHugeQueue}},
          {"peers-vanish", {PrepareLongQueues, ReleaseLongQueues<Release::kPeersVanish>}}};
}

}  // namespace hitless::sim
