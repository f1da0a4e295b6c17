#include "cable.h"

#include <net/ethernet.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <unistd.h>

#include <cstring>
#include <system_error>
#include <utility>

#include "wire/ip.h"

namespace hitless::rogue {
namespace {

constexpr int kBufferSize = 8 << 20;

// Returns whether the host has a way there.
bool Connect(int socket, const IpAddress& address, uint16_t port) {
  sockaddr_in four{.sin_family = AF_INET, .sin_port = htons(port)};
  sockaddr_in6 six{.sin6_family = AF_INET6, .sin6_port = htons(port)};
  const bool ipv4 = address.family() == Family::kIpv4;
  std::memcpy(ipv4 ? static_cast<void*>(&four.sin_addr) : &six.sin6_addr, address.bytes().data(),
              address.bytes().size());
  return ipv4 ? connect(socket, reinterpret_cast<sockaddr*>(&four), sizeof four) == 0
              : connect(socket, reinterpret_cast<sockaddr*>(&six), sizeof six) == 0;
}

int DomainOf(const IpAddress& address) { return address.family() == Family::kIpv4 ? AF_INET : AF_INET6; }

// Connecting a UDP socket sends nothing. These addresses are for documentation, so only a default route leads there.
bool HasDefaultRoute() {
  for (const char* text : {"203.0.113.255", "2001:db8::1"}) {
    const IpAddress nowhere = *IpAddress::Parse(text);
    const int probe = socket(DomainOf(nowhere), SOCK_DGRAM, 0);
    const bool routed = Connect(probe, nowhere, 9);
    close(probe);
    if (routed) return true;
  }
  return false;
}

}  // namespace

Cable::Cable(const IpAddress& gateway, uint16_t gateway_udp_port)
    : over_udp_(gateway_udp_port != 0),
      has_ip_header_(gateway_udp_port == 0 && gateway.family() == Family::kIpv4),
      overhead_(ETHER_HDR_LEN + (gateway.family() == Family::kIpv4 ? wire::kIpv4HeaderSize : wire::kIpv6HeaderSize) +
                (gateway_udp_port == 0 ? 0 : wire::kUdpHeaderSize)),
      socket_(gateway_udp_port == 0 ? socket(DomainOf(gateway), SOCK_RAW | SOCK_NONBLOCK, IPPROTO_SCTP)
                                    : socket(DomainOf(gateway), SOCK_DGRAM | SOCK_NONBLOCK, 0)) {
  if (HasDefaultRoute()) throw std::runtime_error("this host has a default route, so it is not one of the drill's");
  const int one_hop = 1;
  setsockopt(socket_, IPPROTO_IP, IP_TTL, &one_hop, sizeof one_hop);
  setsockopt(socket_, IPPROTO_IPV6, IPV6_UNICAST_HOPS, &one_hop, sizeof one_hop);
  for (const int option : {SO_SNDBUF, SO_RCVBUF, SO_SNDBUFFORCE, SO_RCVBUFFORCE}) {
    setsockopt(socket_, SOL_SOCKET, option, &kBufferSize, sizeof kBufferSize);
  }
  if (!Connect(socket_, gateway, gateway_udp_port))
    throw std::system_error(errno, std::system_category(), gateway.ToString());
}

Cable::~Cable() { close(socket_); }

void Cable::Queue(ByteView packet) {
  waiting_.emplace_back(packet.begin(), packet.end());
  bits_queued_ += 8 * (overhead_ + packet.size());
}

// Small UDP packets of one size go through the kernel together, or one core could not send enough of them. What it
// refuses is lost, as when the gateway's machine is off.
void Cable::Flush() {
  constexpr size_t kLargestTogether = 256;
  constexpr size_t kMostTogether = 32;
  for (size_t first = 0, count = 1; first < waiting_.size(); first += std::exchange(count, 1)) {
    Bytes& bytes = waiting_[first];
    const size_t size = bytes.size();
    const size_t most = std::min(over_udp_ && size <= kLargestTogether ? kMostTogether : 1, waiting_.size() - first);
    for (; count < most && waiting_[first + count].size() == size; ++count) Append(bytes, waiting_[first + count]);
    const int segment = count > 1 ? static_cast<int>(size) : 0;
    if (std::exchange(segment_, segment) != segment)
      setsockopt(socket_, SOL_UDP, UDP_SEGMENT, &segment, sizeof segment);
    send(socket_, bytes.data(), bytes.size(), 0);
  }
  waiting_.clear();
}

void Cable::Receive(const std::function<void(ByteView)>& on_packet) const {
  std::array<uint8_t, 2048> buffer;
  for (int left = 64; left > 0; --left) {
    const ssize_t size = recv(socket_, buffer.data(), buffer.size(), 0);
    if (size <= 0) return;
    on_packet(ByteView(buffer).first(size).subspan(has_ip_header_ ? wire::kIpv4HeaderSize : 0));
  }
}

}  // namespace hitless::rogue
