#include "host/daemon/gateway.h"

#include "host/config/parts.h"
#include "host/spool/disk_folder.h"
#include "host/system/allocator.h"
#include "host/system/clock.h"
#include "host/wal/disk_trial.h"

namespace hitless::host {
namespace {

constexpr Duration kHeartbeatSlack = 1ms;
constexpr int kMaxHeartbeatRounds = 3;

// Long turns are cheap turns, because more messages share a packet. Only overload makes one this long.
constexpr Duration kInputPerTurn = 2000us;
// The loop would rather begin a round so late than wake a worker for the rest of its sending.
constexpr Duration kLeastSpareTime = 400us;
constexpr Duration kPingsGather = 500us;

constexpr Duration kHelperPoll = 1ms;
constexpr Duration kSocketRetry = 5s;

std::vector<sctp::Secret> VoucherKeys(const Config& config) {
  std::vector<sctp::Secret> keys;
  for (const Key& key : config.accepted_keys()) keys.push_back(key.Derive("vouchers").bytes);
  return keys;
}

std::vector<std::string> ApplicationEndpoints(const Config& config) {
  std::vector<std::string> endpoints;
  for (const Machine& machine : config.machines) {
    endpoints.push_back(SocketAddress(machine.management, config.ports.application).ToString());
  }
  return endpoints;
}

}  // namespace

Gateway::Gateway(const Config& config, EventLoop& loop, EventLog& log)
    : config_(config),
      loop_(loop),
      log_(log),
      disposal_("disposal", [](std::span<std::shared_ptr<void>>) {}),
      wal_(config.state_dir, log,
           {.synced =
                [this](std::vector<uint64_t> tickets) {
                  loop_.Post([this, tickets = std::move(tickets)] {
                    for (const uint64_t ticket : tickets) node_.OnWalSynced(Now(), ticket);
                  });
                },
            .failed =
                [this](uint64_t segment, std::string why) {
                  loop_.Post([this, segment, why] { node_.OnWalFailed(Now(), segment, why); });
                },
            .lost = [this](uint64_t segment) { loop_.Post([this, segment] { node_.OnWalLost(segment); }); }}),
      spools_(
          SpoolPath(config.state_dir), log,
          [this](spool::Report report) { loop_.Post([this, report = std::move(report)] { OnSpoolReport(report); }); }),
      peers_(
          pool_, loop, log, [this](auto packets) { return node_.OnPackets(Now(), std::move(packets)); },
          [this](const sctp::Datagram& quoted) { node_.OnProtocolUnreachable(Now(), quoted); }),
      connections_(pool_, loop, log, *this),
      node_(config.node, *this, Now()) {
  node_.SetVoucherKeys(VoucherKeys(config));
  node_.SetApplicationEndpoints(ApplicationEndpoints(config));
  spools_.SetPair(config);
}

absl::Status Gateway::Start() {
  // First, because a second process for the same addresses fails here, before it can disturb the first one's fence.
  if (absl::Status status = peers_.Open(config_); !status.ok()) return status;
  auto kernel = kernel::Kernel::Start(KernelPart(config_), log_,
                                      [this] { loop_.Post([this] { node_.OnSegmentAnswered(Now()); }); });
  if (!kernel.ok()) return kernel.status();
  kernel_ = *std::move(kernel);
  if (absl::Status status = side_addresses_.Start(config_, log_); !status.ok()) return status;
  if (!config_.node.pair.single) {
    auto watch = DeathWatch::Start(config_, [this] { kernel_->SetFence(kLongAgo); });
    if (!watch.ok()) return watch.status();
    death_watch_ = *std::move(watch);
  }
  if (const auto note = revealed_.Open(config_.run_dir); note.ok()) {
    node_.RecallRevealed(*note);
  } else {
    log_.Write(Severity::kAlarm, "no_resumption",
               "The gateway " + std::string(note.status().message()) +
                   ", so it will not resume its WAL after a crash. Put `run_dir` on a tmpfs with room.");
  }
  absl::Status status = wal_.Recover(
      [this](SegmentNumbers numbers, ByteView piece) { node_.Recover(numbers.segment, piece, numbers.written_as); },
      [this](bool has_end, const replication::WalName& listed) { node_.OnSegmentUnreadable(has_end, listed); },
      [this] { node_.OnSegmentRevoked(); });
  node_.OnDiskMeasured(FreeRoom(state_dir_, wal_.reserve()), WalRoom(state_dir_));
  if (status.ok() && !config_.node.pair.single) status = MeetMateAndArbiter();
  if (status.ok()) status = connections_.acceptor().Start(config_);
  return status;
}

absl::Status Gateway::MeetMateAndArbiter() {
  for (const pair::Network network : pair::kNetworks) {
    auto socket = HeartbeatSocket::Open(config_, network, loop_, log_, [this, network](ByteView heartbeat) {
      Note(node_.OnHeartbeat(Now(), network, heartbeat));
    });
    if (!socket.ok()) return socket.status();
    heartbeats_.push_back(*std::move(socket));
  }
  RenewDeathNotice();
  auto search = SearchSockets::Open(config_, loop_, log_, [this](ByteView message, bool is_verified) {
    is_verified ? node_.OnBroadcast(Now(), message) : node_.OnOtherKey(Now(), message);
  });
  if (!search.ok()) return search.status();
  search_ = *std::move(search);
  auto arbiter = arbiter::Connect(ArbiterPart(config_));
  if (arbiter.ok()) arbiter_ = std::move(*arbiter);
  return arbiter.status();
}

void Gateway::RenewDeathNotice() {
  if (!death_watch_) return;
  for (const pair::Network network : pair::kNetworks) {
    death_watch_->SetNotice(network, heartbeats_[Index(network)]->Sign(node_.DeathNotice()));
  }
}

void Gateway::OnReconfigured() {
  for (const auto& socket : heartbeats_) socket->SetKeys(config_);
  if (search_) search_->SetKeys(config_);
  RenewDeathNotice();
  node_.SetVoucherKeys(VoucherKeys(config_));
  spools_.SetPair(config_);
  node_.Reconfigure(Now(), config_.node.sctp, config_.node.digests);
}

void Gateway::ReplaceArbiter(std::shared_ptr<arbiter::Arbiter> arbiter, uint64_t store, bool elsewhere) {
  const bool moves = elsewhere || next_arbiter_;
  Dispose(std::exchange(next_arbiter_, std::move(arbiter)));
  moves ? node_.OfferArbiter(store) : SwitchArbiter();
}

// A timer that falls due between rounds waits too, since a turn of its own would cost as much as one with load.
// Only the end of the second disk's grace does not, since output waits for it.
void Gateway::Wait(Instant due) {
  gathers_ = Now() < next_round_at_;
  if (gathers_ && due <= turn_began_at_) return void(loop_.Wait(due, Urgency::kControl));
  const Instant release_at = gathers_ ? node_.NextRelease(Now()) : kNever;
  const Instant until = release_at > Now() ? std::min(release_at, next_round_at_) : next_round_at_;
  while (Now() < until) {
    if (loop_.Wait(pool_.Help() ? kLongAgo : until, Urgency::kControl)) return;
  }
  if (until < next_round_at_) return;
  gathers_ = false;
  if (std::exchange(awaits_more_pings_, false) && loop_.Wait(std::min(due, Now() + kPingsGather), Urgency::kControl))
    return;
  loop_.Wait(due, heed());
}

// What comes after a quiet spell does not wait. Nor does what the standby has just acknowledged wait behind the load.
void Gateway::TakeInput(Instant now) {
  const auto release = [this] {
    gathers_ = true;
    Turn();
    gathers_ = false;
  };
  if (!loop_.Dispatch(std::min(kInputPerTurn, config_.node.pair.suspect_after / 6), release)) return;
  // Idle workers ping together, since they answer the same Role.
  awaits_more_pings_ = now < next_round_at_ + kPingsGather && !IsNodeDue();
  next_round_at_ = now + node_.pace().gather;
}

// A turn after a sleep runs cold code, and takes several times as long as reading a sign of life.
// Between rounds it is only for output, for urgent news, and for what the last one has left undone.
bool Gateway::IsNodeDue() {
  if (gathers_ && node_.pace().gather > 0s) return node_due_ <= turn_began_at_ || node_.NextRelease(Now()) <= Now();
  if (loop_.PollNews() || node_.pace().gather > 0s) node_due_ = kLongAgo;
  return Now() >= node_due_;
}

Instant Gateway::Turn() {
  const bool is_due = IsNodeDue();
  if (is_due && heed() == Urgency::kLoad) peers_.PollHeartbeats();
  const Instant now = is_due ? turn_began_at_ = HearMateUntilNow() : Now();
  Instant deadline = WaitsForHungHelper(now) ? now + kHelperPoll : is_due ? RunNode(now) : node_due_;
  if (gathers_) deadline = std::min(deadline, next_round_at_);  // for what has been put off
  // Even while the node stands still, or a connection that is ready would wake the loop for ever.
  // The link first: its round trip overlaps the rest.
  deadline = std::min(deadline, connections_.Flush(Party::kMate));
  deadline = std::min(deadline, connections_.Flush(Party::kApplication));
  deadline = std::min(deadline, peers_.sender().Flush(now));
  return std::min(deadline, pool_.Dispatch(now, std::max(next_round_at_, Now() + kLeastSpareTime)));
}

void Gateway::Note(node::Node::Input input) {
  input == node::Node::Input::kRoutine ? loop_.NoteRoutine() : void(node_due_ = kLongAgo);
}

Instant Gateway::RunNode(Instant now) {
  if (node_.may_exit()) return now;
  FollowHost(now);
  RepeatRouteTrials(now);
  peers_.WatchBacklog(now);
  node_.OnHostLoad(MeasureLoad(now));
  node_.SetClockOrigin(std::chrono::system_clock::now().time_since_epoch() - now.time_since_epoch());
  node_due_ = node_.Turn(now, gathers_);
  if (config_.spares) side_addresses_.SetTenure(node_.tenure(), now);
  kernel_->SetLone(node_.is_lone_primary());
  if (const std::optional<int> core = cores_.PollQuieterCore()) pool_.MoveLoopTo(*core);
  pool_.UseWorkers(node_.pace().uses_threads);
  peers_.SetPace(node_.pace(), node_.is_calm());
  connections_.SetPace(node_.pace());
  return node_due_;
}

void Gateway::FollowHost(Instant now) {
  for (const auto& socket : heartbeats_) {
    if (node_.role() != pair::Role::kPrimary && !node_.hears_mate() && socket->refuses_mate())
      node_.OnOtherKey(now, socket->last_refused());
  }
  free_memory_.Note(node_.store().table().touch_count());
  if (node_.holds_associations_over_ip() && !has_bare_ip_ && now >= bare_ip_tried_at_ + kSocketRetry) {
    bare_ip_tried_at_ = now;
    const absl::Status opened = peers_.Open(config_, /*also_bare_ip=*/true);
    has_bare_ip_ = opened.ok();
    if (!has_bare_ip_) log_.Write(Severity::kAlarm, "no_socket", std::string(opened.message()));
  }
  if (const uint64_t renewed = kernel_->interfaces_renewed(); std::exchange(interfaces_renewed_, renewed) != renewed) {
    peers_.FollowInterfaces();
  }
  node_.OnHostFaults(
      {.fence = kernel_->damaged(),
       .socket = !has_bare_ip_ && bare_ip_tried_at_ != kLongAgo,
       .bfd = kernel_->lacks_bfd(),
       .route = kernel_->lacks_route(),
       .diverts = kernel_->diverts(),
       .steers_late = kernel_->IsLate(now),
       .hook = kernel_->hook_fails(),
       .awaits_hook = kernel_->awaits_hook(),
       .hook_checked_at = kernel_->hook_checked_at(),
       .between_hook_checks = kernel_->between_hook_checks(),
       .route_proven_at = kernel_->route_proven_at(),
       .between_route_trials = kernel_->route_proven_at() == kLongAgo ? 0s : config_.bgp->trial_interval});
}

void Gateway::RepeatSlowChecks(Instant now) {
  node_.TryRoute(now);
  kernel_->CheckHook();
}

void Gateway::RepeatRouteTrials(Instant now) {
  constexpr Duration kBetweenRequests = 100ms;
  if (now < routes_tried_at_ + kBetweenRequests || !node_.wants_route_trial()) return;
  routes_tried_at_ = now;
  kernel_->RepeatRouteTrials();
}

flow::HostLoad Gateway::MeasureLoad(Instant now) {
  return {.packets_received = peers_.packets_received(),
          .packets_sent = peers_.sender().packets_queued(),
          .unsent_packets = peers_.sender().backlog(),
          .packets_wait = peers_.Behind(now),
          .requests_wait = connections_.Behind(Party::kApplication, now),
          .link_wait = connections_.Behind(Party::kMate, now),
          .threads_wait = peers_.WaitForThreads(now),
          .processor = cores_.Look(now),
          .wasted_memory = MeasureWaste(now)};
}

// It matters only once much is held. What any process wastes is not the limit's to bear.
size_t Gateway::MeasureWaste(Instant now) {
  constexpr Duration kMeasureEvery = 200ms;
  constexpr size_t kOrdinaryWaste = 16 * kMiB;
  if (node_.store().inbound_bytes() < config_.node.sctp.receive_memory / 16) return 0;
  if (now >= waste_measured_at_ + kMeasureEvery) {
    waste_measured_at_ = now;
    wasted_memory_ = std::max(WastedMemory(), kOrdinaryWaste) - kOrdinaryWaste;
  }
  return wasted_memory_;
}

Headroom::Work Gateway::work() const {
  const node::Counters& counters = node_.counters();
  const sctp::Counters& sctp = counters.sctp;
  return {.own = sctp.packets_received + sctp.packets_sent + sctp.messages_received + sctp.messages_sent,
          .by_mate = counters.packets_sent_through_mate + counters.heartbeats_answered_by_mate};
}

// Heartbeats must prove that packets are getting out, so the node stands still with its helper. To the mate that is a
// loop that hangs.
bool Gateway::WaitsForHungHelper(Instant now) {
  const bool hung_before = std::exchange(helper_hangs_, pool_.Hangs(now));
  if (helper_hangs_ && !hung_before) {
    hang_found_at_ = now;
    log_.Write(Severity::kWarning, "stalled", "A thread that carries traffic stands still, so the loop waits for it.");
  }
  // To find the hang took 0.2 s. Half of that counts against the mate's patience, so that it takes over within 0.4 s.
  constexpr Duration kAlreadyBorne = 100ms;
  const bool is_overdue = helper_hangs_ && now + kAlreadyBorne >= hang_found_at_ + config_.node.pair.max_timeout;
  if (is_overdue && node_.role() == pair::Role::kPrimary) {
    for (const auto& socket : heartbeats_) socket->StopRepeats();
  }
  return helper_hangs_;
}

Urgency Gateway::heed() const { return !helper_hangs_ && node_.WantsInput() ? Urgency::kLoad : Urgency::kControl; }

// Returns a moment by which every heartbeat, but for the last millisecond's, has been handed over. The process may be
// held up at any instruction, and the node must not take what waits in a socket for its mate's silence.
Instant Gateway::HearMateUntilNow() {
  Instant now = Now();
  for (int round = 0; round < kMaxHeartbeatRounds && now - heard_until_ > kHeartbeatSlack; ++round) {
    heard_until_ = now;
    for (const auto& socket : heartbeats_) socket->Receive();
    now = Now();
  }
  return now;
}

void Gateway::SetFence(Instant deadline) {
  kernel_->SetFence(deadline);
  peers_.sender().set_fence(deadline);
}

void Gateway::Write(Severity severity, std::string_view event, std::string_view message) {
  log_.Write(severity, event, message);
}

void Gateway::SendHeartbeat(pair::Network network, ByteView heartbeat) {
  heartbeats_.at(Index(network))->Send(heartbeat);
}

void Gateway::AskArbiter(const pair::ArbiterRequest& request) {
  HITLESS_ASSERT(arbiter_);
  arbiter_->Ask(request, [this, request](absl::StatusOr<pair::Reading> reading) {
    loop_.Post([this, request, reading = std::move(reading)] {
      if (!reading.ok()) complaints_.OnFailure(Now(), request, reading.status());
      node_.OnArbiterReply(Now(), {request.id, reading.ok() ? std::optional(*reading) : std::nullopt});
      Note(node::Node::Input::kNews);
    });
  });
}

void Gateway::AppendWal(uint64_t segment, replication::WalAppend append, uint64_t ticket) {
  // If other files fill the disk, the windows must close before the stock of files is used up.
  // A measurement looks at every file, so a large stock is measured less often.
  if (append.size() < wal_bytes_until_measured_) {
    wal_bytes_until_measured_ -= append.size();
  } else {
    wal_bytes_until_measured_ = std::clamp(wal_.reserve() / 8, WalFile::kSize, 8 * WalFile::kSize);
    disk_trials_.Push(0);
  }
  wal_.Append(segment, std::move(append), ticket);
}

void Gateway::MeasureDisk() {
  loop_.Post([this, free = FreeRoom(state_dir_, wal_.reserve()), room = WalRoom(state_dir_)] {
    node_.OnDiskMeasured(free, room);
  });
}

void Gateway::RunDiskTrial(size_t room) {
  const absl::Status result = host::TryDisk(state_dir_, room);
  MeasureDisk();
  loop_.Post([this, result] {
    const std::string why(result.message());
    node_.OnDiskTried(result.ok() ? std::nullopt : std::optional(why));
  });
}

void Gateway::OnSpoolReport(const spool::Report& report) {
  node_.OnSpoolReport(Now(), report);
  for (const auto& [id, reply] : report.replies) {
    reply.empty() ? connections_.Close(id) : connections_.Send(id, reply);
    if (reply.empty()) couriers_.OnClosed(id);
  }
}

void Gateway::OnOpened(Party party, ConnectionId id, std::string identity) {
  if (IsCourier(identity)) return couriers_.OnOpened(id);
  if (party == Party::kMate) return node_.OnLinkOpened(Now(), id);
  connections_.DecodeFrames(id);
  node_.OnApplicationOpened(id, std::move(identity));
}

void Gateway::OnBytes(Party party, ConnectionId id, ByteView bytes) {
  if (couriers_.Has(id)) {
    if (!couriers_.OnBytes(id, bytes, std::bind_front(&node::Node::OnSpoolCall, &node_))) connections_.Close(id);
    return;
  }
  if (party == Party::kMate) node_.OnLinkBytes(Now(), id, bytes);
}

void Gateway::OnFrames(ConnectionId id, size_t bytes, std::span<mailbox::ReadFrame> frames) {
  Note(node_.OnApplicationFrames(Now(), id, bytes, frames));
}

void Gateway::OnClosed(Party party, ConnectionId id) {
  Note(node::Node::Input::kNews);
  if (couriers_.Has(id)) return couriers_.OnClosed(id);
  party == Party::kMate ? node_.OnLinkClosed(Now(), id) : node_.OnApplicationClosed(id);
}

void Gateway::OnHungUp(Party party, ConnectionId id) {
  Note(node::Node::Input::kNews);
  party == Party::kMate || couriers_.Has(id) ? OnClosed(party, id) : node_.OnHungUpOnApplication(Now(), id);
}

}  // namespace hitless::host
