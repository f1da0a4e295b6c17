#include "host/search/routed_sockets.h"

#include <fmt/core.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <algorithm>

#include "host/config/parts.h"
#include "host/kernel/layout.h"
#include "pair/search.h"

namespace hitless::host {
namespace {

constexpr int kMostSearchFramesPerCall = 16;
constexpr size_t kMostCallers = 16;

}  // namespace

RoutedSockets::Socket::Socket(FileDescriptor opened, EventLoop& loop, RoutedSockets& owner)
    : descriptor(std::move(opened)),
      watch(loop, descriptor.get(), Urgency::kLoad,  // Any peer can write to it.
            [&owner, socket = descriptor.get()] { owner.Receive(socket); }) {}

RoutedSockets::RoutedSockets(const Config& config, EventLoop& loop, EventLog& log, Handler handler)
    : loop_(loop), log_(log), handler_(std::move(handler)) {
  const auto has_heartbeats = [&](const IpAddress& address) {
    return std::ranges::any_of(config.machines,
                               [&](const Machine& each) { return each.link == address || each.management == address; });
  };
  const auto vrf_of = [part = KernelPart(config)](const IpAddress& address) { return kernel::VrfOf(part, address); };
  const Machine& self = config.self();
  for (size_t index = 0; index < self.service.size(); ++index) {
    const IpAddress& address = self.service[index].address;
    if (has_heartbeats(address)) continue;
    std::optional<IpAddress>& router = listeners_[Open({address, config.ports.link}, vrf_of(address))];
    if (index < self.routers.size() && address.family() == Family::kIpv4) router = self.routers[index];
  }

  std::vector<IpAddress> mates = config.mate().public_addresses;
  for (const IpNetwork& service : config.mate().service) {
    if (std::ranges::count(mates, service.address) == 0) mates.push_back(service.address);
  }
  std::erase_if(mates, has_heartbeats);
  std::map<Family, int> senders;
  for (const IpAddress& address : mates) {
    const bool is_ipv4 = address.family() == Family::kIpv4;
    if (!senders.contains(address.family()))
      senders[address.family()] = Open({*IpAddress::Parse(is_ipv4 ? "0.0.0.0" : "::"), 0}, vrf_of(address));
    const Target target{senders[address.family()], {address, config.ports.link}};
    mate_.push_back(target);
    // A machine on a routed site needs routes only to the peers.
    for (const IpAddress& router : self.routers) {
      if (is_ipv4 && router.family() == Family::kIpv4) mate_.emplace_back(target).router = router;
    }
  }
  if (self.routers.empty()) return;
  raw_ = FileDescriptor(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_RAW));
  SetOption(raw_.get(), SOL_SOCKET, SO_BINDTOIFINDEX, vrf_of(self.service.front().address));
}

int RoutedSockets::Open(const SocketAddress& local, int vrf) {
  absl::StatusOr<FileDescriptor> opened = BindSocket(local, SOCK_DGRAM, 0, /*share_port=*/false, vrf);
  if (opened.ok()) return sockets_.emplace_back(*std::move(opened), loop_, *this).descriptor.get();
  log_.Write(Severity::kWarning, "search_limited",
             fmt::format("The search for a second primary lacks a way: {}.", std::string(opened.status().message())));
  return -1;
}

// A frame that fails is lost like any other.
void RoutedSockets::Send(ByteView frame) {
  std::erase_if(callers_, [now = Now()](const Target& each) { return each.until <= now; });
  for (const auto* const targets : {&mate_, &callers_}) {
    for (const Target& target : *targets) {
      if (target.router) SendThroughRouter(target, frame);
      if (!target.router)
        sendto(target.socket, frame.data(), frame.size(), 0, target.address.raw(), target.address.size());
    }
  }
}

// Linux routes a raw packet by the address that it is sent to, and not by its header. It fills in the header's length
// and checksum, and a source of zero (raw(7)). UDP over IPv4 needs no checksum (RFC 768).
void RoutedSockets::SendThroughRouter(const Target& target, ByteView frame) const {
  SocketAddress local;
  socklen_t local_size = sizeof local;
  if (getsockname(target.socket, local.raw(), &local_size) != 0) return;
  struct {
    iphdr ip;
    udphdr udp;
  } headers{};
  headers.ip.version = IPVERSION;
  headers.ip.ihl = sizeof(iphdr) / sizeof(uint32_t);
  headers.ip.ttl = IPDEFTTL;
  headers.ip.protocol = IPPROTO_UDP;
  std::memcpy(&headers.ip.saddr, local.address().bytes().data(), sizeof headers.ip.saddr);
  std::memcpy(&headers.ip.daddr, target.address.address().bytes().data(), sizeof headers.ip.daddr);
  headers.udp.source = htons(local.port());
  headers.udp.dest = htons(target.address.port());
  headers.udp.len = htons(sizeof(udphdr) + frame.size());
  Bytes packet(sizeof headers);
  std::memcpy(packet.data(), &headers, sizeof headers);
  Append(packet, frame);
  const SocketAddress router(*target.router, 0);
  sendto(raw_.get(), packet.data(), packet.size(), 0, router.raw(), router.size());
}

void RoutedSockets::Receive(int socket) {
  std::array<uint8_t, 2 * kKiB> buffer{};
  for (int reads = 0; reads < kMostSearchFramesPerCall; ++reads) {
    SocketAddress sender;
    socklen_t sender_size = sizeof sender;
    const ssize_t size = recvfrom(socket, buffer.data(), buffer.size(), 0, sender.raw(), &sender_size);
    if (size < 0) return;
    if (!handler_(ByteView(buffer).first(size)) || !listeners_.contains(socket)) continue;
    std::erase_if(callers_, [&](const Target& each) { return each.socket == socket && each.address == sender; });
    if (callers_.size() == kMostCallers) callers_.erase(callers_.begin());
    callers_.push_back({socket, sender, listeners_[socket], Now() + pair::Search::kAnswerLasts});
  }
}

}  // namespace hitless::host
