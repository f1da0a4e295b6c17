#include "node/node.h"

#include "log/recovery.h"
#include "node/joining.h"
#include "node/primary.h"

namespace hitless::node {

Node::Node(Config config, Environment& environment, Instant now)
    : context_(std::move(config), environment, now),
      replica_(std::make_unique<Replica>()),
      local_(std::make_unique<LocalLog>(context_.log, *replica_)),
      recovery_(std::make_unique<Recovery>(environment, context_.config.sctp.Applications())),
      work_(std::make_unique<Joining>(context_)),
      server_(context_.config.sctp, *this, *this, environment, context_.counters.mailbox,
              context_.config.pair.ping_interval(), context_.config.pair_name) {}

Node::~Node() = default;

void Node::Recover(uint64_t segment, ByteView piece, std::optional<uint64_t> written_as) {
  context_.log.next_segment = segment + 1;
  recovery_->Read(segment, piece, written_as);
}

void Node::OnSegmentRevoked() { recovery_->OnRevoked(); }

void Node::OnSegmentUnreadable(bool has_end, const replication::WalName& listed) {
  recovery_->OnUnreadable(has_end, listed);
}

// A node writes to the WAL of a new lineage only once it has given up the old one. So all but the last have ended.
void Node::FinishRecovery() {
  const std::unique_ptr<Recovery> recovery = std::move(recovery_);
  if (!context_.config.pair.wal_optional) recovery->HoldAgainst(context_.revealed.note());
  // No other machine has a copy of a single gateway's lineage, so any name will do for it.
  Lineage presumed = context_.revealed.note().lineage;
  if (presumed == Lineage{} && context_.config.pair.single)
    presumed = {static_cast<uint32_t>(context_.membership.self().incarnation.value), Epoch{1}};
  std::vector<Recovery::Found> found = recovery->Finish(presumed);
  for (const uint64_t segment : recovery->damaged_segments()) context_.environment.PreserveWal(segment);
  if (found.empty()) return;
  const pair::Remains remains = found.back().remains;
  auto current = found.end();
  while (current != found.begin() && (current - 1)->remains.lineage == remains.lineage) --current;

  std::vector<Spooler::Ended> ended;
  for (auto one = found.begin(); one != current; ++one) {
    ended.push_back({std::move(one->replica)});
    for (std::unique_ptr<Replica>& copy : one->salvaged) ended.push_back({std::move(copy)});
  }
  if (!ended.empty()) spooler_.Keep(std::move(ended), found.back().first_segment, Spooler::Source::kWal);
  for (; current != found.end(); ++current) {
    kept_.Keep(ReplaceCopy(std::move(current->replica)));
    for (std::unique_ptr<Replica>& copy : current->salvaged) kept_.Keep(std::move(copy));
  }
  local_ = std::make_unique<LocalLog>(context_.log, *replica_, found.back().end);
  context_.log.wal_stamps = {context_.log.first_segment, remains.lineage, remains.reach.value_or(LogStamp{}),
                             remains.reach.value_or(LogStamp{remains.epoch, UINT64_MAX})};
  context_.membership.Inherit(remains, context_.revealed.note());
}

void Node::OnPackets(Instant now, std::span<const sctp::Datagram> datagrams) {
  context_.watch.Advance(now);
  work_->Expect(datagrams);
  for (const sctp::Datagram& datagram : datagrams) {
    if (!self_test_.Takes(replica_->associations, datagram)) work_->OnPacket(datagram);
  }
}

bool Node::OnPackets(Instant now, std::unique_ptr<sctp::SortedPackets> packets) {
  context_.watch.Advance(now);
  if (!work_->TakesBatch(*packets) || self_test_.may_drive_away()) {
    for (std::span rest = packets->datagrams(); !rest.empty();
         rest = rest.subspan(std::min(rest.size(), sctp::kLookAhead)))
      OnPackets(now, rest.first(std::min(rest.size(), sctp::kLookAhead)));
    return !work_->has_packets_left();
  }
  sctp::SortedPackets::ForEach(packets->unusual(), [&](size_t index) {
    if (self_test_.Takes(replica_->associations, packets->datagrams()[index])) packets->Drop(index);
  });
  work_->OnBatch(std::move(packets));
  return true;
}

void Node::OnProtocolUnreachable(Instant now, const sctp::Datagram& quoted) {
  context_.watch.Advance(now);
  if (primary()) primary()->engine().OnProtocolUnreachable(now, quoted);
}

Node::Input Node::OnHeartbeat(Instant now, pair::Network network, ByteView heartbeat) {
  context_.watch.Advance(now);
  const bool understood = context_.mate.OnHeartbeat(network, heartbeat, &context_.arbiter);
  context_.counters.malformed_from_mate += !understood;
  if (!std::exchange(mate_was_too_old_, context_.mate.is_too_old()) && mate_was_too_old_)
    context_.environment.Write(Severity::kAlarm, "link_version", std::string("No pair: ") + pair::Mate::kTooOld + ".");
  self_test_.OnHeartbeat();
  if (std::exchange(mate_understood_, understood) && !understood) {
    context_.environment.Write(
        Severity::kAlarm, "mate_misunderstood",
        "The mate's heartbeats make no sense: its version is too far from this one's, or it has this node's name.");
  }
  // The next turn comes within an interval, and then renews the fence.
  const bool lease_lasts = fence_ >= now + 3 * context_.config.pair.heartbeat_interval;
  return is_calm() && lease_lasts && context_.mate.said_nothing_new() ? Input::kRoutine : Input::kNews;
}

void Node::OnBroadcast(Instant now, ByteView message) {
  context_.watch.Advance(now);
  context_.membership.OnBroadcast(message);
}

void Node::OnOtherKey(Instant now, ByteView unverified) {
  context_.watch.Advance(now);
  context_.membership.OnOtherKey(unverified);
}

void Node::OnSegmentAnswered(Instant now) {
  context_.watch.Advance(now);
  context_.steering.OnSegmentAnswered();
}

void Node::OnArbiterReply(Instant now, const pair::ArbiterReply& reply) {
  context_.watch.Advance(now);
  context_.arbiter.OnReply(reply);
}

void Node::OnWalSynced(Instant now, uint64_t ticket) {
  context_.watch.Advance(now);
  if (wal()) wal()->OnSynced(ticket);
}

void Node::OnWalLost(uint64_t segment) {
  if (wal()) wal()->OnLost(segment);
  if (!wal()) context_.log.wal_stamps.whole = {};
  spooler_.OnWalLost(segment);
}

void Node::OnWalFailed(Instant now, uint64_t segment, std::string_view why) {
  context_.watch.Advance(now);
  if (wal()) wal()->OnFailed(segment, why);
  disk_trial_.OnWalFailed();
}

void Node::OnSpoolReport(Instant now, const spool::Report& report) {
  context_.watch.Advance(now);
  spooler_.OnReport(report);
  server_.OnSpoolsChanged();
  for (const spool::Report::Answer& answer : report.answers) server_.OnSpoolAnswer(answer.connection, answer.bytes);
}

void Node::OnLinkOpened(Instant now, ConnectionId id) {
  context_.watch.Advance(now);
  context_.link.OnOpened(id);
  work_->OnLinkOpened(id);
}

void Node::OnLinkBytes(Instant now, ConnectionId id, ByteView bytes) {
  context_.watch.Advance(now);
  const bool sound = context_.link.OnBytes(id, bytes, [&](const link::Message& message) {
    if (const auto* relay = std::get_if<link::Relay>(&message))
      self_test_.OnRelayed(replica_->associations, relay->datagram);
    const auto* refusal = std::get_if<link::Refusal>(&message);
    if (refusal) context_.refusals.Note(refusal->init, now);
    return refusal || work_->OnLinkMessage(id, message);
  });
  if (sound) return;
  ++context_.counters.malformed_from_mate;
  OnLinkClosed(now, id);
}

void Node::OnLinkClosed(Instant now, ConnectionId id) {
  context_.watch.Advance(now);
  context_.link.OnClosed(id);
  if (!context_.link.has_connection()) context_.mate.OnHungUp();
  work_->OnLinkClosed(id);
}

void Node::OnApplicationOpened(ConnectionId id, std::string application) {
  server_.OnOpened(id, std::move(application));
}

Node::Input Node::OnApplicationBytes(Instant now, ConnectionId id, ByteView bytes) {
  std::vector<mailbox::ReadFrame> frames = server_.Read(id, bytes);
  return OnApplicationFrames(now, id, bytes.size(), frames);
}

Node::Input Node::OnApplicationFrames(Instant now, ConnectionId id, size_t bytes,
                                      std::span<mailbox::ReadFrame> frames) {
  context_.watch.Advance(now);
  const bool is_routine = is_calm() && server_.SayNothingNew(id, frames);
  server_.OnFrames(now, id, bytes, frames);
  if (primary()) primary()->OnRequestsRead(bytes);
  return is_routine ? Input::kRoutine : Input::kNews;
}

void Node::OnApplicationClosed(ConnectionId id) { server_.OnClosed(id); }

void Node::Send(ConnectionId connection, ByteView frames) {
  gate().Hold(replication::ToApplication{connection, frames});
}

replication::OutputGate& Node::gate() {
  HITLESS_ASSERT(primary());
  return primary()->gate();
}

mailbox::SpoolListing Node::List(const std::string& application) const { return spooler_.List(application); }

void Node::Ask(ConnectionId connection, const std::string& application, const mailbox::frame::SpoolRequest& request) {
  spooler_.Ask(connection, application, request);
}

// Copies that the spool still has in memory count against the limit. Some is always left, so that peers can connect.
void Node::ShareReceiveMemory() {
  const size_t most_for_spools = receive_memory_ - receive_memory_ / 8;
  context_.config.sctp.receive_memory =
      std::min(disk_budget_.receive_memory(), receive_memory_ - std::min(spooler_.bytes_in_memory(), most_for_spools));
}

void Node::FollowDiskRoom() {
  const size_t before = disk_budget_.receive_memory();
  if (!disk_budget_.Follow(local_->room(), *replica_)) return;
  disk_budget_.LimitGrants(context_.config.sctp);
  ShareReceiveMemory();
  if (primary() && disk_budget_.receive_memory() != before) primary()->engine().Reconfigure(context_.watch.now());
}

// A snapshot leaves out what has been committed, though the primary's WAL may yet lose that commit. So a new copy
// replaces the others only once it is the one that a successor would go on from.
bool Node::IsWholeStandby() const { return role() == Role::kStandby && replica_->whole; }

// A standby may be promoted before the copy that it has caught up with is on any disk. A resumed WAL is no such copy.
bool Node::ReplacesProvisionalSpools() const {
  if (!primary()) return IsWholeStandby() && !standby()->disk().awaits_disk();
  const pair::Record& record = *context_.arbiter.record();
  if (record.reason == pair::Reason::kResumed) return false;
  return wal() ? wal()->is_whole() && !context_.arbiter.MayVoidWal() : record.standby.has_value();
}

bool Node::HasWholeWal() const {
  return primary() && primary()->durability().has_whole_wal() && !context_.arbiter.MayVoidWal();
}

Instant Node::Turn(Instant now, bool gathers) {
  context_.watch.Advance(now);
  if (recovery_) FinishRecovery();
  if (IsWholeStandby() && !kept_.empty()) kept_.ReplaceWith(*replica_);
  if (standby() && kept_.empty() && standby()->disk().PollWalNeedless()) EraseWal();

  FollowDiskRoom();
  if (primary()) primary()->ReportWork(server_);
  const Instant load_deadline = context_.load.BeginTurn(now);
  Instant deadline = Flush(gathers);
  for (Role former = role(); StepMembership(); former = role()) {
    ChangeRole(former);
    // A successor first lets the host tell the applications. Their answers are then on the way while it replays.
    if (former == Role::kStandby && primary()) {
      UpdateVerdict();
      return now;
    }
    gathers = false;
    deadline = Flush(gathers);
  }
  context_.revealed.Step(standby() && standby()->fed());
  if (ReplacesProvisionalSpools()) spooler_.OnWholeCopy(replica_->lineage);
  if (primary()) {
    const bool has_mate = context_.mate.alive() || primary()->has_mate();
    RaiseFormatOnceUpgraded();
    primary()->log().SetLacksWal(has_mate && context_.config.pair.wal_always && !wal());
    if (!stopping()) peer_counting_.Step(context_.watch.now(), primary()->log(), primary()->has_mate());
  }
  context_.mate.SetNeededFormat(primary() ? replica_->format : kOldestFormat);
  if (!gathers) spooler_.EndTurn({*replica_, primary() ? &primary()->log() : nullptr, receive_memory_, stopping()});
  CheckAccounts();
  ShareReceiveMemory();
  Steer();
  disk_trial_.Watch(wal());
  if (!gathers) {
    queue_ages_.Step(now, replica_->associations.table());
    self_test_.Step(store(), replica_->mailboxes, WantsInput(), WantsRequests());
    disk_trial_.Step(store().inbound_bytes() + store().outbound_bytes());
    self_test_.OnDisk(disk_trial_.fails());
  }
  deadline = std::min(deadline, work_->EndTurn());
  if (role() == Role::kJoining) local_->EndTurn({.is_awaited = false});
  if (server_.Deliver() || spooler_.wants_turn()) deadline = std::min(deadline, now);
  side_is_taken_ |= context_.membership.side_is_taken();
  if (side_is_taken_) Stop(now);
  if (stopping() && Depart()) deadline = now;
  UpdateVerdict();
  SpeakToMateAndArbiter();
  CountUnprotectedTime();
  if (gathers) deadline = std::min(deadline, now + pace().gather);
  return std::min({deadline, load_deadline, SetTick(), context_.mate.deadline(), context_.membership.deadline()});
}

Instant Node::NextRelease(Instant now) {
  context_.watch.Advance(now);
  return primary() && is_calm() ? primary()->NextRelease() : kLongAgo;
}

// Both machines apply the same facts, so both would stop. A wrong count only misjudges the room, and reveals nothing.
void Node::CheckAccounts() {
  if (!replica_->mailboxes.RecountIfWrong()) return;
  HITLESS_ASSERT(context_.config.sctp.contains_faults && "the unread bytes are counted right");
  context_.environment.Write(
      Severity::kAlarm, "engine_fault",
      "A bug of the gateway's has miscounted the unread messages, so they are counted again. Please report it.");
}

// A node cannot tell a pause from the sleep that it asked for. So while it times its disk, its mate or the arbiter, it
// sleeps for only a small part of what they may take, or it would blame them for its own pause. Returns when it must
// look again.
Instant Node::SetTick() {
  constexpr int kTicksPerLimit = 8;
  const pair::Config& config = context_.config.pair;
  Duration tick = config.heartbeat_interval;
  if (wal() && wal()->awaits_sync()) tick = std::min(tick, config.slow_wal / kTicksPerLimit);
  if (primary() && primary()->awaits_mate())
    tick = std::min(tick, std::max(config.max_timeout, config.slow_standby) / kTicksPerLimit);
  if (context_.arbiter.awaits_answer()) tick = std::min(tick, config.arbiter_timeout / kTicksPerLimit);
  context_.watch.SetTick(tick);
  return context_.watch.now() + tick;
}

// The death notice changes before any output can leave that has not waited for the standby.
bool Node::StepMembership() {
  const pair::Progress progress = GatherProgress();
  if (primary() && progress.proven_stale) context_.revealed.OnEnded(replica_->lineage);
  const bool role_changed = context_.membership.Step(progress);
  const pair::Incarnation standby = context_.membership.standby_waited_for();
  if (std::exchange(waits_for_, standby) != standby) context_.environment.RenewDeathNotice();
  return role_changed;
}

// An upgrade is complete when the standby is in sync, and both machines are in service. A primary that is alone keeps
// the level, since its mate may come back with the earlier version.
void Node::RaiseFormatOnceUpgraded() {
  const pair::Mate& mate = context_.mate;
  const bool single = context_.config.pair.single;
  const FormatLevel level = single ? context_.config.format : std::min(context_.config.format, mate.format());
  if (level <= replica_->format || in_maintenance_ || stopping()) return;
  if (!single && (!mate.IsAliveAs(context_.membership.standby_waited_for()) || mate.node_status().in_maintenance))
    return;
  primary()->log().RaiseFormat(level);
  context_.environment.Write(Severity::kInfo, "format_raised",
                             "The log now has this version's format, which no earlier version can follow.");
}

Instant Node::Flush(bool gathers) {
  return primary() ? primary()->Flush(server_, gathers) : server_.Flush(context_.watch.now());
}

pair::Progress Node::GatherProgress() const {
  pair::Progress progress = work_->progress();
  progress.whole = replica_->whole;
  progress.revealed = context_.revealed.note();
  progress.reach = local_->reach();
  progress.stamp = local_->stamp();
  progress.testimony = self_test_.testimony();
  progress.later_lineage_began = server_.later_lineage_began();
  progress.proven_stale = server_.saw_later_state();
  return progress;
}

// Addresses first, then the fence, then packets: the fence must not open on an address that is no longer ours.
void Node::Steer() {
  pair::Steering& steering = context_.steering;
  const bool mate_is_leaving = primary() && context_.membership.primary()->vacancy().handing_back();
  // A primary whose lease has run out may have been deposed. Without a fence, it must not draw its successor's traffic.
  const bool in_limbo =
      primary() && context_.membership.fence() <= context_.watch.now() && steering.Holds(context_.config.pair.side);
  if (!in_limbo) {
    const pair::Progress progress = GatherProgress();
    pair::Steering::Probed probed = self_test_.probed();
    probed.mate_lacks_state =
        progress.follower && (!progress.follower->has_snapshot || progress.follower->is_settling_in);
    steering.Step(progress.linked && !mate_is_leaving && !context_.mate.stutters(), probed);
  }
  for (const Side side : kSides) {
    if (steering.PollChanged(side)) context_.environment.HoldAddresses(side, steering.Holds(side));
  }
  if (const Instant fence = context_.membership.fence(); fence != fence_) context_.environment.SetFence(fence_ = fence);
  if (steering.PollSegmentProbe()) context_.environment.ProbeSegment();
}

void Node::SpeakToMateAndArbiter() {
  if (in_maintenance_ && !context_.mate.node_status().in_maintenance) Switchover(context_.watch.now());
  if (primary()) primary()->HandOverIfStarved();
  if (context_.membership.arbiter_move().PollSwitch()) context_.environment.SwitchArbiter();
  while (const auto request = context_.arbiter.PollRequest()) context_.environment.AskArbiter(*request);
  while (const auto message = context_.membership.PollBroadcast()) context_.environment.Broadcast(*message);

  pair::NodeStatus node_status = context_.membership.node_status();
  context_.steering.FillIn(node_status);
  work_->FillIn(node_status);
  node_status.processor = context_.load.ProcessorAt(context_.watch.now());
  TellOfHealth(node_status);
  node_status.spools = spooler_.held();
  // Or a mate that is in maintenance would hand the role straight back.
  node_status.in_maintenance = in_maintenance_ || stopping();
  node_status.stopping = stopping();
  node_status.has_whole_wal = HasWholeWal();
  const auto heartbeat = context_.mate.PollHeartbeat(node_status);
  if (!heartbeat || context_.config.pair.single) return;
  for (const pair::Network network : pair::kNetworks) context_.environment.SendHeartbeat(network, *heartbeat);
}

bool Node::WantsInput() const { return pace().reads_input && work_->wants_packets(); }

bool Node::WantsRequests() const { return pace().requests != flow::Pace::Requests::kOneReadNowAndThen; }

std::optional<std::string> Node::Switchover(Instant now, bool force) {
  context_.watch.Advance(now);
  if (!primary()) return "this node is not the primary";
  if (!force && !context_.verdict.AllowsSwitchover()) return context_.verdict.WhyUnprotected();
  return context_.membership.primary()->RequestSwitchover();
}

std::optional<std::string> Node::HandBack(Instant now, FormatLevel known) {
  context_.watch.Advance(now);
  if (!primary()) return "this node is not the primary";
  return context_.membership.primary()->vacancy().RequestHandBack(known);
}

bool Node::MayLeave() const { return context_.membership.may_leave() && spooler_.all_safe(); }

std::vector<spool::Status> Node::spools_while_displaced() const {
  if (!context_.membership.may_leave()) return {};
  return spooler_.Describe();
}

void Node::Reconfigure(Instant now, sctp::Config config, pair::Digests digests) {
  context_.config.digests = digests;
  config.clock_origin = context_.config.sctp.clock_origin;
  context_.config.sctp = std::move(config);
  receive_memory_ = context_.config.sctp.receive_memory;
  disk_budget_.Configure(context_.config.sctp);
  disk_budget_.LimitGrants(context_.config.sctp);
  ShareReceiveMemory();
  if (primary()) primary()->engine().Reconfigure(now);
}

std::variant<Node::Receipt, std::string> Node::Give(Instant now, sctp::Directive directive,
                                                    const sctp::Selector& whom) {
  context_.watch.Advance(now);
  if (!primary()) return "this node is not the primary";
  if (auto refusal = primary()->engine().Give(now, directive, whom)) return *std::move(refusal);
  return *TakeReceipt();
}

std::optional<Node::Receipt> Node::TakeReceipt() {
  if (!primary()) return std::nullopt;
  gate().Mark();  // To call it safe is output like any other, which a mate must have before it is admitted.
  return Receipt{primary()->epoch(), primary()->latest()};
}

bool Node::IsSafe(const Receipt& receipt) const {
  return primary() && primary()->epoch() == receipt.epoch && primary()->released() >= receipt.index;
}

const sctp::Store& Node::store() const { return replica_->associations; }

Wal* Node::wal() const { return local_->wal(); }

}  // namespace hitless::node
