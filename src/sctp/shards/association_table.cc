#include "sctp/shards/association_table.h"

#include <fmt/core.h>

#include "sctp/containers/pipeline.h"
#include "sctp/receiving/reassembler.h"

namespace hitless::sctp {
namespace {

constexpr size_t kLoansPerTurn = 2048;
// Packets, sends and flushes. To wake threads and wait for them takes as long as so many do.
constexpr size_t kWorthThreads = 96;

// To try a new association's other paths costs a quarter as much as its handshake. In an avalanche the peers would take
// that delay for the round trip, so the trials wait for their turn.
constexpr Duration kBetweenTrials = 250us;
constexpr int kTrialsAtOnce = 4096;

AbortCause CauseOf(const Ending& ending) {
  if (!ending.peers_cause) return {};
  const ByteView all = ending.peers_cause->information;
  const ByteView kept = all.first(std::min(all.size(), AbortCause::kMostInformation));
  return {static_cast<uint16_t>(ending.peers_cause->code), {kept.begin(), kept.end()}};
}

// Not before the fork, since an association that a send names may open meanwhile.
void AddKeys(Sends& sends, const TcbTable& table) {
  const std::span<const AssociationId> ids = sends.ids;
  for (size_t first = 0; first < ids.size(); first += ShardKeys::kPlaces) {
    ShardKeys& keys = sends.keys.emplace_back();
    const size_t count = std::min(ShardKeys::kPlaces, ids.size() - first);
    for (size_t place = 0; place < count; ++place) keys.Put(place, table.ShardKeyOf(ids[first + place]));
  }
}

// For the log. The information is the peer's own bytes, and stays out of it.
std::string Explain(const Ending& ending) {
  if (!ending.peers_cause) return std::string(ending.why);
  return fmt::format("{}, with cause {}", ending.why, static_cast<uint16_t>(ending.peers_cause->code));
}

}  // namespace

AssociationTable::AssociationTable(Common& common, const Outlets& outlets, std::function<void(AssociationId)> on_closed)
    : common_(common), store_(outlets.store), host_(outlets.host), on_closed_(std::move(on_closed)) {
  Shard::Owner& owner = *this;
  for (size_t index = 0; index < outlets.shards(); ++index)
    shards_.push_back(std::make_unique<Shard>(common, outlets, index, owner));
}

// Anybody can forge the address of a packet that has no association's tag, so all such count as one peer.
void AssociationTable::OnHandshakeFault(const Incoming& incoming, const BrokenInvariant& fault) {
  const Tcb* const tcb = common_.store.table().FindByKey(incoming.identity().key());
  if (tcb) return CloseAfterFault(*tcb, fault);
  NoteFault(/*peer=*/"", "a handshake with " + incoming.route.remote.ToString(), fault);
}

void AssociationTable::CloseAfterFault(const Tcb& tcb, const BrokenInvariant& fault) {
  NoteFault(tcb.peer.ToString(), NameOf(tcb), fault);
  ShardFor(tcb.id).Erase(tcb.id);
  constexpr std::string_view kWhy = "the gateway has a bug";
  Close(tcb, {CloseReason::kGatewayFailed, kWhy, Objection{wire::CauseCode::kUserInitiatedAbort},
              /*state_in_doubt=*/tcb.is_up()});
}

// A fault that strikes a second peer may be this process's own, and would go on to end them all. A takeover ends none.
void AssociationTable::NoteFault(const std::string& peer, std::string_view victim, const BrokenInvariant& fault) {
  const bool spreads = std::exchange(last_faulty_peer_, peer).value_or(peer) != peer;
  if (spreads && common_.has_standby) AssertionFailed(fault.what(), __FILE__, __LINE__);
  context().log.Write(Severity::kAlarm, "engine_fault",
                      fmt::format("A bug of the gateway's ends {}. Please report it: {}", victim, fault.what()));
}

const Tcb& AssociationTable::Establish(Image image, CookieStamp cookie_stamp) {
  const AssociationId id = image.control.id;
  image.control.state = State::kEstablished;
  image.control.cookie_stamp = cookie_stamp;
  image.control.peer_cookie = {};
  image.control.opened_at = common_.config.clock_origin + common_.now.time_since_epoch();
  context().work += work::kOpeningOrClosing;
  context().recorder.Record(Opened{std::move(image)});
  const Tcb& tcb = *common_.store.table().Find(id);
  last_trial_at_ = std::max(last_trial_at_, common_.now - kTrialsAtOnce * kBetweenTrials) + kBetweenTrials;
  ShardFor(id).Begin(tcb).PostponeTrials(last_trial_at_);
  ++context().counters.associations_opened;
  context().log.Write(Severity::kInfo, "association_up", fmt::format("Established {}.", NameOf(tcb)));
  return tcb;
}

void AssociationTable::Resume(const Tcb& tcb, Association::Wakening wakening) {
  if (deals_) return ShardFor(tcb.id).DealResumption(tcb.id, wakening);
  ShardFor(tcb.id).Attend(tcb, wakening);
}

void AssociationTable::Send(AssociationId id, sctp::Send send) {
  const Tcb* const tcb = common_.store.table().Find(id);
  HITLESS_ASSERT(tcb != nullptr);
  ShardFor(id).Send(*tcb, std::move(send));
}

void AssociationTable::Send(std::unique_ptr<Sends> sends) {
  if (deals_) return dealt_.sends.push_back(std::move(sends));
  const std::span<const AssociationId> ids = sends->ids;
  const auto with_id = [&](void (Shard::*hint)(AssociationId) const) {
    return [=, this](size_t index) { (ShardFor(ids[index]).*hint)(ids[index]); };
  };
  const auto send = [&](size_t index) {
    const bool takes = store_.Takes(ids[index], sends->application, sends->all[index].stream);
    takes ? Send(ids[index], sends->Make(index)) : sends->Return(index);
    return true;
  };
  Pipeline(ids.size(), send, with_id(&Shard::ExpectLookup), with_id(&Shard::ExpectSend),
           with_id(&Shard::ExpectSendsSlot));
}

void AssociationTable::ExpectPackets(const LookAhead<const Tcb>& tcbs) const {
  for (const Tcb* tcb : tcbs) tcb->PrefetchForPacket();
  for (const auto hint : {&Shard::ExpectPacket, &Shard::ExpectPacketsAssociation, &Shard::ExpectPacketsChunks}) {
    for (const Tcb* tcb : tcbs) (ShardFor(tcb->id).*hint)(*tcb, /*has_sack=*/true);
  }
}

void AssociationTable::Close(const Tcb& tcb, const Ending& ending) {
  // The peer has finished, so whatever has happened since changes nothing.
  if (const auto finished = shut_down_.extract(tcb.id)) return Close(tcb, finished.mapped());
  const AssertionsThrow never(false);
  const AssociationId id = tcb.id;
  HITLESS_ASSERT(!tcb.is_up() || !MayHaveDealt(id));
  if (ending.objection && tcb.state != State::kCookieWait) {
    const Association* const association = Find(id);
    const Route route = RouteOf(tcb, association ? association->paths().Best() : Paths(context(), tcb).Best());
    Bundler(context(), tcb)
        .AddCause(route, wire::ChunkType::kAbort, ending.objection->code, ending.objection->information);
  }
  Report(tcb, ending);
  context().work += work::kOpeningOrClosing;
  if (ending.reason == CloseReason::kShutdown) common_.shutdowns.Add(tcb.identity.key(), common_.now);
  // Nothing is missing if all that is held was only owed.
  if (!tcb.held.empty()) static_cast<void>(Reassembler(context(), tcb).DeliverAllThatIsReady());
  ShardFor(id).Erase(id);
  RecordClose(tcb, context().recorder, ending.reason, ending.state_in_doubt, CauseOf(ending), ending.unconfirmed);
  on_closed_(id);
}

void AssociationTable::ClosePaced(const Tcb& tcb, const Ending& ending) {
  common_.paces.ends.Charge(common_.now, tcb.held.bytes(), tcb.outbound.bytes());
  Close(tcb, ending);
}

// Thousands time out together when a network fails. Any other ending has come with a packet, which the node has paced.
void AssociationTable::OnEnding(const Tcb& tcb, const Ending& ending) {
  if (ending.reason == CloseReason::kShutdown && tcb.held.bytes() > WorkPace::kLongQueue)
    return CloseAfterDeliveries(tcb, ending);
  if (ending.reason != CloseReason::kPeerUnreachable) return Close(tcb, ending);
  if (common_.paces.ends.due_at() <= common_.now) return ClosePaced(tcb, ending);
  timed_out_.emplace(tcb.id, ending);
}

// In this state we send nothing that a peer which has finished would abort, and a successor ends the association
// gracefully too.
void AssociationTable::CloseAfterDeliveries(const Tcb& tcb, const Ending& ending) {
  if (tcb.state != State::kShutdownAckSent) context().recorder.Record(StateChanged{tcb.id, State::kShutdownAckSent});
  shut_down_.emplace(tcb.id, ending);
  common_.owed_deliveries.AddAll(tcb);
}

// A peer that has answered meanwhile keeps its association.
Instant AssociationTable::CloseTimedOut() {
  if (timed_out_.empty() || common_.paces.ends.due_at() > common_.now)
    return timed_out_.empty() ? kNever : common_.paces.ends.due_at();
  while (!timed_out_.empty() && common_.paces.ends.due_at() <= common_.now) {
    const auto first = timed_out_.extract(timed_out_.begin());
    const Association* const association = Find(first.key());
    if (association && association->paths().peer_unreachable()) ClosePaced(association->tcb(), first.mapped());
  }
  return common_.now;  // The user has been flushed already.
}

Instant AssociationTable::DeliverOwed() {
  WorkPace& pace = common_.paces.deliveries;
  OwedDeliveries& all = common_.owed_deliveries;
  if (all.empty() || pace.due_at() > common_.now) return all.empty() ? kNever : pace.due_at();
  while (!all.empty() && pace.due_at() <= common_.now) {
    const OwedDeliveries::Owed owed = all.Pop();
    const Tcb* const tcb = common_.store.table().Find(owed.id);
    if (!tcb) continue;
    const size_t held = common_.store.held_bytes();
    const auto finished = shut_down_.extract(owed.id);
    finished ? Close(*tcb, finished.mapped()) : ShardFor(owed.id).Deliver(*tcb, owed);
    pace.Charge(common_.now, held - common_.store.held_bytes(), 0);
  }
  return common_.now;  // The user has been flushed already.
}

void AssociationTable::Report(const Tcb& tcb, const Ending& ending) const {
  Counters& counters = context().counters;
  if (!tcb.is_up()) {
    context().log.Write(Severity::kWarning, "dial_failed",
                        fmt::format("Could not open {}: {}.", NameOf(tcb), Explain(ending)));
  } else if (ending.reason == CloseReason::kShutdown) {
    ++counters.associations_shut_down;
    context().log.Write(Severity::kInfo, "association_down", fmt::format("Shut down {}.", NameOf(tcb)));
  } else {
    ++counters.associations_failed;
    if (ending.reason == CloseReason::kPeerRestarted) ++counters.peer_restarts;
    if (ending.reason == CloseReason::kProtocolViolation) ++counters.protocol_violations;
    context().log.Write(Severity::kWarning, "association_failed",
                        fmt::format("Lost {}: {}.", NameOf(tcb), Explain(ending)));
  }
}

Instant AssociationTable::LendMemory() {
  constexpr Duration kBetweenReviews = 100ms;
  ReceiveMemory& memory = common_.memory;
  memory.SettleOverdrafts();
  if (const auto [laggard, defaulted] = memory.FindLaggard(common_.now); defaulted) {
    Close(*laggard, {CloseReason::kProtocolViolation, "a message stays unfinished while others wait for its memory",
                     Objection{wire::CauseCode::kOutOfResource}});
    return common_.now;
  } else if (laggard) {
    Attend(*laggard).GiveUpLoan();
  }
  for (size_t made = 0; made < kLoansPerTurn; ++made) {
    const Tcb* const borrower = memory.Lend(common_.now);
    if (!borrower) break;
    Attend(*borrower);
  }
  return memory.has_queue() ? common_.now + kBetweenReviews : kNever;
}

Instant AssociationTable::Flush(Duration linger) {
  if (deals_) {
    RunForked(linger);
  } else {
    for (const auto& shard : shards_) shard->Flush(linger);
  }
  Instant deadline = CloseTimedOut();
  deadline = std::min(deadline, DeliverOwed());
  deadline = std::min(deadline, LendMemory());
  for (const auto& shard : shards_) deadline = std::min(deadline, shard->EndTurn(linger));
  return deadline;
}

void AssociationTable::SetDealing(bool deals) {
  if (deals == deals_ || shards_.size() == 1) return;
  Settle();
  deals_ = deals;
  store_.DeferTo(deals ? shards_.size() : 0);
}

void AssociationTable::Deal(std::unique_ptr<SortedPackets> packets) {
  HITLESS_ASSERT(deals_ && !packets_.is_taken);
  packets_.count += packets->datagrams().size();
  packets_.bytes += packets->bytes();
  packets_.batches.push_back({std::move(packets)});
}

void AssociationTable::Deal(const Datagram& datagram, Arrival arrival) {
  constexpr size_t kUsualRoom = 16 * kKiB;
  if (packets_.batches.empty() || !packets_.batches.back().packets->HasRoomFor(datagram))
    Deal(std::make_unique<SortedPackets>(std::max(kUsualRoom, datagram.packet.size())));
  HITLESS_ASSERT(!packets_.is_taken);
  packets_.batches.back().packets->Add(datagram, arrival);
  ++packets_.count;
  packets_.bytes += datagram.packet.size();
}

bool AssociationTable::MayHaveDealt(AssociationId id) {
  for (; dealt_.marked < dealt_.sends.size(); ++dealt_.marked) {
    for (const AssociationId each : dealt_.sends[dealt_.marked]->ids) dealt_.ids[each.value % dealt_.ids.size()] = true;
  }
  return dealt_.ids[id.value % dealt_.ids.size()];
}

// The packets' work is charged to their own peers, and must not count against whoever has caused this call.
void AssociationTable::Settle() {
  if (!has_dealt()) return;
  absl::InlinedVector<Duration, ShardHost::kMostShards> work;
  for (const auto& shard : shards_) work.push_back(shard->context().work);
  RunForked(std::nullopt);
  for (size_t index = 0; index < shards_.size(); ++index) shards_[index]->context().work = work[index];
}

void AssociationTable::RunForked(std::optional<Duration> linger) {
  size_t work = has_dealt_packets() ? packets_.count : 0;
  for (const auto& sends : dealt_.sends) {
    work += sends->ids.size();
    AddKeys(*sends, store_.table());
  }
  for (const auto& shard : shards_) {
    work += shard->CountWork(linger, kWorthThreads / 2);
    shard->Fork();
  }
  host_->Run(work >= kWorthThreads, [&](size_t index) { shards_[index]->Work(dealt_.sends, packets_, linger); });
  const std::vector<std::unique_ptr<Sends>> sends = std::exchange(dealt_.sends, {});  // Some may be referred.
  if (std::exchange(dealt_.marked, 0) > 0) dealt_.ids.reset();
  if (has_dealt_packets()) {
    for (const auto& shard : shards_) shard->ReportOn(packets_);
    packets_.is_taken = true;
  }
  for (const auto& shard : shards_) shard->Join();
  for (const auto& shard : shards_) shard->DoReferred();
}

}  // namespace hitless::sctp
