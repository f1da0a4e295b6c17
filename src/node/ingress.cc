#include "node/ingress.h"

#include "sctp/context/work.h"
#include "sctp/standby.h"

namespace hitless::node {
namespace {

// By so many the queue shrinks. They are few at first, so that after a takeover the first commits do not wait for the
// whole replay. They double with each turn, because the SACKs for those commits queue up behind it.
constexpr size_t kFewestQueuedPacketsPerTurn = 128;
constexpr size_t kMostQueuedPacketsPerTurn = 1024;
constexpr int kQueuedPacketsSortedPerTurn = 4096;  // with those that only move to their sender's own queue
// The last fragment of a message releases all its others, which are restated first to each follower that lacks them.
// This also bounds what the packets that fill small holes release. See sctp::WorkPace for the large ones.
constexpr size_t kAssembledPerTurn = 512 * kKiB;
// A report of the load costs as much as a small packet does, and its limits are far coarser than this.
constexpr size_t kBytesBetweenReports = 4 * kKiB;
// INIT ACKs wait in the gate, so more of them would only make a later burst of cookies.
constexpr Duration kLongCommit = 50ms;

// Each fork waits for its slowest core. So one takes all the packets of a long round, if the reserves cover them.
size_t MostToDeal(const Config& config) {
  constexpr size_t kPerShard = 192 * kKiB;
  constexpr size_t kTimesAsMuchMemory = 32;  // A reserve is a quarter of its budget.
  size_t least = std::min(config.sctp.receive_memory, config.sctp.peer_limits.receive_memory.value_or(SIZE_MAX));
  for (const sctp::NamedPeer& peer : config.sctp.peers)
    least = std::min(least, peer.limits.receive_memory.value_or(least));
  return std::max(std::min(kPerShard * config.shards, least / kTimesAsMuchMemory), sctp::DealtPackets::kAlwaysCovered);
}

}  // namespace

void Ingress::OnPacket(const sctp::Datagram& datagram) {
  if (const auto arrival = ArrivalOfDirect(datagram)) Receive(datagram, *arrival);
}

// With shadowing we hear the heartbeats to the mate's address too, which the mate answers.
std::optional<sctp::Arrival> Ingress::ArrivalOfDirect(const sctp::Datagram& datagram) const {
  if (!sctp::IsLoneHeartbeat(datagram)) return sctp::Arrival::kDirect;
  if (context_.steering.shadows() && !egress_.IsOwn(datagram.route.local) && egress_.MateServes() &&
      !egress_.IsMateCutOff()) {
    return sctp::Arrival::kAnsweredByStandby;
  }
  // The peer would take the pause for the round trip, and be as slow to resend whatever it loses next.
  return context_.ReadsWhatWaited() ? std::nullopt : std::optional(sctp::Arrival::kDirect);
}

bool Ingress::TakesBatch(const sctp::SortedPackets& packets) const {
  return engine_.deals() && queued_.empty() && wants_input() && !keep_alive_.is_active() &&
         packets.bytes() <= most_to_deal_;
}

void Ingress::OnBatch(std::unique_ptr<sctp::SortedPackets> packets) {
  received_at_ = context_.watch.awake();
  sctp::SortedPackets::ForEach(packets->unusual(), [&](size_t index) {
    const auto arrival = ArrivalOfDirect(packets->datagrams()[index]);
    arrival ? packets->SetArrival(index, *arrival) : packets->Drop(index);
    context_.counters.heartbeats_answered_by_mate += arrival == sctp::Arrival::kAnsweredByStandby;
  });
  const size_t bytes = packets->bytes();
  MakeRoomToDeal(bytes);
  engine_.Deal(std::move(packets));
  NoteBytes(bytes);
}

void Ingress::Receive(const sctp::Datagram& datagram, sctp::Arrival arrival) {
  received_at_ = context_.watch.awake();
  if (keep_alive_.is_active() && arrival != sctp::Arrival::kAnsweredByStandby && arrival != sctp::Arrival::kReplayed) {
    const KeepAlive::Answer answer = keep_alive_.OnPacket(datagram);
    if (answer == KeepAlive::Answer::kHeartbeatAck) arrival = sctp::Arrival::kAnsweredByStandby;
    // Its SACK is in the gate, or is yet to be made. Thousands more would only hold up that one.
    if (answer == KeepAlive::Answer::kCookieAck && !wants_input() && sctp::IsStale(store_, datagram)) return;
  }
  context_.counters.heartbeats_answered_by_mate += arrival == sctp::Arrival::kAnsweredByStandby;
  queued_.empty() && wants_input() ? Admit(datagram, arrival) : Queue(datagram, arrival);
}

void Ingress::Admit(const sctp::Datagram& datagram, sctp::Arrival arrival) {
  if (!engine_.deals()) return shares_.Offer(context_.watch.now(), datagram, arrival);
  MakeRoomToDeal(datagram.packet.size());
  engine_.Deal(datagram, arrival);
  NoteBytes(datagram.packet.size());
}

void Ingress::Queue(const sctp::Datagram& datagram, sctp::Arrival arrival) {
  ++queued_this_turn_;
  context_.counters.packets_shed += queued_.Push(context_.watch.awake(), datagram, arrival);
}

void Ingress::MakeRoomToDeal(size_t bytes) {
  if (engine_.dealt_packet_bytes() + bytes > most_to_deal_) engine_.Settle();
  ProcessLeft();
}

// They have been given room already. An association that they wake must be flushed, which needs another turn.
Instant Ingress::ProcessLeft() {
  if (!engine_.dealt_packets().is_taken) return kNever;
  const Instant now = context_.watch.now();
  const sctp::DealtPackets dealt = engine_.CollectPackets();
  if (dealt.evidence != sctp::Evidence::kNone) context_.peers.OnPacket();
  for (const auto& debtor : dealt.debtors) shares_.Collect(now, debtor);
  Instant deadline = kNever;
  for (const auto& [packets, left] : dealt.batches) {
    sctp::SortedPackets::ForEach(left, [&, &packets = *packets](size_t index) {
      const sctp::Datagram& datagram = packets.datagrams()[index];
      const sctp::Arrival arrival = packets.arrival(index);
      HasSpentTurn() ? Queue(datagram, arrival) : shares_.Offer(now, datagram, arrival);
      deadline = now;
    });
  }
  return deadline;
}

PacketQueue Ingress::TakeUnprocessed() {
  PacketQueue unprocessed = std::move(queued_).TakeAll();
  if (!engine_.dealt_packets().is_taken) return unprocessed;
  for (const auto& [packets, left] : engine_.dealt_packets().batches) {
    sctp::SortedPackets::ForEach(left, [&, &packets = *packets](size_t index) {
      unprocessed.Push(context_.watch.awake(), packets.datagrams()[index], packets.arrival(index));
    });
  }
  return unprocessed;
}

Duration Ingress::Process(const sctp::Datagram& datagram, sctp::Arrival arrival) {
  const std::optional<CostlyPackets::Name> costly = CostlyPackets::NameOf(store_, datagram);
  if (!costly || (costly_.empty() && engine_.paces().ends.due_at() <= context_.watch.now()))
    return Take(datagram, arrival, costly.has_value());
  if (!datagram.IsIntact()) return Take(datagram, arrival, /*is_costly=*/false);  // It must not stand for a repeat.
  context_.counters.packets_shed += !costly_.Push(context_.watch.awake(), *costly, datagram, arrival);
  return sctp::work::kPacket;
}

Duration Ingress::Take(const sctp::Datagram& datagram, sctp::Arrival arrival, bool is_costly) {
  const Duration work_before = engine_.work();
  const size_t held = store_.held_bytes(), outbound = store_.outbound_bytes();
  const sctp::Evidence evidence = engine_.OnPacket(context_.watch.now(), datagram, arrival);
  if (arrival == sctp::Arrival::kDirect && evidence != sctp::Evidence::kNone) context_.peers.OnPacket();
  const size_t assembled = held - std::min(held, store_.held_bytes());
  if (is_costly) {
    const size_t returned = outbound - std::min(outbound, store_.outbound_bytes());
    engine_.paces().ends.Charge(context_.watch.now(), assembled, returned);
  } else {
    assembled_this_turn_ += assembled;
  }
  NoteBytes(datagram.packet.size(), assembled);
  return engine_.work() - work_before;
}

// An association that they wake must be flushed, which the rest of the turn does.
void Ingress::TakeCostly() {
  while (context_.load.pace().processes_packets && CostlyDueAt() <= context_.watch.now()) {
    const PacketQueue::Entry entry = costly_.Pop();
    Take({entry.route, entry.packet}, entry.arrival, /*is_costly=*/true);
  }
}

void Ingress::NoteBytes(size_t read, size_t assembled) {
  context_.load.OnPacketProcessed(read);
  unreported_bytes_ += read + assembled;
  if (unreported_bytes_ < kBytesBetweenReports) return;
  unreported_bytes_ = 0;
  report_load_();
}

uint64_t Ingress::packets_admitted() const {
  const sctp::DealtPackets& dealt = engine_.dealt_packets();
  return context_.counters.sctp.packets_received + (dealt.is_taken ? 0 : dealt.count);
}

void Ingress::OnRelayed(const link::Relay& relay) {
  if (!context_.load.pace().takes_relays) return void(++context_.counters.packets_shed);
  // A peer stays on a path for as long as some of its packets get through.
  if (context_.mate.stutters() && HasOtherWay(relay.datagram)) return;
  if (engine_.deals()) return Receive(relay.datagram, ArrivalOf(relay));
  Encoder{relayed_}(relay);
  if (++relayed_count_ == sctp::kLookAhead) ReceiveRelayed();
}

void Ingress::OnRelayed(const link::Relays& relays) {
  if (!context_.load.pace().takes_relays) return void(context_.counters.packets_shed += relays.datagrams.size());
  const bool are_alike = engine_.deals() && !context_.mate.stutters() && !context_.steering.shadows();
  if (are_alike && relays.datagrams.size() <= sctp::SortedPackets::kMostPackets) {
    size_t room = 0;
    for (const sctp::Datagram& datagram : relays.datagrams) room += datagram.packet.size();
    auto packets = std::make_unique<sctp::SortedPackets>(room);
    for (const sctp::Datagram& datagram : relays.datagrams) packets->Add(datagram, sctp::Arrival::kRelayed);
    if (packets->unusual() == 0 && TakesBatch(*packets)) return OnBatch(std::move(packets));
  }
  for (const sctp::Datagram& datagram : relays.datagrams) OnRelayed(link::Relay{datagram});
}

bool Ingress::HasOtherWay(const sctp::Datagram& relayed) const {
  const sctp::Tcb* const tcb = sctp::AddresseeOf(store_, relayed);
  return tcb && tcb->steering.HasReached(context_.config.pair.side) &&
         context_.verdict.ReachesAllPeers(context_.config.pair.side);
}

sctp::Arrival Ingress::ArrivalOf(const link::Relay& relay) const {
  if (relay.answered) return sctp::Arrival::kAnsweredByStandby;
  if (relay.late) return sctp::Arrival::kReplayed;
  // A duplicate from an address that we do not hear is the peer's own repeat, and needs its SACK.
  const bool may_have_heard =
      context_.steering.shadows() && !context_.peers.IsSilent(context_.config.pair.side, relay.datagram.route.remote);
  return may_have_heard ? sctp::Arrival::kOverheard : sctp::Arrival::kRelayed;
}

void Ingress::ReceiveRelayed() {
  absl::InlinedVector<sctp::Datagram, sctp::kLookAhead> datagrams;
  absl::InlinedVector<sctp::Arrival, sctp::kLookAhead> arrivals;
  for (Decoder decoder(relayed_); relayed_count_ > 0; --relayed_count_) {
    link::Relay relay;
    decoder(relay);
    datagrams.push_back(relay.datagram);
    arrivals.push_back(ArrivalOf(relay));
  }
  engine_.Expect(datagrams);
  for (size_t i = 0; i < datagrams.size(); ++i) Receive(datagrams[i], arrivals[i]);
  relayed_.clear();
}

Instant Ingress::ProcessQueued() {
  report_load_();
  if (engine_.deals()) most_to_deal_ = MostToDeal(context_.config);
  engine_.SetPeersSlice(shares_.peers_slice());
  ProcessLeft();
  ReceiveRelayed();
  // Output leaves at the end of a turn. What a sync has just allowed must not wait for a thousand more packets.
  const bool has_synced = std::exchange(wal_syncs_seen_, context_.log.wal_syncs) != context_.log.wal_syncs;
  if (std::exchange(took_queued_, false) && has_synced) return context_.watch.now();
  TakeCostly();
  while (wants_input() && shares_.ServeOne(context_.watch.now())) took_queued_ = true;
  queued_per_turn_ =
      queued_.empty() ? 0 : std::clamp(2 * queued_per_turn_, kFewestQueuedPacketsPerTurn, kMostQueuedPacketsPerTurn);
  const uint64_t enough = packets_admitted() + queued_per_turn_ + std::exchange(queued_this_turn_, 0);
  for (int count = 0; !queued_.empty() && wants_input(); ++count, queued_.Pop()) {
    if (packets_admitted() >= enough || count == kQueuedPacketsSortedPerTurn) return context_.watch.now();
    if (count % sctp::kLookAhead == 0) engine_.Expect(queued_.Upcoming());
    MakeRoomToDeal(UINT16_MAX);  // That may add to the queue, so it must not happen while the entry is in use.
    const PacketQueue::Entry& entry = queued_.front();
    took_queued_ = true;
    Admit({entry.route, entry.packet}, entry.arrival);
  }
  return kNever;
}

Instant Ingress::EndTurn(Duration gate_shut_for) {
  if (context_.load.pace().processes_packets) had_room_at_ = context_.watch.awake();
  const AwakeTime kept_since = std::min(had_room_at_, queued_.oldest());
  keep_alive_.Note(gate_shut_for, context_.watch.AwakeSince(kept_since));
  assembled_this_turn_ = 0;
  engine_.OnLateness(context_.watch.now(), PacketsWait() + context_.load.host().threads_wait + gate_shut_for);
  shares_.SetBehind(context_.load.pace().defers_inits || gate_shut_for >= kLongCommit);
  const Instant deferred_due = shares_.EndTurn(context_.watch.now(), context_.load.pace().congested);
  if (!wants_input()) return kNever;
  return queued_.empty() ? std::min(deferred_due, std::max(CostlyDueAt(), context_.watch.now())) : context_.watch.now();
}

Duration Ingress::PacketsWait() const {
  const Duration here = queued_.empty() ? 0s : context_.watch.AwakeSince(queued_.oldest());
  return std::max(here, context_.load.packets_wait());
}

bool Ingress::keeps_up() const {
  constexpr Duration kRecently = 20ms;
  return queued_.empty() && wants_input() && !context_.load.is_late() &&
         context_.watch.AwakeSince(received_at_) < kRecently;
}

bool Ingress::HasSpentTurn() const { return assembled_this_turn_ >= kAssembledPerTurn; }

}  // namespace hitless::node
