#include "site/gateway.h"

#include <numeric>

#include "peer/packet.h"
#include "sctp/standby.h"
#include "site/copies.h"
#include "site/segment.h"
#include "site/side_addresses.h"

namespace hitless::sim {
namespace {

Wire WireOf(pair::Network network) { return network == pair::Network::kLink ? Wire::kLink : Wire::kManagement; }
Bytes Copy(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

}  // namespace

Gateway::Gateway(Machine& machine)
    : Program(machine.around.run),
      machine_(machine),
      fabric_(machine.around.fabric),
      name_(Name(machine.place)),
      spool_thread_(machine, [this](spool::Report report) {
        Post(Source::kDisk, [this, report] {
          node_->OnSpoolReport(machine_.now(), report);
          for (const auto& [id, reply] : report.replies) spool_calls_.extract(id).mapped()(reply);
        });
      }) {
  run_.Trace(name_, "starts");
  node_ =
      std::make_unique<node::Node>(DrawShards(machine.config), static_cast<node::Environment&>(*this), machine.now());
  node_->SetVoucherKeys({sctp::Secret{1}});
  death_notice_ = node_->DeathNotice();
  node_->RecallRevealed(machine.revealed);
  if (machine.processor.is_modelled()) socket_buffer_ = 20'000;
  machine.disk.spools.before_removal = [&machine](const std::string& name) {
    machine.around.copies.OnSpoolRemoval(machine, name);
  };
  Recover();
  WakeSoon();
}

void Gateway::Recover() {
  machine_.disk.SyncAll();
  for (const auto& [segment, file] : machine_.disk.files()) {
    Bytes whole = file.bytes;
    whole.resize(whole.size() + file.zeros_at_end(), 0);
    ByteView rest = whole;
    do {
      const size_t size = std::min(rest.size(), run_.dice.Spread(16, 256 * kKiB));
      node_->Recover(segment, rest.first(size));
      rest = rest.subspan(size);
    } while (!rest.empty());
  }
}

void Gateway::Kill() {
  run_.Trace(name_, "dies");
  Die();
  ReportCounters();
  // The death watch may have been killed too.
  if (machine_.powered() && node_ && !last_heartbeats_.empty() && run_.dice.Percent(70)) {
    machine_.fence = kLongAgo;
    for (const pair::Network network : pair::kNetworks) Transmit(network, death_notice_);
  }
  for (const auto& [id, end] : streams_) machine_.powered() ? end->Close() : end->Vanish();
  streams_.clear();
  links_.clear();
  held_.clear();
  trap_.reset();
  spool_thread_.Kill();
  node_.reset();
}

void Gateway::ReportCounters() const {
  const auto report = [&](std::string_view name, std::string_view, uint64_t value) {
    if (value > 0) run_.Count(fmt::format("counter: {}", name), value);
  };
  const node::Counters& counters = node_->counters();
  report("milliseconds of back-pressure", "", counters.back_pressure / 1ms);
  node::Counters::Each(counters, report);
  sctp::Counters::Each(counters.sctp, report);
  mailbox::Counters::Each(counters.mailbox, report);
}

void Gateway::BeginStep() {
  PlantDefect(machine_.around.defect, *this);
  meter_.Begin(*node_);
}

Instant Gateway::Turn() {
  if (node_->may_exit()) return kNever;
  run_.Require(run_.now() - 30min < asked_to_stop_at_, "a node that was asked to stop never does");
  if (machine_.processor.is_modelled()) ReportLoad();
  if (outruns_wal_) SetOutrunsWal(status().wal_given_up);
  const Instant deadline = std::min({node_->Turn(machine_.now()), FlushLinks(), ChargeProcessor()});
  ChargeTurn();
  if (std::exchange(changed_role_, false)) machine_.around.copies.Look(machine_);
  if (role() == node::Role::kPrimary) WatchLineage();
  if (machine_.config.pair.has_spares()) KeepTenure();
  if (node_->may_exit()) Do(Effect::kAny, [this] { run_.After(0s, [this] { Exit(); }); });
  if (holding_) {
    run_.Count("fault: fell in the middle of a turn");
    SpringTrap();
  }
  return deadline == kNever ? kNever : machine_.clock.Global(deadline);
}

void Gateway::SetOutrunsWal(bool outruns) {
  outruns_wal_ = outruns;
  if (outruns) machine_.around.circumstances.outran_wal_at = run_.now();
}

void Gateway::ReportLoad() {
  const Duration packets_wait = WaitOf(Source::kPeers);
  node_->OnHostLoad({.packets_wait = packets_wait,
                     .requests_wait = WaitOf(Source::kApplications),
                     .link_wait = WaitOf(Source::kLink),
                     .processor = machine_.processor.state()});
  // Beyond that the peers resend what has not been lost, and the queue feeds itself.
  constexpr Duration kLeastTimeout = 100ms;
  const bool is_excused = machine_.processor.starved || machine_.around.circumstances.packets_pile_up;
  if (packets_wait < kLeastTimeout || is_excused) answered_promptly_at_ = run_.now();
  run_.Require(run_.now() < answered_promptly_at_ + 2s, "packets go on waiting for longer than the peers' timers");
  if (role() == node::Role::kPrimary && packets_wait > 20ms) run_.Count("load: packets waited");
}

// Returns when there is time for more, by the machine's clock.
Instant Gateway::ChargeProcessor() {
  if (!machine_.processor.is_modelled()) return kNever;
  machine_.processor.Charge(run_.now(), node_->counters(), charged_);
  const Instant free_at = machine_.processor.free_at();
  return free_at > run_.now() ? machine_.clock.Local(free_at + 1us) : kNever;
}

// The first one finishes the recovery of the WAL, before the node has a role or has sent a heartbeat.
void Gateway::ChargeTurn() {
  if (!std::exchange(has_recovered_, true)) return;
  const auto [work, repeatable] = meter_.End(*node_);
  if (work > 2ms) run_.Count("load: a turn took over 2 ms");
  run_.Require(work <= WorkMeter::kBudget, "a turn of {} outlasts its budget: it takes {:.1f} ms", name_,
               Milliseconds(work));
  const Duration length = machine_.processor.slowdown * repeatable;
  if (length < 1ms) return;
  HoldUpLoop();
  run_.After(length, [this] { ReleaseLoop(); });
}

// The host has a thread for this.
void Gateway::Dispose(std::shared_ptr<void> garbage) {
  const WorkMeter::Exemption exemption;
  garbage.reset();
}

void Gateway::KeepTenure() {
  Do(Effect::kAny, [this, tenure = node_->tenure()] { machine_.tenure = tenure; });
  if (node_->stopping() || !node_->MayLeave()) return;
  run_.After(0s, [this] {
    if (alive() && pauses() == 0) machine_.LeaveSide();
  });
}

void Gateway::Exit() {
  if (!alive()) return;
  run_.Count(fmt::format("stop: left as {}", ToString(role())));
  asked_to_stop_at_ = std::min(asked_to_stop_at_, run_.now());
  run_.Require(!node_->side_is_taken() || !machine_.around.circumstances.single_faults,
               "a node takes its predecessor for another machine");
  // Nobody has asked for that, so the service manager starts it again.
  if (node_->side_is_taken()) run_.After(250ms, [this] { machine_.StartGateway(); });
  machine_.around.copies.OnExit(machine_, asked_to_stop_at_);
}

Machine& Gateway::MateOn(Wire wire) const {
  return machine_.around.side_addresses.OwnerOf(Other(machine_.side()), wire);
}

void Gateway::WatchLineage() {
  if (!lineage_) {
    lineage_ = node_->status().reading.record.value().lineage;
    machine_.around.copies.OnLineage(*lineage_);
    machine_.around.copies.OnEpochBegan(*this);
  }
  const std::optional<Instant> ended_at = machine_.around.arbiter.EndOf(*lineage_);
  if (ended_at) machine_.around.circumstances.afterlives[*ended_at] = run_.now();
}

bool Gateway::Wants(Source source) const {
  const bool held_back = !node_->WantsRequests() && run_.now() < requests_read_at_ + flow::Pace::kNowAndThen;
  if (source == Source::kApplications && held_back) return false;
  const bool has_time = run_.now() >= machine_.processor.free_at();
  if (source == Source::kLink) return has_time;
  return (source != Source::kPeers && source != Source::kApplications) || (node_->WantsInput() && has_time);
}

void Gateway::SetTrap(Effect effect, size_t count, Action spring) { trap_ = {effect, count, std::move(spring)}; }

void Gateway::SpringTrap() { std::exchange(trap_, std::nullopt)->spring(); }

void Gateway::OnResumed() {
  holding_ = false;
  for (const Action& effect : std::exchange(held_, {})) effect();
}

void Gateway::OnPacket(const sctp::Route& route, Bytes packet) {
  Post(Source::kPeers, [this, route, packet = std::move(packet)] {
    const sctp::Datagram datagram{route, packet};
    NoteRelay(datagram, /*outbound=*/false);
    if (machine_.config.shards > 1 && run_.dice.Percent(80)) {  // Another thread has read it.
      node_->OnPackets(machine_.now(), sctp::SortedPackets::Read({&datagram, 1}));
    } else {
      node_->OnPackets(machine_.now(), {&datagram, 1});
    }
    ChargeProcessor();
  });
}

void Gateway::OnWalSynced(uint64_t ticket) {
  Post(Source::kDisk, [this, ticket] { node_->OnWalSynced(machine_.now(), ticket); });
}

void Gateway::OnWalFailed(uint64_t segment) {
  Post(Source::kDisk, [this, segment] { node_->OnWalFailed(machine_.now(), segment, "No space left on device"); });
}

void Gateway::SetHostLoad(flow::HostLoad load) {
  Post(Source::kOperator, [this, load] { node_->OnHostLoad(load); });
}

void Gateway::AskForSwitchover() {
  Post(Source::kOperator, [this] {
    const auto refusal = node_->Switchover(machine_.now());
    run_.Trace(name_, "switchover: {}", refusal.value_or("begun"));
    if (refusal) run_.Count("operator: switchover refused");
  });
}

void Gateway::AskForTrials() {
  Post(Source::kOperator, [this] { node_->TryRoute(machine_.now()); });
}

void Gateway::Reload(const sctp::Config& config, pair::Digests digests) {
  Post(Source::kOperator, [=, this] { node_->Reconfigure(machine_.now(), config, digests); });
}

void Gateway::AskToStop() {
  asked_to_stop_at_ = std::min(asked_to_stop_at_, run_.now());
  Post(Source::kOperator, [this] { node_->Stop(machine_.now()); });
}

void Gateway::AskForHandBack() {
  Post(Source::kOperator,
       [this] { run_.Trace(name_, "hand-back: {}", node_->HandBack(machine_.now()).value_or("begun")); });
}

void Gateway::AcceptApplication(std::shared_ptr<StreamEnd> end, std::string name) {
  const ConnectionId id = last_connection_ = last_connection_.next();
  Adopt(id, std::move(end), Source::kApplications);
  Post(Source::kApplications, [this, id, name] { node_->OnApplicationOpened(id, name); });
}

void Gateway::AcceptSpoolCall(Bytes message, std::function<void(Bytes)> reply) {
  const ConnectionId id = last_connection_ = last_connection_.next();
  spool_calls_[id] = std::move(reply);
  Post(Source::kApplications, [this, id, message] { node_->OnSpoolCall({id, message}); });
}

void Gateway::ResetConnections(Wire wire) {
  for (const auto& [id, end] : streams_) {
    if (end->wire() == wire) end->Reset();
  }
}

void Gateway::Adopt(ConnectionId id, std::shared_ptr<StreamEnd> end, Source source) {
  const auto on_bytes = [this, id, source](Bytes bytes) {
    Post(source, [this, id, source, bytes = std::move(bytes)] {
      if (closed_.contains(id)) return;
      if (source == Source::kLink) return links_.at(id).OnLifelineBytes(bytes);
      if (bytes.size() > kKiB) requests_read_at_ = run_.now();  // The host would take many such scraps in one read.
      node_->OnApplicationBytes(machine_.now(), id, bytes);
    });
  };
  end->SetReader({on_bytes, [this, id, source] { PostClosed(id, source); }});
  streams_[id] = std::move(end);
}

void Gateway::AdoptLink(ConnectionId id, const Path& path, Gateway& mate, ConnectionId mates_id) {
  LinkEnd& end = links_.try_emplace(id, fabric_, path).first->second;
  end.SetDestination([&mate, mates_id](Bytes datagram) { mate.OnLinkDatagram(mates_id, std::move(datagram)); });
}

void Gateway::OnLinkDatagram(ConnectionId id, Bytes datagram) {
  Post(Source::kLink, [this, id, arrived_at = machine_.now(), datagram = std::move(datagram)] {
    const auto found = links_.find(id);
    if (found == links_.end() || closed_.contains(id)) return;
    const Bytes bytes = found->second.Receive(arrived_at, datagram);
    if (!bytes.empty()) node_->OnLinkBytes(machine_.now(), id, bytes);
    ChargeProcessor();
  });
}

Instant Gateway::FlushLinks() {
  Instant deadline = kNever;
  for (auto& [id, link] : links_) deadline = std::min(deadline, link.Flush(machine_.now()));
  return deadline;
}

void Gateway::PostClosed(ConnectionId id, Source source) {
  Post(source, [this, id, source] {
    streams_.erase(id);
    if (const auto link = links_.extract(id); link && !closed_.contains(id)) {
      node_->OnLinkBytes(machine_.now(), id, link.mapped().OnLifelineClosed());
    }
    if (!closed_.insert(id).second) return;
    source == Source::kLink ? node_->OnLinkClosed(machine_.now(), id) : node_->OnApplicationClosed(id);
  });
}

ConnectionId Gateway::OpenLink(pair::Network network) {
  const ConnectionId id = last_connection_ = last_connection_.next();
  Do(Effect::kStream,
     [this, id, wire = WireOf(network)] { run_.After(3 * fabric_.Latency(wire), [=, this] { Dial(id, wire); }); });
  return id;
}

void Gateway::Dial(ConnectionId id, Wire wire) {
  if (!alive() || closed_.contains(id)) return;
  const Path path{wire, machine_.place, MateOn(wire).place};
  const bool addressed = machine_.Has(machine_.side()) && MateOn(wire).Has(Other(machine_.side()));
  if (!addressed || !fabric_.Connects(path) || !fabric_.Connects(path.reversed())) {
    return run_.After(run_.dice.Between(200ms, 1s), [this, id] { PostClosed(id, Source::kLink); });
  }
  Gateway* mate = MateOn(wire).gateway();
  if (!mate) return PostClosed(id, Source::kLink);

  const auto [near, far] = StreamEnd::Connect(run_, fabric_, path);
  const ConnectionId far_id = mate->last_connection_ = mate->last_connection_.next();
  AdoptLink(id, path, *mate, far_id);
  mate->AdoptLink(far_id, path.reversed(), *this, id);
  for (const auto& [gateway, end, number] : {std::tuple(this, near, id), std::tuple(mate, far, far_id)}) {
    gateway->Adopt(number, end, Source::kLink);
    gateway->Post(Source::kLink, [gateway = gateway, number = number] {
      if (!gateway->closed_.contains(number)) gateway->node_->OnLinkOpened(gateway->machine_.now(), number);
    });
  }
}

void Gateway::Send(ConnectionId connection, ByteView bytes) {
  Do(Effect::kStream, [this, connection, bytes = Copy(bytes)] {
    if (const auto link = links_.find(connection); link != links_.end()) return link->second.Write(bytes);
    if (const auto found = streams_.find(connection); found != streams_.end()) found->second->Write(bytes);
  });
}

transport::Quality Gateway::Measure(ConnectionId link) {
  const auto found = links_.find(link);
  if (found == links_.end()) return {};
  transport::Quality quality = found->second.quality(machine_.now());
  return quality;
}

size_t Gateway::Backlog(ConnectionId connection) {
  if (const auto link = links_.find(connection); link != links_.end()) return link->second.backlog();
  const auto found = streams_.find(connection);
  return found == streams_.end() ? 0 : found->second->backlog();
}

void Gateway::Close(ConnectionId connection) {
  closed_.insert(connection);
  Do(Effect::kStream, [this, connection] {
    if (const auto link = links_.extract(connection)) {
      link.mapped().Flush(machine_.now());
      streams_.at(connection)->Write(link.mapped().LastWords());
    }
    if (const auto entry = streams_.extract(connection)) entry.mapped()->Close();
  });
}

void Gateway::Write(Severity, std::string_view event, std::string_view message) {
  const WorkMeter::Exemption exemption;
  run_.Trace(name_, "{}: {}", event, message);
  run_.Count(fmt::format("event: {}", event));
  run_.Require(event != "log_misfit", "a fact from the primary did not fit its follower");
  if (event == "unfit" && message.find("too slow for the load") != std::string_view::npos)
    run_.Count("load: a slow link was shown");
  if (event == "wal_given_up") SetOutrunsWal(machine_.around.circumstances.may_outrun_optional_wal);
  if (run_.now() < disk_found_full_at_ + 2s && message.find("the gateway was full") != std::string_view::npos) {
    ++machine_.around.circumstances.refusals_for_full_disk;
    machine_.around.circumstances.refused_for_full_disk_at = run_.now();
  }
  if (event == "role_changed") lineage_.reset();
  if (event == "role_changed" && role() == node::Role::kPrimary)
    machine_.around.copies.OnPromoted(*this, node_->copies().front()->lineage, node_->stamp());
  changed_role_ = changed_role_ || event == "role_changed";
  if (event == "role_changed") machine_.around.copies.Look(machine_);
  if (event == "lineage_ended") machine_.around.copies.OnSpooling(machine_);
  Do(Effect::kEvent, [] {});
}

void Gateway::NoteRelay(const sctp::Datagram& datagram, bool outbound) {
  if (role() == node::Role::kPrimary || sctp::IsLoneHeartbeat(datagram)) return;
  Reader header(datagram.packet);
  const uint16_t source = header.U16(), destination = header.U16();
  Circumstances::Relays& relays = machine_.around.circumstances.latest_relays[outbound ? destination : source];
  (outbound ? relays.outbound : relays.inbound) = run_.now();
}

void Gateway::SendPacket(const sctp::Datagram& datagram) {
  NoteRelay(datagram, /*outbound=*/true);
  Do(Effect::kPacket, [this, route = datagram.route, packet = Copy(datagram.packet)] {
    machine_.around.segment.FromMachine(machine_, {route, packet});
  });
}

// It is no effect for a trap to count, but is held back with those before it.
void Gateway::RenewDeathNotice() {
  Action renew = [this, notice = node_->DeathNotice()] { death_notice_ = notice; };
  holding_ ? held_.push_back(std::move(renew)) : renew();
}

void Gateway::SetFence(Instant deadline) {
  Do(Effect::kAny, [this, deadline] {
    const bool was_open = machine_.FenceIsOpen();
    machine_.fence = deadline;
    // As the host does: see AddressKeeper.
    for (const Side side : kSides) {
      if (!was_open && machine_.holds_addresses[Index(side)]) machine_.around.segment.Announce(machine_, side);
    }
  });
}

void Gateway::HoldAddresses(Side side, bool hold) {
  Do(Effect::kAny, [this, side, hold] {
    run_.Trace(name_, "{} the addresses of {}", hold ? "announces" : "gives up", Name(side));
    machine_.holds_addresses[Index(side)] = hold;
    if (hold) machine_.around.segment.Announce(machine_, side);
  });
}

void Gateway::ProbeSegment() {
  Do(Effect::kAny, [this] {
    const Path path{Wire::kPeers, machine_.place, Place::kElsewhere};
    if (!fabric_.Connects(path) || !machine_.around.segment.Answers(MateOn(Wire::kLink), Other(machine_.side())))
      return;
    fabric_.Carry(path.reversed(),
                  [this] { Post(Source::kPeers, [this] { node_->OnSegmentAnswered(machine_.now()); }); });
  });
}

void Gateway::SendHeartbeat(pair::Network network, ByteView heartbeat) {
  Do(Effect::kAny, [this, network, bytes = Copy(heartbeat)] { Transmit(network, last_heartbeats_[network] = bytes); });
}

void Gateway::Transmit(pair::Network network, Bytes heartbeat) {
  const Wire wire = WireOf(network);
  if (!machine_.around.side_addresses.SpeakFrom(machine_, wire)) return;
  const Path path{wire, machine_.place, MateOn(wire).place};
  fabric_.Carry(
      path, [machine = &MateOn(wire), side = Other(machine_.side()), network, bytes = std::move(heartbeat)]() mutable {
        Gateway* mate = machine->gateway();
        if (!mate || !machine->Has(side)) return;
        mate->Post(Source::kHeartbeats, [mate, network, bytes = std::move(bytes)] {
          mate->node_->OnHeartbeat(mate->machine_.now(), network, bytes);
        });
      });
}

void Gateway::HoldUpLoop() {
  Pause();
  ++loop_hold_ups_;
  KeepWatch();
}

void Gateway::ReleaseLoop() {
  --loop_hold_ups_;
  Resume();
}

void Gateway::KeepWatch() {
  run_.After(machine_.config.pair.heartbeat_interval, [this] {
    if (!alive() || loop_hold_ups_ == 0) return;
    if (const bool process_runs = pauses() == loop_hold_ups_; process_runs) {
      for (const auto& [network, heartbeat] : last_heartbeats_) Transmit(network, heartbeat);
    }
    KeepWatch();
  });
}

void Gateway::AskArbiter(const pair::ArbiterRequest& request) {
  if (const auto forged = ForgeReply(machine_.around.defect, request)) {
    return Post(Source::kArbiter, [this, forged] { node_->OnArbiterReply(machine_.now(), *forged); });
  }
  Do(request.replacement && !request.is_trial() ? Effect::kSwap : Effect::kAny, [this, request] {
    machine_.around.arbiter.Ask(machine_.place, request, [this](const pair::ArbiterReply& reply) {
      Post(Source::kArbiter, [this, reply] { node_->OnArbiterReply(machine_.now(), reply); });
    });
  });
}

void Gateway::AppendWal(uint64_t segment, replication::WalAppend append, uint64_t ticket) {
  Do(Effect::kWal,
     [this, segment, ticket, bytes = append.Flat(segment)] { machine_.disk.Append(segment, bytes, ticket); });
}

void Gateway::TryDisk(size_t) {
  run_.After(machine_.disk.DrawLatency(), [this] {
    const auto failure = machine_.disk.full() ? std::optional("No space left on device") : std::nullopt;
    Post(Source::kDisk, [this, failure] {
      size_t taken = 0;
      for (const auto& [segment, file] : machine_.disk.files()) taken += file.bytes.size();
      disk_found_full_at_ = failure ? run_.now() : kLongAgo;
      constexpr size_t kAmple = size_t{1} << 40;  // The greatest value would say that the room is not known.
      node_->OnDiskMeasured(failure ? 0 : kAmple, failure ? taken : kAmple);
      node_->OnDiskTried(failure);
    });
  });
}

void Gateway::RemoveWal(uint64_t first_segment, uint64_t end_segment) {
  Do(Effect::kWal, [=, this] {
    machine_.disk.Remove(first_segment, end_segment);
    if (first_segment < end_segment) machine_.around.copies.OnRemoval(machine_);
  });
}

// Only a primary notes an index of its own epoch. A process that is struck earlier in the turn never gets this far.
void Gateway::NoteRevealed(const pair::Revealed& note) {
  const bool reveals = role() == node::Role::kPrimary && note.stamp > pair::LogStamp{note.epoch};
  Action write = [this, note, reveals] {
    machine_.revealed = note;
    if (reveals) machine_.around.copies.OnRevealed(*this, note.lineage, note.stamp);
  };
  holding_ ? held_.push_back(std::move(write)) : write();
}

// The plan has the most that any process gets.
node::Config Gateway::DrawShards(node::Config config) {
  if (config.shards == 1) return config;
  config.shards = run_.dice.Between(1, config.shards);
  config.always_forks = run_.dice.Percent(80);
  return config;
}

void Gateway::RunTogether(size_t tasks, absl::FunctionRef<void(size_t)> task) {
  run_.Count("shards: forked");
  std::vector<size_t> left(tasks);
  std::iota(left.begin(), left.end(), 0);
  for (; !left.empty(); left.pop_back()) {
    std::swap(left[run_.dice.Below(left.size())], left.back());
    task(left.back());
  }
}

void Gateway::OrderSpool(spool::Order order) {
  if (const auto* discard = std::get_if<spool::Discard>(&order))
    machine_.around.copies.OnDiscard(machine_, discard->id);
  spool_thread_.Expect(order);
  Do(Effect::kWal, [this, order = std::move(order)] { spool_thread_.Push(order); });
}

}  // namespace hitless::sim
