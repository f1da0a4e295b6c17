#include "host/kernel/announcer.h"

#include <netinet/tcp.h>
#include <poll.h>

#include "host/kernel/identity.h"
#include "host/kernel/lapse.h"
#include "host/kernel/layout.h"
#include "host/system/errors.h"
#include "host/system/socket.h"

namespace hitless::host::kernel {
namespace {

// Both fences close for a moment at every change of primary, and a router with no route at all tells the peers so.
constexpr Duration kWithdrawAfterLapse = 5 * kBriefLapse;
constexpr Duration kSessionPoll = 50ms;
constexpr Duration kKeepaliveInterval = Duration(bgp::kHoldTime) / 6;
constexpr Duration kLoopbackConnect = 10ms;
constexpr Duration kReportAfter = 2s;  // the daemon may start a moment after us

}  // namespace

bool IsBackupFor(const Config& config, const Fence& fence, Side side) {
  return config.bgp_backup && side != config.side && fence.IsClaimed(config.side);
}

Announcer::Routes Announcer::Wanted(Instant now) const {
  Routes routes;
  if (now > fence_open_at_ + kWithdrawAfterLapse) return routes;
  for (const Side side : kSides) {
    const bool claimed = fence_.IsClaimed(side);
    if (!claimed && !IsBackupFor(config_, fence_, side)) continue;
    const Rank own = fence_.IsClaimed(Other(side)) ? Rank::kOwnOfBoth : Rank::kOwn;
    const Rank rank = !claimed ? Rank::kBackup : side == config_.side ? own : Rank::kAdopted;
    for (const IpNetwork& network : config_.service[Index(side)])
      routes[network.address] = claimed && is_lone_ && config_.bgp_backup ? Rank::kLone : rank;
  }
  for (const RouteTrial& trial : trials_) {
    const auto route = routes.find(trial.address());
    if (route != routes.end() && trial.draws(now)) route->second = std::min(route->second, Rank::kOnTrial);
  }
  return routes;
}

bool Announcer::lacks_bfd() const {
  return std::ranges::any_of(config_.routers, [&](const IpAddress& each) { return received_.Has(bgp::SignOf(each)); });
}

Instant Announcer::StepTrials(Instant now) {
  if (lacks_bfd()) trials_.clear();
  if (!tries_routes() || announced_.empty() || !fence_.IsClaimed(config_.side)) return kNever;
  const std::vector<IpNetwork>& mates = config_.service[Index(Other(config_.side))];
  for (size_t index = trials_.size(); index < mates.size(); ++index) {
    const size_t own = CounterpartOf(config_, index);
    trials_.emplace_back(config_.interfaces[own], config_.routers[own],
                         config_.service[Index(config_.side)][own].address, mates[index].address);
  }
  Instant next = kNever;
  for (RouteTrial& trial : trials_) next = std::min(next, trial.Step(now));
  return next;
}

void Announcer::RepeatTrials(Instant now) {
  for (RouteTrial& trial : trials_) trial.Repeat(now);
}

bool Announcer::lacks_route(Instant now) const {
  const auto is_proven = [&](const RouteTrial& trial) { return trial.proven(now); };
  return tries_routes() && (trials_.empty() || !std::ranges::all_of(trials_, is_proven));
}

Instant Announcer::route_proven_at() const {
  return trials_.empty() ? kLongAgo : std::ranges::min_element(trials_, {}, &RouteTrial::proven_at)->proven_at();
}

bool Announcer::diverts(Instant now) const {
  return std::ranges::any_of(trials_, [&](const RouteTrial& trial) { return trial.diverts(now); });
}

Instant Announcer::Step(Instant now) {
  if (fence_.IsOpen(now)) fence_open_at_ = now;
  const Instant trials_due = StepTrials(now);  // First, so that a trial that is over is withdrawn at once.
  const absl::Status status = Converse(now);
  if (status.ok()) return std::min(trials_due, now + kSessionPoll);

  session_ = {};
  announced_.clear();
  received_ = {};
  trials_.clear();
  if (!failing_since_) failing_since_ = now;
  if (now - *failing_since_ >= kReportAfter && !std::exchange(reported_, true)) {
    log_.Write(Severity::kAlarm, "bgp_down",
               "No address is announced, so the peers cannot reach this machine: " + std::string(status.message()) +
                   ". Is bird running, with the file from `hitless bird`?");
  }
  return now + kSessionPoll;
}

absl::Status Announcer::Converse(Instant now) {
  Bytes out;
  if (!session_.valid()) {
    if (absl::Status status = Open(out); !status.ok()) return status;
    heard_at_ = now;
    keepalive_at_ = kLongAgo;
  }
  if (absl::Status status = Listen(now); !status.ok()) return status;
  if (now >= keepalive_at_) {
    bgp::PutKeepalive(out);
    keepalive_at_ = now + kKeepaliveInterval;
  }
  const Routes before = std::exchange(announced_, Wanted(now));
  for (const auto& [address, rank] : announced_) {
    const auto earlier = before.find(address);
    if (earlier == before.end() || earlier->second != rank) {
      bgp::PutAnnouncement(out, address, static_cast<uint32_t>(rank));
    }
  }
  for (const auto& [address, rank] : before) {
    if (!announced_.contains(address)) bgp::PutWithdrawal(out, address);
  }
  if (out.empty() || send(session_.get(), out.data(), out.size(), MSG_NOSIGNAL) == std::ssize(out)) return {};
  return SystemError("write to the routing daemon");
}

// What follows the OPEN does not wait for the daemon's: there is nothing to negotiate, and a refusal ends the session.
absl::Status Announcer::Open(Bytes& out) {
  auto socket = BindSocket({*IpAddress::Parse(bgp::kGatewayAddress), 0}, SOCK_STREAM);
  if (!socket.ok()) return socket.status();
  SetOption(socket->get(), IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(socket->get(), SOL_SOCKET, SO_MARK, static_cast<int>(BaseMark(config_)));  // see rules.cc

  const SocketAddress daemon(*IpAddress::Parse(bgp::kDaemonAddress), config_.bgp_port);
  const auto dial = [&] { return connect(socket->get(), daemon.raw(), daemon.size()) == 0; };
  pollfd connecting = {socket->get(), POLLOUT};
  if (!dial() && !(errno == EINPROGRESS && poll(&connecting, 1, kLoopbackConnect / 1ms) >= 0 && dial())) {
    return SystemError("connect to the routing daemon at " + daemon.ToString());
  }
  session_ = *std::move(socket);
  bgp::PutOpen(out);
  return {};
}

absl::Status Announcer::Listen(Instant now) {
  std::array<uint8_t, 4 * kKiB> buffer;
  ssize_t size = 0;
  while ((size = recv(session_.get(), buffer.data(), buffer.size(), 0)) > 0) {
    heard_at_ = now;
    received_.OnBytes(ByteView(buffer).first(size));
  }
  if (size == 0 || errno != EAGAIN) return absl::UnavailableError("the routing daemon has ended the session");
  if (now - heard_at_ > bgp::kHoldTime) return absl::UnavailableError("the routing daemon is silent");
  if (heard_at_ == now && !announced_.empty()) {
    failing_since_.reset();
    if (std::exchange(reported_, false)) log_.Write(Severity::kInfo, "bgp_up", "The addresses are announced again.");
  }
  return {};
}

}  // namespace hitless::host::kernel
