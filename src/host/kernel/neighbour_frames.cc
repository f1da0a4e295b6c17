#include "host/kernel/neighbour_frames.h"

#include <net/ethernet.h>
#include <netinet/icmp6.h>

#include <algorithm>

#include "wire/ip.h"

namespace hitless::host::kernel {
namespace {

constexpr uint8_t kOverrideFlag = 0x20;

Bytes Join(std::initializer_list<ByteView> parts) {
  Bytes joined;
  for (const ByteView part : parts) Append(joined, part);
  return joined;
}

// RFC 5227 uses requests for both probes (2.1.1) and announcements (2.3).
Frame ArpRequest(const Mac& sender_mac, ByteView sender, ByteView target) {
  const Bytes ethernet_ipv4_request = {0, 1, 0x08, 0, 6, 4, 0, 1};
  return {{0xff, 0xff, 0xff, 0xff, 0xff, 0xff},
          ETHERTYPE_ARP,
          Join({ethernet_ipv4_request, sender_mac, sender, Mac{}, target})};
}

// RFC 4861, 4.3 and 4.4, to a multicast group (RFC 2464, 7).
Frame Discovery(uint8_t type, const IpAddress& source, const IpAddress& group, const IpAddress& target,
                const Mac& mac) {
  const bool advertisement = type == ND_NEIGHBOR_ADVERT;
  const uint8_t flags = advertisement ? kOverrideFlag : 0;
  const uint8_t option = advertisement ? ND_OPT_TARGET_LINKADDR : ND_OPT_SOURCE_LINKADDR;
  Bytes message = Join({Bytes{type, 0, 0, 0, flags, 0, 0, 0}, target.octets, Bytes{option, 1}, mac});

  const auto size = static_cast<uint8_t>(message.size());
  const uint16_t checksum =
      wire::InternetChecksum(Join({source.octets, group.octets, Bytes{0, size, 0, IPPROTO_ICMPV6}, message}));
  message[2] = checksum >> 8;
  message[3] = checksum & 0xff;
  return {{0x33, 0x33, group.octets[12], group.octets[13], group.octets[14], group.octets[15]},
          ETHERTYPE_IPV6,
          Join({Bytes{0x60, 0, 0, 0, 0, size, IPPROTO_ICMPV6, 255}, source.octets, group.octets, message})};
}

}  // namespace

Frame Announcement(const IpAddress& address, const Mac& mac) {
  if (address.family() == Family::kIpv4) return ArpRequest(mac, address.bytes(), address.bytes());
  return Discovery(ND_NEIGHBOR_ADVERT, address, *IpAddress::Parse("ff02::1"), address, mac);  // RFC 4861, 7.2.6
}

Frame Probe(const IpAddress& address, const Mac& own) {
  if (address.family() == Family::kIpv4) return ArpRequest(own, Bytes(4), address.bytes());
  // From a link-local address (RFC 4291, appendix A): the answer to one from :: would go to every node.
  const IpAddress source = {{0xfe, 0x80, 0, 0, 0, 0, 0, 0, static_cast<uint8_t>(own[0] ^ 2), own[1], own[2], 0xff, 0xfe,
                             own[3], own[4], own[5]}};
  IpAddress solicited_node = *IpAddress::Parse("ff02::1:ff00:0");
  std::copy(address.octets.end() - 3, address.octets.end(), solicited_node.octets.end() - 3);
  return Discovery(ND_NEIGHBOR_SOLICIT, source, solicited_node, address, own);
}

uint16_t EthertypeOfDiscovery(Family family) { return family == Family::kIpv4 ? ETHERTYPE_ARP : ETHERTYPE_IPV6; }

size_t OffsetOfClaim(Family family) { return family == Family::kIpv4 ? 14 : wire::kIpv6HeaderSize + 8; }

bool Claims(ByteView payload, const IpAddress& address) {
  const size_t offset = OffsetOfClaim(address.family());
  const ByteView wanted = address.bytes();
  if (payload.size() < offset + wanted.size()) return false;
  if (!std::equal(wanted.begin(), wanted.end(), payload.begin() + offset)) return false;
  return address.family() == Family::kIpv4 ||
         (payload[6] == IPPROTO_ICMPV6 && payload[wire::kIpv6HeaderSize] == ND_NEIGHBOR_ADVERT);
}

Mac MacNamedIn(ByteView payload, Family family) {
  constexpr size_t kTargetAndOptionHeader = 18;
  Mac mac{};
  const size_t offset =
      family == Family::kIpv4 ? OffsetOfClaim(family) - mac.size() : OffsetOfClaim(family) + kTargetAndOptionHeader;
  if (payload.size() >= offset + mac.size()) std::ranges::copy(payload.subspan(offset, mac.size()), mac.begin());
  return mac;
}

}  // namespace hitless::host::kernel
