#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include <optional>
#include <string>
#include "judge/capture/sighting.h"

namespace hitless::judge {

struct Frame {
  int64_t time_ns;
  Origin origin;
  std::span<const uint8_t> bytes;  // From the Ethernet header on.
  uint16_t segment_size;           // If not 0, the UDP payload is many packets of this size that travel as one.
  bool from_tunnel = false;        // Then `bytes` has no Ethernet header, and is an IPv4 packet.
};

// Boils frames down to sightings. Anything that is not SCTP, UDP or an ICMP unreachable is of no interest.
class Digester {
 public:
  // Leaves out what is sent to this address.
  void Ignore(const std::string& address);
  void Digest(const Frame& frame);
  std::vector<Sighting>& sightings() { return sightings_; }

 private:
  using Bytes = std::span<const uint8_t>;

  void DigestIpv4(Bytes packet, uint16_t segment_size);
  void DigestIpv6(Bytes packet, uint16_t segment_size);
  void DigestTransport(uint8_t protocol, Bytes payload, uint16_t segment_size);
  void DigestSctp(Bytes packet);
  bool DigestChunk(Bytes chunk, Sighting sighting);
  bool DigestSack(Bytes chunk, Sighting sighting);
  uint16_t NumberOf(const IpAddress& address);
  void Add(Sighting::Kind kind);

  std::optional<IpAddress> ignored_;
  Sighting frame_{};  // What all sightings of the present frame have in common.
  uint8_t hop_limit_ = 0;
  absl::flat_hash_map<IpAddress, uint16_t> numbers_;
  std::vector<Sighting> sightings_;
};

}  // namespace hitless::judge
