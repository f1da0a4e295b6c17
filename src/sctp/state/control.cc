#include "sctp/state/control.h"

#include <algorithm>

#include "wire/asconf.h"
#include "wire/data.h"
#include "wire/ip.h"
#include "wire/packet.h"

namespace hitless::sctp {
namespace {

// Allowing for both always lets a chunk be resent unchanged on any path.
constexpr size_t kLargestEncapsulation = wire::kIpv6HeaderSize + wire::kUdpHeaderSize;
constexpr size_t kLargestAuthChunk = wire::Auth::kHeaderSize + 32;

std::optional<size_t> PlaceOfTranslatedPort(const Control& control, const IpAddress& local, const IpAddress& remote) {
  const size_t places = std::min(control.addresses.translated.ports.size(), control.local_addresses.size() - 1);
  for (size_t place = 0; place < places; ++place) {
    if (control.local_addresses[place + 1] == local && remote == control.peer.origin) return place;
  }
  return std::nullopt;
}

}  // namespace

static_assert(2 * kMaxAddressesOfSide <= 8, "PeerAddress::reached_from has one bit for each");

std::string_view ToString(State state) {
  constexpr std::string_view kNames[] = {"cookie-wait",   "cookie-echoed",     "established",      "shutdown-pending",
                                         "shutdown-sent", "shutdown-received", "shutdown-ack-sent"};
  return kNames[static_cast<size_t>(state)];
}

bool PeerAddresses::IsValid() const {
  if (list.size() > kMaxPeerAddresses || primary >= list.size()) return false;
  for (size_t index = 0; index < list.size(); ++index) {
    if (IndexOf(list[index].ip) != index) return false;
  }
  return true;
}

bool Control::HasLocalAddress(const IpAddress& ip) const {
  return std::ranges::find(local_addresses, ip) != local_addresses.end();
}

uint16_t Control::UdpPortOf(const IpAddress& local, const IpAddress& remote) const {
  const bool has_any = std::ranges::any_of(addresses.translated.ports, [](uint16_t port) { return port != 0; });
  const std::optional<size_t> place = has_any ? PlaceOfTranslatedPort(*this, local, remote) : std::nullopt;
  const uint16_t translated = place ? addresses.translated.ports[*place] : 0;
  return translated != 0 ? translated : addresses.list[addresses.IndexOf(remote).value()].udp_port;
}

// Most NATs give all paths one port. So the path of the handshake sets it for each that has not shown one of its own.
PeerAddresses Control::WithUdpPortOf(const Route& route) const {
  PeerAddresses changed = addresses;
  uint16_t& usual = changed.list[changed.IndexOf(route.remote).value()].udp_port;
  if (const std::optional<size_t> place = PlaceOfTranslatedPort(*this, route.local, route.remote)) {
    changed.translated.ports[*place] = route.remote_udp_port == usual ? 0 : route.remote_udp_port;
  } else {
    usual = route.remote_udp_port;
  }
  return changed;
}

size_t PacketSizeFor(uint16_t path_mtu) {
  return (std::max(path_mtu, kMinPathMtu) - kLargestEncapsulation) & ~size_t{3};
}

size_t Control::FragmentSizeFor(uint16_t path_mtu) const {
  const size_t auth = authentication.key.empty() ? 0 : kLargestAuthChunk;
  return PacketSizeFor(path_mtu) - wire::CommonHeader::kSize - auth - wire::Data::kHeaderSize;
}

bool Control::IsValid() const {
  const HmacAlgorithm algorithm = authentication.algorithm;
  return id.value != 0 && id.value != UINT64_MAX && state <= State::kShutdownAckSent && lowered_mtu <= group.path_mtu &&
         identity.transport <= Transport::kIp && addresses.IsValid() && !local_addresses.empty() &&
         local_addresses.size() <= 2 * kMaxAddressesOfSide && steering.IsValid() &&
         (algorithm == HmacAlgorithm::kSha1 || algorithm == HmacAlgorithm::kSha256) &&
         peer_cookie.size() <= kMaxKeptValue && peer_asconf.responses.size() <= kMaxKeptValue;
}

}  // namespace hitless::sctp
