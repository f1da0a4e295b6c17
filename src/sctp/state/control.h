#pragma once

#include <absl/container/inlined_vector.h>

#include "sctp/types/absence.h"
#include "sctp/types/affiliation.h"
#include "sctp/types/config.h"
#include "sctp/types/tsn.h"

// The part of an association's durable state that is not about messages.
namespace hitless::sctp {

inline constexpr size_t kMaxPeerAddresses = 8;
inline constexpr uint16_t kMinPathMtu = 576;
// Of a cookie or an ASCONF response, which we keep in order to send it again.
inline constexpr size_t kMaxKeptValue = 4096;

// The largest SCTP packet that fits an IP packet of that size, however it is carried.
size_t PacketSizeFor(uint16_t path_mtu);

// RFC 9260, 4. A closed association has no state at all.
enum class State : uint8_t {
  kCookieWait,
  kCookieEchoed,
  kEstablished,
  kShutdownPending,
  kShutdownSent,
  kShutdownReceived,
  kShutdownAckSent,
};

std::string_view ToString(State state);

struct Identity {
  Transport transport = Transport::kUdp;
  uint16_t local_port = 0;
  uint16_t peer_port = 0;
  VerificationTag local_tag;
  VerificationTag peer_tag;  // zero in COOKIE-WAIT

  // What the common header of the peer's packets says, as one number.
  uint64_t key() const { return uint64_t{local_tag.value} << 32 | uint32_t{local_port} << 16 | peer_port; }

  friend bool operator==(const Identity&, const Identity&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.transport, self.local_port, self.peer_port, self.local_tag, self.peer_tag);
  }
};

struct PeerAddress {
  IpAddress ip;
  uint16_t udp_port = 0;     // RFC 6951, 5.4
  bool confirmed = false;    // RFC 9260, 5.4
  uint8_t reached_from = 0;  // a bit for each local address from which it has ever answered
  bool unreachable = false;  // by every path (RFC 9260, 8.2), as the application has been told

  friend bool operator==(const PeerAddress&, const PeerAddress&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.ip, self.udp_port, self.confirmed, self.reached_from, self.unreachable);
  }
};

// A NAT may give the peer another UDP port for each address of ours. These are the ports of the address that the
// handshake came from, towards our second, third and fourth address. Zero stands for the port in its PeerAddress.
struct TranslatedPorts {
  std::array<uint16_t, 3> ports{};

  friend bool operator==(const TranslatedPorts&, const TranslatedPorts&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.ports[0], self.ports[1], self.ports[2]); }
};

struct PeerAddresses {
  absl::InlinedVector<PeerAddress, 1> list;
  uint8_t primary = 0;
  TranslatedPorts translated;  // Fields leaves it out: each fact appends it to its own.

  // Out of line its result would pass through the stack, and wait for all earlier stores.
  [[gnu::always_inline]] std::optional<size_t> IndexOf(const IpAddress& ip) const {
    for (size_t index = 0; index < list.size(); ++index) {
      if (list[index].ip == ip) return index;
    }
    return std::nullopt;
  }
  bool IsValid() const;

  friend bool operator==(const PeerAddresses&, const PeerAddresses&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.list, self.primary); }
};

// When a cookie was made. Each primary counts from its own start, so stamps are ordered without a shared clock.
struct CookieStamp {
  Epoch epoch;
  Duration elapsed{};

  friend auto operator<=>(const CookieStamp&, const CookieStamp&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.epoch, self.elapsed); }
};

enum class HmacAlgorithm : uint16_t { kSha1 = 1, kSha256 = 3 };  // RFC 4895, 3.3

// RFC 4895, 6.1.
struct Authentication {
  Bytes key;           // empty if the peer does not offer AUTH
  Bytes peer_demands;  // the chunk types that it accepts only after an AUTH chunk
  HmacAlgorithm algorithm = HmacAlgorithm::kSha1;

  friend bool operator==(const Authentication&, const Authentication&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.key, self.peer_demands, self.algorithm); }
};

// Which machine's address the peer sends to, and our requests to change that (RFC 5061).
struct Steering {
  bool offered = false;  // the peer speaks ASCONF, and has not refused Set-Primary
  std::optional<Side> peer_primary;
  std::optional<Side> requested;  // by the ASCONF that is not yet acknowledged
  wire::AsconfSerial serial;      // of that ASCONF, or else of the next
  uint8_t sides_reached = 0;      // a bit for each side whose address the peer has probed or used
  bool is_usrsctp = false;        // or FreeBSD, as a heartbeat has shown. Fields leaves it out: each fact appends it.

  bool HasReached(Side side) const { return (sides_reached >> Index(side) & 1) != 0; }
  bool IsValid() const { return peer_primary <= Side::kB && requested <= Side::kB; }

  friend bool operator==(const Steering&, const Steering&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.offered, self.peer_primary, self.requested, self.serial, self.sides_reached);
  }
};

// The peer's latest ASCONF, kept so that a retransmission gets the same answer (RFC 5061, 5.2).
struct PeerAsconf {
  wire::AsconfSerial serial;
  Bytes responses;

  friend bool operator==(const PeerAsconf&, const PeerAsconf&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.serial, self.responses); }
};

// The fields are in the order of how often they are read, so that a message needs only the last few cache lines.
struct Control {
  PeerAsconf peer_asconf;
  uint32_t peer_window = 0;  // as the handshake gave it
  AssociationId restart_of;
  uint64_t connect_context = 0;  // zero unless an application ordered it, or the one that it restarts
  CookieStamp cookie_stamp;      // no cookie that could open it is younger
  Duration opened_at{};          // in Unix time
  Bytes peer_cookie;             // only in COOKIE-ECHOED
  Steering steering;
  Affiliation peer;

  // For every packet, with the last flag of `peer`.
  PeerGroup group;
  Authentication authentication;
  Identity identity;
  PeerAddresses addresses;
  absl::InlinedVector<IpAddress, 2> local_addresses;  // as we named them in the handshake, the one that it used first

  // For every fact.
  State state = State::kCookieWait;
  Protocol protocol = Protocol::kUnknown;  // as its messages, either way, have named it; appended like the next
  uint16_t lowered_mtu = 0;    // what probes have found, if that is less than the group's. The Image appends it.
  wire::Tsn newest_refused{};  // see ChunkRefused; appended too
  AssociationId id;
  std::string application;

  // Whether the application has been told of it.
  bool is_up() const { return state >= State::kEstablished; }
  // We have sent our SHUTDOWN or SHUTDOWN ACK.
  bool has_said_goodbye() const { return state == State::kShutdownSent || state == State::kShutdownAckSent; }
  bool HasLocalAddress(const IpAddress& ip) const;
  // The peer must have that address.
  uint16_t UdpPortOf(const IpAddress& local, const IpAddress& remote) const;
  // The same by the index of the peer's address. Hardly any peer has a port that is translated.
  uint16_t UdpPortOf(const IpAddress& local, size_t destination) const {
    const PeerAddress& remote = addresses.list[destination];
    const auto& [second, third, fourth] = addresses.translated.ports;
    return (second | third | fourth) == 0 ? remote.udp_port : UdpPortOf(local, remote.ip);
  }
  // The addresses as they are once the peer has written from that port.
  PeerAddresses WithUdpPortOf(const Route& route) const;
  size_t FragmentSizeFor(uint16_t path_mtu) const;
  uint16_t path_mtu() const { return lowered_mtu != 0 ? lowered_mtu : group.path_mtu; }
  size_t max_packet_size() const { return PacketSizeFor(group.path_mtu); }  // on a sound path
  size_t max_fragment_size() const { return FragmentSizeFor(path_mtu()); }
  bool IsValid() const;

  friend bool operator==(const Control&, const Control&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.id, self.state, self.identity, self.addresses, self.local_addresses, self.steering, self.application,
          self.group, self.authentication, self.peer_asconf, self.peer_window, self.restart_of, self.cookie_stamp,
          self.peer, self.opened_at, self.peer_cookie, self.connect_context);
  }
};

}  // namespace hitless::sctp
