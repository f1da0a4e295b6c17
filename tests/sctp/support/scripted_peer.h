#pragma once

#include "support/gateway.h"
#include "wire/data.h"
#include "wire/init.h"
#include "wire/packet.h"
#include "wire/sack.h"

namespace hitless::sctp::testing {

inline const IpAddress kSideA = Ip("192.0.2.1");
inline const IpAddress kSideB = Ip("192.0.2.2");
inline const IpAddress kPeer = Ip("198.51.100.1");
inline const IpAddress kPeerSecond = Ip("198.51.100.2");
inline constexpr uint16_t kServicePort = 2905;

// A pair with one listener on kServicePort.
Config ListeningConfig();
// Without probes of the path's MTU, which every script would have to expect.
Config ConfigForScripts();

using Script = std::function<void(wire::Writer&)>;
using Lines = std::vector<std::string>;

// A peer that sends exactly what a test tells it to. In both directions, tests count TSNs from 1.
class ScriptedPeer {
 public:
  explicit ScriptedPeer(Gateway& gateway) : gateway_(gateway) {}

  Bytes Build(VerificationTag packet_tag, const Script& chunks) const;
  // Post leaves the gateway's turn open, and the others end it.
  void Post(const Script& chunks, Arrival arrival = Arrival::kDirect);
  void Send(const Script& chunks, Arrival arrival = Arrival::kDirect);
  void SendWithTag(VerificationTag packet_tag, const Script& chunks, Arrival arrival = Arrival::kDirect);

  // Chunks.
  Script Init(wire::ChunkType type = wire::ChunkType::kInit) const;
  Script CookieEcho() const;
  Script Data(uint32_t number, std::string text, wire::Data fields) const;
  Script Data(uint32_t number, std::string text) const;  // on stream 0, of which it is message `number`
  Script Sack(uint32_t cumulative, std::vector<wire::GapBlock> gaps = {}) const;
  Script Shutdown(uint32_t cumulative) const;
  static Script Plain(wire::ChunkType type, Bytes value = {}, uint8_t flags = 0);
  static Script Heartbeat();
  // Sends the chunks behind an AUTH chunk. Its key and HMAC are computed here, independently of the engine's code.
  void SendAuthenticated(const Script& chunks);
  bool IsAuthentic(const SentPacket& packet) const;

  // Takes what the gateway has sent: one line for each chunk, or for each of one type. It notes tags and cookies.
  Lines Take(std::optional<wire::ChunkType> only = std::nullopt);
  // Of what was last taken, the latest chunk of a type, and its packet.
  wire::Chunk Last(wire::ChunkType type) const;
  const SentPacket& LastPacketWith(wire::ChunkType type) const;

  // The whole handshake.
  AssociationId Connect();
  void AnswerHeartbeat();
  // Of all that the gateway has sent, those whose path `works`, each by its own path. They are taken, and nothing else.
  void AnswerEveryHeartbeat(const std::function<bool(const Route&)>& works = [](const Route&) { return true; });

  Route route{kSideA, kPeer, 9899, Transport::kUdp};  // as the gateway sees it
  uint16_t port = 5000;
  uint16_t gateway_port = kServicePort;
  VerificationTag tag{0x11111111};
  wire::Tsn initial_tsn{0xfffffffe};  // so that every test wraps around
  uint32_t window = kMiB;
  uint16_t streams = 4;
  std::vector<IpAddress> other_addresses;
  bool offers_asconf = false;
  Bytes demands_auth_of;
  Script extra_parameters;

  // Learnt from the gateway.
  VerificationTag gateway_tag;
  wire::Tsn gateway_initial_tsn;
  Bytes cookie;
  std::vector<SentPacket> taken;

 private:
  void WriteKeyParameters(wire::Writer& writer) const;
  Bytes Sha1Hmac(ByteView bytes) const;
  void Learn(const wire::Init& init);
  std::string Line(const wire::Chunk& chunk) const;

  Gateway& gateway_;
  Bytes gateway_key_vector_;
};

Script operator+(Script first, Script second);

}  // namespace hitless::sctp::testing
