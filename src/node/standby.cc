#include "node/standby.h"

#include "base/overloaded.h"
#include "base/promise.h"
#include "sctp/context/work.h"
#include "sctp/standby.h"
#include "sctp/types/addresses.h"
#include "wire/packet.h"

namespace hitless::node {
namespace {

using pair::Network;

// A packet that reached us this long before the primary last said that it keeps up is taken to be in the log.
constexpr Duration kTailMargin = 40ms;
// The tail is compared with the log once its packets are so old, and in portions that are worth a fork.
constexpr Duration kSiftAfter = kTailMargin / 2;
constexpr Duration kSiftEvery = 2ms;
constexpr Duration kLongestTail = kPromisedStall;  // as long as a peer might wait
// Of a primary that keeps up. If it is further behind, a takeover only takes longer.
constexpr Duration kUsualLag = 5ms;
constexpr Duration kBusyLag = 30ms;  // more, of one whose commits and sending wait for its cores
// We may read a packet this much later than the batch that has its facts.
constexpr Duration kReadingSkew = 1ms;

// So that one stranger takes no more than about 25 Mbit/s of the link.
constexpr Duration kStrangersByte = 30ns;
constexpr int kMissedPerTurn = 256;
constexpr Duration kRedialAfter = 20ms;
constexpr Duration kSessionTimeout = 1s;
constexpr Duration kReturnToLinkAfter = 2s;

// On the wire, this tells what a follower sends for its primary from what a stale primary would send by the same port,
// and in which epoch it was made. It can still be read after seven routers.
uint8_t HopLimitOfForwarded(Epoch epoch) { return static_cast<uint8_t>(255 - 8 * (epoch.value % 16)); }

}  // namespace

Standby::Standby(Context& context, LocalLog& local, std::optional<Session> session, EarlierCopies earlier)
    : context_(context),
      local_(local),
      term_(context.membership.term()),
      session_(session),
      session_worked_at_(context.watch.awake()),
      link_failed_at_(context.watch.awake()),
      earlier_(earlier),
      empty_(context.membership.role() == pair::Role::kCatchingUp),
      shares_(
          replica_.associations, context.counters, context.environment,
          [this](const sctp::Datagram& datagram, sctp::Arrival arrival) {
            return Take(datagram, /*kept=*/arrival == sctp::Arrival::kReplayed);
          },
          static_cast<int>(context.config.shards)) {}

void Standby::Expect(std::span<const sctp::Datagram> datagrams) const {
  sctp::Expect(replica_.associations, datagrams);
}

// A peer's packet is kept at once, since a successor sorts them by sender again. A stranger's only if it gets its turn.
void Standby::OnPacket(const sctp::Datagram& datagram) {
  const std::optional<sctp::Evidence> evidence = sctp::Examine(replica_.associations, datagram);
  if (!evidence) {
    ++context_.counters.packets_rejected;
    return;
  }
  // It may have waited here for seconds. The peer would take that for the round trip, return to this path, and be as
  // slow to resend whatever it then loses on it. Without an answer it only asks again, or resends and takes no sample.
  if (context_.ReadsWhatWaited() &&
      (sctp::IsLoneHeartbeat(datagram) || sctp::HasNewData(replica_.associations, datagram)))
    return;
  if (evidence == sctp::Evidence::kPeer && ShouldDriveAway(datagram)) return;
  if (evidence == sctp::Evidence::kPeer) {
    context_.peers.OnPacket();
    if (!IsDoneOnceAnswered(datagram)) Keep(datagram);
    return shares_.Offer(context_.watch.now(), datagram, sctp::Arrival::kReplayed);
  }
  if (NeedsRelay(datagram)) return shares_.Offer(context_.watch.now(), datagram, sctp::Arrival::kDirect);
  // The primary has this one too. If it waited out an avalanche here, a successor would answer it seconds late.
  shares_.OfferOnce(context_.watch.now(), datagram, sctp::Arrival::kDirect);
}

void Standby::OnBatch(std::unique_ptr<sctp::SortedPackets> packets) {
  const sctp::SortedPackets::Set all = packets->OfShard(0, 1);
  arrived_.push_back({context_.watch.awake(), std::move(packets), all});
}

// The fork takes the routine packets, if this is a routine moment. The others follow them one by one.
void Standby::TakeBatches() {
  const AwakeTime awake = context_.watch.awake();
  const bool is_routine = linked() && !context_.ReadsWhatWaited() && !MayDriveAway();
  const size_t due =
      awake >= sifted_at_ + kSiftEvery ? tail_.BatchesBefore(awake - kSiftAfter - context_.mate.distance()) : 0;
  if (due > 0) sifted_at_ = awake;
  const auto needs_relay = [this](const sctp::Datagram& datagram) { return NeedsRelay(datagram); };
  for (RelayFork::Task& task :
       fork_.Run(std::span(arrived_).first(is_routine ? arrived_.size() : 0), needs_relay, tail_, due)) {
    if (task.relayed > 0) relayed_at_ = awake;
    Append(relays_, task.relays.Take());
    relay_count_ += std::exchange(task.relayed, 0);
    for (const auto& [debtor, work] : std::exchange(task.debts, {})) {
      debtor->unpaid_work += work;
      shares_.Collect(context_.watch.now(), debtor);
    }
  }
  for (Tail::Batch& batch : std::exchange(arrived_, {})) {
    if (!is_routine) batch.kept = 0;
    if (batch.kept != 0) context_.peers.OnPacket();
    const sctp::SortedPackets& packets = *batch.packets;
    const sctp::SortedPackets::Set left = packets.OfShard(0, 1) & ~batch.kept;
    batch.arrived_at = awake;
    tail_.Keep(std::move(batch));
    sctp::SortedPackets::ForEach(left, [&](size_t index) { OnPacket(packets.datagrams()[index]); });
  }
}

bool Standby::IsToUs(const sctp::Datagram& datagram) const {
  return !context_.steering.shadows() ||
         sctp::SideOf(context_.config.sctp, datagram.route.local) == context_.config.pair.side;
}

bool Standby::MayAnswer(const sctp::Datagram& datagram) const {
  return linked() && IsToUs(datagram) && context_.membership.fence() > context_.watch.now();
}

// Neither the primary nor a successor needs such a packet. Only a standby's copy is recent enough to tell.
bool Standby::IsDoneOnceAnswered(const sctp::Datagram& datagram) const {
  return sctp::IsHeartbeatWithoutNews(context_.config.sctp, replica_.associations, datagram) && MayAnswer(datagram) &&
         context_.membership.role() == pair::Role::kStandby;
}

bool Standby::NeedsRelay(const sctp::Datagram& datagram) const {
  return !context_.steering.shadows() ||
         overhearing_.Relays(datagram, IsToUs(datagram),
                             context_.peers.IsSilent(Other(context_.config.pair.side), datagram.route.remote));
}

// A peer stays on a path for as long as some of its packets get through, and waits out a timeout for each that does
// not. So a machine that half works plays dead, to those who have the primary's address to turn to. With adoption it
// has its address only for a trial, in which the verdict may be stale.
bool Standby::MayDriveAway() const {
  const Side self = context_.config.pair.side;
  return !context_.steering.both_adopt() && context_.verdict.Fails(self, pair::Check::kLoss) &&
         context_.verdict.ReachesAllPeers(Other(self));
}

bool Standby::ShouldDriveAway(const sctp::Datagram& datagram) const {
  if (!MayDriveAway()) return false;
  const sctp::Tcb* const tcb = sctp::AddresseeOf(replica_.associations, datagram);
  return tcb && tcb->steering.HasReached(Other(context_.config.pair.side));
}

Duration Standby::Take(const sctp::Datagram& datagram, bool kept) {
  if (!kept) Keep(datagram);
  const bool shadowing = context_.steering.shadows();
  if (!linked()) {
    if (!shadowing && (MayHaveNewData(datagram) || sctp::IsLoneHeartbeat(datagram))) {
      KeepAsMissed(datagram);
      owes_missed_ = true;
    }
    return sctp::work::kPacket;
  }
  const auto answer =
      MayAnswer(datagram) ? sctp::AnswerHeartbeat(replica_.associations, datagram, answer_) : std::nullopt;
  if (answer) {
    context_.environment.SendPacket(*answer);
    ++context_.counters.heartbeats_answered;
  }
  if (answer ? !shadowing && !IsDoneOnceAnswered(datagram) : NeedsRelay(datagram)) Relay(datagram, answer.has_value());
  if (!kept) return sctp::work::kPacket + sctp::work::kPacketSent + kStrangersByte * datagram.packet.size();
  return sctp::work::kPacket + sctp::work::kByte * datagram.packet.size() + (answer ? sctp::work::kPacketSent : 0s);
}

void Standby::Relay(const sctp::Datagram& datagram, bool answered) {
  AppendRecord(relays_, link::Relay{datagram, answered});
  ++relay_count_;
  relayed_at_ = context_.watch.awake();
  if (!context_.load.pace().heavy) SendRelays();
}

void Standby::SendRelays() {
  if (relays_.empty()) return;
  const bool relayed = linked() && context_.link.OfferAll(session_->connection, relays_, last_batches_.bytes());
  (relayed ? context_.counters.packets_relayed : context_.counters.packets_shed) += std::exchange(relay_count_, 0);
  relays_.Pop(relays_.size());
}

// The packet has passed the primary's gate, and must still pass our fence.
void Standby::Forward(const link::Emit& emit) {
  if (emit.epoch != term_.epoch || handed_over_) return;
  sctp::Datagram datagram = emit.datagram;
  datagram.hop_limit = HopLimitOfForwarded(emit.epoch);
  context_.environment.SendPacket(datagram);
  if (context_.steering.shadows()) overhearing_.OnForwarded(context_.watch.now(), datagram);
}

void Standby::Forward(const link::Sacks& sacks) {
  if (sacks.epoch != term_.epoch || handed_over_ || sacks.datagrams.empty()) return;
  const auto list = std::make_shared<sctp::PacketList>();
  list->local = sacks.datagrams.front().route.local;
  list->transport = sacks.datagrams.front().route.transport;
  list->Reserve(sacks.datagrams.size());
  for (sctp::Datagram datagram : sacks.datagrams) {
    datagram.hop_limit = HopLimitOfForwarded(sacks.epoch);
    list->AddCopy(datagram, forwarded_);
  }
  list->bytes = forwarded_.Take();
  context_.environment.SendPackets(list);
}

void Standby::TrimTail() {
  const AwakeTime awake = context_.watch.awake();
  if (!linked() || !context_.mate.node_status().keeps_up) return tail_.Expire(awake - kLongestTail, [](const auto&) {});
  const bool shadowing = context_.steering.shadows();
  tail_.Expire(awake - context_.mate.silence() - kTailMargin, [&](const sctp::Datagram& datagram) {
    if (!sctp::HasNewData(replica_.associations, datagram)) return;
    if (shadowing) Relay(datagram, /*answered=*/false);
    KeepAsMissed(datagram);  // Its relay may be stuck in a session that will be given up.
  });
}

Duration Standby::UsualLag() const { return kUsualLag + context_.mate.distance(); }

// A peer mostly sends such DATA again by itself. But usrsctp waits two seconds if its INIT was repeated, and aborts a
// close that takes that long. Once we are in sync, the replica shows what the primary still lacks.
bool Standby::RelayMissed() {
  missed_.DropBefore(context_.watch.awake() - kLongestTail);
  if (!owes_missed_ || !linked() || context_.membership.role() != pair::Role::kStandby) return false;
  for (int count = 0; count < kMissedPerTurn && !missed_.empty(); ++count, missed_.Pop()) {
    const sctp::Datagram datagram{missed_.front().route, missed_.front().packet};
    const bool is_young = missed_.front().arrived_at >= context_.watch.awake() - kLatestAnswer;
    // It had reached us as the primary, and has had no effect.
    const bool is_left_over = missed_.front().arrival != sctp::Arrival::kReplayed && !sctp::IsLoneHeartbeat(datagram);
    if (!is_left_over && !sctp::HasNewData(replica_.associations, datagram) && !(is_young && ConfirmsUs(datagram)))
      continue;
    if (!context_.link.Offer(session_->connection, link::Relay{.datagram = datagram, .late = true})) return false;
    ++context_.counters.packets_relayed;
  }
  return owes_missed_ = !missed_.empty();
}

bool Standby::MayHaveNewData(const sctp::Datagram& datagram) const {
  if (replica_.whole || context_.steering.shadows()) return sctp::HasNewData(replica_.associations, datagram);
  return sctp::HasData(datagram);
}

// A session that has ended may have taken relays with it.
void Standby::MissRelayed() {
  tail_.ForEachUntil(relayed_at_, [&](const sctp::Datagram& datagram) {
    if (MayHaveNewData(datagram)) KeepAsMissed(datagram);
  });
}

PacketQueue Standby::TakeMissed() {
  for (const Tail::Batch& batch : std::exchange(arrived_, {}))
    batch.ForEach([this](const sctp::Datagram& datagram) { KeepUntilLinked(context_, datagram, missed_); });
  MissRelayed();
  return std::exchange(missed_, {});
}

void Standby::KeepUntilLinked(const Context& context, const sctp::Datagram& datagram, PacketQueue& missed) {
  const bool is_wanted_data = sctp::HasData(datagram) && !context.steering.shadows() && !context.ReadsWhatWaited();
  if (!is_wanted_data && !sctp::IsLoneHeartbeat(datagram)) return;
  missed.DropBefore(context.watch.awake() - kLongestTail);
  missed.Push(context.watch.awake(), datagram, sctp::Arrival::kReplayed);
}

// The peer's first heartbeat to our address. It sends no DATA here before one has been answered (RFC 9260, 5.4).
bool Standby::ConfirmsUs(const sctp::Datagram& datagram) const {
  const sctp::Tcb* const tcb = sctp::AddresseeOf(replica_.associations, datagram);
  return tcb && !tcb->steering.HasReached(context_.config.pair.side) && sctp::IsLoneHeartbeat(datagram);
}

bool Standby::linked() const {
  return session_ && context_.link.IsOpen(session_->connection) && context_.mate.WorksBothWays(session_->network);
}

void Standby::OnLinkOpened(ConnectionId id) {
  if (move_ && move_->to.connection == id) {
    move_->acknowledged = acknowledged_;
    return SendHello(move_->to, acknowledged_, /*moves=*/true);
  }
  if (!session_ || session_->connection != id) return context_.link.Close(id);
  SendHello(*session_, applied_, /*moves=*/false);
  OnSessionBegan(applied_);
}

void Standby::SendHello(const Session& session, replication::Position position, bool moves) {
  context_.link.Send(session.connection, link::Hello{.follower = context_.membership.self().incarnation,
                                                     .lineage = term_.lineage,
                                                     .epoch = term_.epoch,
                                                     .network = session.network,
                                                     .empty = empty_,
                                                     .position = position,
                                                     .moves = moves});
}

void Standby::OnSessionBegan(replication::Position acknowledged) {
  acknowledged_ = acknowledged;
  disk_.OnConnected();
  owes_holdings_ = true;
  MissRelayed();
  owes_missed_ = true;
}

void Standby::OnLinkClosed(ConnectionId id) {
  if (move_ && move_->to.connection == id) return AbandonMove();
  if (!session_ || session_->connection != id) return;
  // The primary closes the old connection as it takes the new one, and either news may come first.
  if (move_ && context_.link.IsOpen(move_->to.connection) && !handed_over_) return FinishMove();
  AbandonMove();
  session_.reset();
}

bool Standby::OnLinkMessage(ConnectionId id, const link::Message& message) {
  if (move_ && move_->to.connection == id) FinishMove();
  if (!session_ || session_->connection != id) return false;
  bool sound = true;
  std::visit(Overloaded{
                 [&](const link::Facts& batch) { sound = Apply(batch); },
                 [&](const link::OnDisk& report) { disk_.OnReport(report); },
                 [&](const link::Emit& emit) { Forward(emit); },
                 [&](const link::Sacks& sacks) { Forward(sacks); },
                 [&](const link::HandOver& hand_over) {
                   sound = handed_over_ = hand_over.last == applied_ && replica_.whole;
                   if (sound) context_.membership.OnHandedOver(hand_over.reading);
                 },
                 [&](const link::Dismissal& dismissal) {
                   context_.environment.Write(Severity::kWarning, "dismissed", dismissal.reason);
                   context_.membership.OnDismissed();
                   dismissed_ = true;
                   HangUp();
                 },
                 // Around a switchover the mate may already, or still, be speaking as a follower.
                 [&](const link::Relay& relay) { Keep(relay.datagram); },
                 [&](const link::Relays& relays) {
                   for (const sctp::Datagram& datagram : relays.datagrams) Keep(datagram);
                 },
                 [&](const link::Acknowledgement&) {},
                 [&](const link::Refusal&) {},
                 [&](const link::Hello&) { sound = false; },
                 [&](const link::Holdings&) { sound = false; },
             },
             message);
  return sound;
}

bool Standby::Apply(const link::Facts& batch) {
  const bool is_repeat = replication::Position{} < batch.position && batch.position <= repeated_through_;
  if (is_repeat && batch.epoch == term_.epoch) return true;
  if (batch.epoch != term_.epoch || batch.position != applied_.next() || handed_over_) return false;
  empty_ = false;
  // With shadowing, whatever is resent in vain delays the backlog, which is all of the stall.
  const Duration output_lag = UsualLag() + (context_.steering.shadows() ? 0s : kBusyLag);
  last_batches_.Add(context_.watch.awake(), replica_.associations.table().touch_count(), batch.facts.size(),
                    output_lag);
  replica_.lineage = term_.lineage;
  replica_.epoch = term_.epoch;
  const EarlierCopies earlier = replica_.whole || !inventory_.done() ? EarlierCopies{} : earlier_;
  if (!local_.Follow(batch, earlier)) {
    context_.environment.Write(Severity::kAlarm, "log_misfit", "A fact from the primary does not fit. Starting again.");
    replica_.whole = false;
    context_.membership.OnStateCorrupt();
    return false;
  }
  applied_ = batch.position;
  disk_.OnApplied();
  return true;
}

pair::Progress Standby::progress() const {
  pair::Progress progress;
  progress.linked = linked();
  // Even the first batch may be applied only in part, if a fact in it does not fit.
  progress.fed = fed() || (replica_.associations.founded() && !replica_.whole);
  return progress;
}

Instant Standby::EndTurn() {
  HITLESS_RULE(FollowerAcknowledgesOnlyItsEpoch, term_.epoch == context_.membership.term().epoch);
  TakeBatches();
  while (shares_.ServeOne(context_.watch.now())) continue;
  const Instant deferred_due = shares_.EndTurn(context_.watch.now(), /*congested=*/true);  // The link is everybody's.
  SendRelays();
  const bool more_to_write = disk_.EndTurn();
  Acknowledge();
  if (!handed_over_) TendSession();

  TrimTail();
  SendRelays();
  overhearing_.Expire(context_.watch.now());
  const bool more_missed = RelayMissed();
  return SendHoldings() || more_missed || more_to_write ? context_.watch.now() : deferred_due;
}

void Standby::Acknowledge() {
  if (!session_ || !context_.link.IsOpen(session_->connection) || handed_over_) return;
  if (const auto report = disk_.PollReport()) context_.link.Send(session_->connection, *report);
  if (std::exchange(acknowledged_, applied_) != applied_)
    context_.link.Send(session_->connection, link::Acknowledgement{term_.epoch, applied_});
}

// A piece that is lost with its connection only means that those payloads are sent again.
bool Standby::SendHoldings() {
  if (!owes_holdings_ || replica_.whole || !session_ || !context_.link.IsOpen(session_->connection)) return false;
  std::vector<QueueRanges> piece = inventory_.TakePiece();
  context_.link.Send(session_->connection, link::Holdings{std::move(piece), inventory_.done()});
  return owes_holdings_ = !inventory_.done();
}

// Keeps the log flowing over the best network that works. A new connection resumes where the old one stopped.
void Standby::TendSession() {
  const pair::Watch& watch = context_.watch;
  const std::optional<Network> best = context_.mate.LogNetwork();
  if (best != Network::kLink) link_failed_at_ = watch.awake();
  if (linked()) session_worked_at_ = watch.awake();

  if (session_) {
    const bool bad = !context_.mate.WorksBothWays(session_->network) || context_.mate.LogAvoids(session_->network);
    const bool overtaken =
        best && best != session_->network && (bad || watch.AwakeSince(link_failed_at_) >= kReturnToLinkAfter);
    const bool moves = overtaken && linked() && !empty_;
    TendMove(moves ? best : std::nullopt);
    if (moves) return;
    if (!overtaken && watch.AwakeSince(session_worked_at_) < kSessionTimeout) return;
    HangUp();
  }
  if (!best || dismissed_ || watch.AwakeSince(dialled_at_) < kRedialAfter) return;
  session_ = {context_.environment.OpenLink(*best), *best};
  dialled_at_ = session_worked_at_ = watch.awake();
}

void Standby::TendMove(std::optional<Network> to) {
  const Duration since_dial = context_.watch.AwakeSince(dialled_at_);
  if (move_ && (move_->to.network != to || since_dial >= kSessionTimeout)) return AbandonMove();
  if (move_ || !to || since_dial < kRedialAfter) return;
  move_ = Move{.to = {context_.environment.OpenLink(*to), *to}};
  dialled_at_ = context_.watch.awake();
}

// What we have sent over the old connection since the Hello may be lost with it.
void Standby::FinishMove() {
  HITLESS_ASSERT(move_ && session_);
  const Move move = *std::exchange(move_, std::nullopt);
  HangUp();
  session_ = move.to;
  repeated_through_ = applied_;
  OnSessionBegan(move.acknowledged);
}

void Standby::AbandonMove() {
  if (!move_) return;
  context_.link.Close(std::exchange(move_, std::nullopt)->to.connection);
  link_failed_at_ = context_.watch.awake();
}

void Standby::HangUp() {
  AbandonMove();
  context_.link.Close(std::exchange(session_, std::nullopt)->connection);
}

Standby::Legacy Standby::Promote() {
  if (session_ && !handed_over_) HangUp();
  for (Tail::Batch& batch : std::exchange(arrived_, {})) tail_.Keep(std::move(batch));
  disk_.EndTurn();  // The last batches belong to the epoch that ends.
  const AwakeTime awake = context_.watch.awake();
  const AwakeTime log_ended_at = std::min(last_batches_.ended_at(), awake) + kReadingSkew;
  const AwakeTime answered_until =
      awake - context_.mate.silence() - (context_.mate.node_status().keeps_up ? UsualLag() : kLatestAnswer);
  return {tail_.Take(log_ended_at, answered_until), session_, last_batches_.touch_count(),
          context_.watch.now() - began_, fed() ? std::nullopt : std::move(unreplicated_)};
}

}  // namespace hitless::node
