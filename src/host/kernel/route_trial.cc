#include "host/kernel/route_trial.h"

#include "host/system/socket.h"
#include "sctp/types/addresses.h"

namespace hitless::host::kernel {
namespace {

constexpr Duration kPingInterval = 5ms;
constexpr Duration kGreetingInterval = 50ms;
constexpr Duration kTrial = 1s;
constexpr Duration kSlowestRouter = 2s;
constexpr Duration kRoutersJitter = 100ms;
constexpr Duration kBetweenTrials = 10s;
// RFC 792, with its checksum, and RFC 4443, which Linux sums itself.
constexpr std::array<uint8_t, 8> kEcho4 = {8, 0, 0xf7, 0xff};
constexpr std::array<uint8_t, 8> kEcho6 = {128};
constexpr uint8_t kEchoReply4 = 0;
constexpr uint8_t kEchoReply6 = 129;

}  // namespace

bool RouteTrial::draws(Instant now) const { return stage_ == Stage::kTrying && now < began_at_ + kTrial; }

void RouteTrial::Repeat(Instant now) {
  if (stage_ != Stage::kProven) return;
  stage_ = Stage::kGreeting;
  began_at_ = ping_at_ = kLongAgo;
  proven_until_ = now + kTrial + kSlowestRouter;
}

void RouteTrial::OnAnswer(Instant now) {
  if (stage_ == Stage::kGivingBack) {
    diverts_until_ = std::max(diverts_until_, std::min(now + kRoutersJitter, began_at_ + kTrial + kSlowestRouter));
    return;
  }
  socket_ = {};
  ping_at_ = now;
  if (stage_ == Stage::kTrying) diverts_until_ = now + std::min(now - began_at_, kSlowestRouter) + kRoutersJitter;
  if (stage_ == Stage::kTrying) proven_at_ = now;
  if (stage_ == Stage::kTrying && proven(now)) proven_until_ = kNever;
  stage_ = stage_ == Stage::kGreeting ? Stage::kTrying : Stage::kGivingBack;
}

Instant RouteTrial::Step(Instant now) {
  if (IsAnswered()) OnAnswer(now);
  // A repeat pings on, to see when the address has gone back. At the first trial there may be no mate to take it.
  if (stage_ == Stage::kGivingBack && diverts(now) && !proven(now)) return diverts_until_;
  if (stage_ == Stage::kGivingBack && !diverts(now)) {
    stage_ = Stage::kProven;
    proven_until_ = kNever;
    socket_ = {};
  }
  if (stage_ == Stage::kProven) return kNever;
  if (stage_ == Stage::kTrying && now >= began_at_ + kBetweenTrials) {
    began_at_ = now;
    diverts_until_ = now + kTrial + kSlowestRouter;
  }
  if (stage_ == Stage::kTrying && !diverts(now)) return began_at_ + kBetweenTrials;
  if (now >= ping_at_) {
    Ping(stage_ == Stage::kGreeting ? own_ : mates_);
    ping_at_ = now + (stage_ == Stage::kGreeting ? kGreetingInterval : kPingInterval);
  }
  return ping_at_;
}

void RouteTrial::Ping(const IpAddress& from) {
  const bool ipv4 = from.family() == Family::kIpv4;
  if (!socket_.valid()) {
    auto socket = BindSocket({from, 0}, SOCK_RAW, ipv4 ? int{IPPROTO_ICMP} : int{IPPROTO_ICMPV6});
    if (!socket.ok()) return;
    socket_ = *std::move(socket);
    if (sctp::IsIpv6LinkLocal(router_)) {
      setsockopt(socket_.get(), SOL_SOCKET, SO_BINDTODEVICE, interface_.data(), interface_.size());
    }
  }
  const SocketAddress to(router_, 0);
  sendto(socket_.get(), (ipv4 ? kEcho4 : kEcho6).data(), kEcho4.size(), 0, to.raw(), to.size());
}

// Only an IPv4 socket gives the IP header too.
bool RouteTrial::IsAnswered() {
  constexpr int kMostAtOnce = 64;
  const bool ipv4 = router_.family() == Family::kIpv4;
  for (int count = 0; count < kMostAtOnce && socket_.valid(); ++count) {
    std::array<uint8_t, 64> packet{};
    SocketAddress from;
    socklen_t size = sizeof from;
    if (recvfrom(socket_.get(), packet.data(), packet.size(), 0, from.raw(), &size) <= 0) break;
    const bool is_reply = ipv4 ? packet[4 * (packet[0] & 0xf)] == kEchoReply4 : packet[0] == kEchoReply6;
    if (is_reply && from.address() == router_) return true;
  }
  return false;
}

}  // namespace hitless::host::kernel
