#include "judge/capture/digester.h"

#include <arpa/inet.h>
#include <net/ethernet.h>
#include <netinet/icmp6.h>
#include <netinet/in.h>
#include <netinet/ip_icmp.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "formats.h"

namespace hitless::judge {
namespace {

using Bytes = std::span<const uint8_t>;

constexpr size_t kIpv4Header = 20;
constexpr size_t kIpv6Header = 40;
constexpr size_t kUdpHeader = 8;
constexpr size_t kCommonHeader = 12;
constexpr size_t kChunkHeader = 4;
constexpr size_t kDataHeader = 16;
constexpr size_t kSackHeader = 16;
constexpr size_t kInitHeader = 20;
constexpr size_t kShutdownSize = 8;
constexpr uint16_t kBfdPort = 3784;  // RFC 5881, 4
constexpr size_t kBfdSize = 24;
constexpr uint16_t kSearchPort = 7410;  // The gateways look for each other there, and no peer has to do with that.
constexpr size_t kSearchFraming = 2 + 16 + 4;  // a length, a tag and a mark
constexpr uint8_t kLastingDataFlags = 0x07;    // A retransmission may differ in the I bit (RFC 9260, 3.3.1).

uint16_t Read16(Bytes bytes, size_t at) { return static_cast<uint16_t>(bytes[at] << 8 | bytes[at + 1]); }
uint32_t Read32(Bytes bytes, size_t at) { return uint32_t{Read16(bytes, at)} << 16 | Read16(bytes, at + 2); }

IpAddress ToAddress(Bytes bytes) {
  IpAddress address{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF};
  std::copy(bytes.begin(), bytes.end(), address.end() - bytes.size());
  return address;
}

// Empty unless it quotes a whole UDP header.
Bytes QuotedUdp(uint8_t protocol, Bytes unreachable) {
  constexpr size_t kIcmpHeader = 8;
  const bool ipv4 = protocol == IPPROTO_ICMP;
  const size_t udp = kIcmpHeader + (ipv4 ? kIpv4Header : kIpv6Header);
  const bool is_udp =
      unreachable.size() >= udp + kUdpHeader && unreachable[kIcmpHeader + (ipv4 ? 9 : 6)] == IPPROTO_UDP;
  return is_udp ? unreachable.subspan(udp) : Bytes();
}

// On a routed site, a machine that has just booted may refuse its router's BFD before its own bird is listening.
bool RefusesBfd(uint8_t protocol, Bytes unreachable) {
  const Bytes udp = QuotedUdp(protocol, unreachable);
  return !udp.empty() && Read16(udp, 2) == kBfdPort && Read16(udp, 4) == kUdpHeader + kBfdSize;
}

bool HasSearchPort(Bytes udp) { return Read16(udp, 0) == kSearchPort || Read16(udp, 2) == kSearchPort; }

bool IsSearch(Bytes udp) {
  return udp.size() > kUdpHeader + kSearchFraming && HasSearchPort(udp) &&
         udp.size() == kUdpHeader + kSearchFraming + Read16(udp, kUdpHeader);
}

bool RefusesSearch(uint8_t protocol, Bytes unreachable) {
  const Bytes udp = QuotedUdp(protocol, unreachable);
  return !udp.empty() && HasSearchPort(udp);
}

Sighting::Data DigestData(Bytes chunk) {
  const Bytes lasting = chunk.subspan(8);
  Sighting::Data data{.tsn = Read32(chunk, 4),
                      .digest = static_cast<uint32_t>(
                          XXH3_64bits_withSeed(lasting.data(), lasting.size(), chunk[1] & kLastingDataFlags)),
                      .association = peer::kEveryAssociation};
  if ((chunk[1] & kFirstFragment) != 0 && chunk.size() >= kDataHeader + sizeof(peer::PayloadHeader)) {
    peer::PayloadHeader header;
    std::memcpy(&header, &chunk[kDataHeader], sizeof header);
    if (header.check == static_cast<uint32_t>(peer::PayloadSeed(header))) {
      data.association = header.association;
      data.id = static_cast<uint32_t>(header.id);
    }
  }
  return data;
}

}  // namespace

void Digester::Ignore(const std::string& address) {
  const bool ipv6 = address.find(':') != std::string::npos;
  IpAddress parsed;
  if (inet_pton(ipv6 ? AF_INET6 : AF_INET, address.c_str(), parsed.data()) != 1) {
    throw std::runtime_error(address + " is not an address");
  }
  ignored_ = ToAddress(Bytes(parsed).first(ipv6 ? 16 : 4));
}

void Digester::Digest(const Frame& frame) {
  frame_ = Sighting{.time_ns = frame.time_ns, .origin = frame.origin};
  if (frame.from_tunnel) return DigestIpv4(frame.bytes, frame.segment_size);
  if (frame.bytes.size() < ETHER_HDR_LEN) return;
  const uint16_t type = Read16(frame.bytes, 2 * ETHER_ADDR_LEN);
  if (type == ETHERTYPE_IP) DigestIpv4(frame.bytes.subspan(ETHER_HDR_LEN), frame.segment_size);
  if (type == ETHERTYPE_IPV6) DigestIpv6(frame.bytes.subspan(ETHER_HDR_LEN), frame.segment_size);
}

void Digester::DigestIpv4(Bytes packet, uint16_t segment_size) {
  if (packet.size() < kIpv4Header) return Add(Sighting::Kind::kUndecodable);
  if (ignored_ == ToAddress(packet.subspan(16, 4))) return;
  frame_.source = NumberOf(ToAddress(packet.subspan(12, 4)));
  frame_.destination = NumberOf(ToAddress(packet.subspan(16, 4)));
  const size_t header = size_t{packet[0] & 0x0Fu} * 4;
  const size_t length = Read16(packet, 2);
  const bool fragment = (Read16(packet, 6) & (IP_MF | IP_OFFMASK)) != 0;
  if (fragment || length < header || length > packet.size()) return Add(Sighting::Kind::kUndecodable);
  hop_limit_ = packet[8];
  DigestTransport(packet[9], packet.subspan(header, length - header), segment_size);
}

void Digester::DigestIpv6(Bytes packet, uint16_t segment_size) {
  if (packet.size() < kIpv6Header) return Add(Sighting::Kind::kUndecodable);
  if (ignored_ == ToAddress(packet.subspan(24, 16))) return;
  frame_.source = NumberOf(ToAddress(packet.subspan(8, 16)));
  frame_.destination = NumberOf(ToAddress(packet.subspan(24, 16)));
  const size_t length = Read16(packet, 4);
  if (packet[6] == IPPROTO_FRAGMENT || kIpv6Header + length > packet.size()) return Add(Sighting::Kind::kUndecodable);
  hop_limit_ = packet[7];
  DigestTransport(packet[6], packet.subspan(kIpv6Header, length), segment_size);
}

void Digester::DigestTransport(uint8_t protocol, Bytes payload, uint16_t segment_size) {
  if (protocol == IPPROTO_SCTP) return DigestSctp(payload);
  if (protocol == IPPROTO_UDP) {
    if (payload.size() <= kUdpHeader) return Add(Sighting::Kind::kUndecodable);
    if (Read16(payload, 2) == kBfdPort && payload.size() == kUdpHeader + kBfdSize) return;  // on a routed site
    if (IsSearch(payload)) return;
    const size_t step = segment_size != 0 ? segment_size : payload.size();
    for (size_t at = kUdpHeader; at < payload.size(); at += step) {
      DigestSctp(payload.subspan(at, std::min(step, payload.size() - at)));
    }
    return;
  }
  if (payload.empty()) return;
  if ((protocol == IPPROTO_ICMP && payload[0] == ICMP_DEST_UNREACH) ||
      (protocol == IPPROTO_ICMPV6 && payload[0] == ICMP6_DST_UNREACH)) {
    if (!RefusesBfd(protocol, payload) && !RefusesSearch(protocol, payload)) Add(Sighting::Kind::kUnreachable);
  }
}

void Digester::DigestSctp(Bytes packet) {
  if (packet.size() < kCommonHeader + kChunkHeader) return Add(Sighting::Kind::kUndecodable);
  if (hop_limit_ >= 128 && frame_.origin != Origin::kPeers) {
    Add(Sighting::Kind::kForwarded);
    sightings_.back().flags = (255 - hop_limit_) / 8;
  }
  Sighting sighting = frame_;
  sighting.source_port = Read16(packet, 0);
  sighting.destination_port = Read16(packet, 2);
  sighting.tag = Read32(packet, 4);
  sighting.kind = Sighting::Kind::kFirstChunk;
  for (size_t at = kCommonHeader; at + kChunkHeader <= packet.size();) {
    const size_t length = Read16(packet, at + 2);
    if (length < kChunkHeader || at + length > packet.size() || !DigestChunk(packet.subspan(at, length), sighting)) {
      return Add(Sighting::Kind::kUndecodable);
    }
    sighting.kind = Sighting::Kind::kNextChunk;
    at += (length + 3) / 4 * 4;
  }
}

bool Digester::DigestChunk(Bytes chunk, Sighting sighting) {
  sighting.type = ChunkType{chunk[0]};
  sighting.flags = chunk[1];
  switch (sighting.type) {
    case ChunkType::kSack:
      return DigestSack(chunk, sighting);
    case ChunkType::kData:
      if (chunk.size() <= kDataHeader) return false;
      sighting.data = DigestData(chunk);
      break;
    case ChunkType::kInit:
    case ChunkType::kInitAck:
      if (chunk.size() < kInitHeader) return false;
      sighting.initiation = {.tag = Read32(chunk, 4), .initial_tsn = Read32(chunk, 16)};
      break;
    case ChunkType::kShutdown:
      if (chunk.size() < kShutdownSize) return false;
      sighting.acknowledgement = {.cumulative_tsn = Read32(chunk, 4)};
      break;
    default:
      break;
  }
  sightings_.push_back(sighting);
  return true;
}

bool Digester::DigestSack(Bytes chunk, Sighting sighting) {
  if (chunk.size() < kSackHeader) return false;
  const size_t end = kSackHeader + size_t{Read16(chunk, 12)} * 4;
  if (end > chunk.size()) return false;
  size_t at = kSackHeader;
  do {
    sighting.acknowledgement = {.cumulative_tsn = Read32(chunk, 4)};
    for (Sighting::Gap& gap : sighting.acknowledgement.gaps) {
      if (at == end) break;
      gap = {.start = Read16(chunk, at), .end = Read16(chunk, at + 2)};
      at += 4;
    }
    sightings_.push_back(sighting);
    sighting.kind = Sighting::Kind::kNextChunk;
  } while (at < end);
  return true;
}

uint16_t Digester::NumberOf(const IpAddress& address) {
  const auto [known, is_new] = numbers_.try_emplace(address, static_cast<uint16_t>(numbers_.size()));
  if (is_new) {
    if (numbers_.size() > UINT16_MAX) throw std::runtime_error("more than 65,535 addresses on the peers' network");
    Sighting sighting{.time_ns = frame_.time_ns, .source = known->second, .kind = Sighting::Kind::kAddress};
    sighting.address = address;
    sightings_.push_back(sighting);
  }
  return known->second;
}

void Digester::Add(Sighting::Kind kind) {
  sightings_.push_back(frame_);
  sightings_.back().kind = kind;
}

}  // namespace hitless::judge
