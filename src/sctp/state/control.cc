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

}  // namespace

static_assert(2 * kMaxAddressesOfSide <= 8, "PeerAddress::reached_from has one bit for each");

std::string_view ToString(State state) {
  constexpr std::string_view kNames[] = {"cookie-wait",   "cookie-echoed",     "established",      "shutdown-pending",
                                         "shutdown-sent", "shutdown-received", "shutdown-ack-sent"};
  return kNames[static_cast<size_t>(state)];
}

std::optional<size_t> PeerAddresses::IndexOf(const IpAddress& ip) const {
  for (size_t index = 0; index < list.size(); ++index) {
    if (list[index].ip == ip) return index;
  }
  return std::nullopt;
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

size_t Control::max_packet_size() const {
  return (std::max(group.path_mtu, kMinPathMtu) - kLargestEncapsulation) & ~size_t{3};
}

size_t Control::max_fragment_size() const {
  const size_t auth = authentication.key.empty() ? 0 : kLargestAuthChunk;
  return max_packet_size() - wire::CommonHeader::kSize - auth - wire::Data::kHeaderSize;
}

bool Control::IsValid() const {
  const HmacAlgorithm algorithm = authentication.algorithm;
  return id.value != 0 && id.value != UINT64_MAX && state <= State::kShutdownAckSent &&
         identity.transport <= Transport::kIp && addresses.IsValid() && !local_addresses.empty() &&
         local_addresses.size() <= 2 * kMaxAddressesOfSide && steering.IsValid() &&
         (algorithm == HmacAlgorithm::kSha1 || algorithm == HmacAlgorithm::kSha256) &&
         peer_cookie.size() <= kMaxKeptValue && peer_asconf.responses.size() <= kMaxKeptValue;
}

}  // namespace hitless::sctp
