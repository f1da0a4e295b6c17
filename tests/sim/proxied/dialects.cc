#include "proxied/dialects.h"

#include "peer/packet.h"

namespace hitless::sim {
namespace {

using Kind = Saying::Kind;

constexpr std::array<uint32_t, 4> kPayloadProtocols = {4242, 3, 46, 60};
// RFC 4666, 3.1.2: the class and the type of ASP Up and ASP Active, of their acknowledgements, and of DATA.
constexpr std::array<uint16_t, 2> kM3uaOpens = {0x0301, 0x0401}, kM3uaAccepts = {0x0304, 0x0403};
constexpr uint16_t kM3uaData = 0x0101, kM3uaBeat = 0x0303;
constexpr uint32_t kCapabilitiesExchange = 257, kCreditControl = 272, kRequestFlag = 0x80, kRepeatedFlag = 0x10;
constexpr uint8_t kNgSetup = 21, kNgReset = 20, kCoresUpdate = 0, kUplinkNas = 46, kOutcome = 0x20, kFailure = 0x40;

Bytes BodyOf(const Saying& saying, size_t padding) {
  Bytes body = Letter{.number = saying.number, .size = Letter::kMinSize + padding / 4 * 4}.Payload();
  Append(body, Writer{}.U32(saying.number).bytes);
  return body;
}

Bytes Joined(Writer head, ByteView body) {
  Append(head.bytes, body);
  return head.bytes;
}

Bytes SayInM3ua(const Saying& saying, ByteView body) {
  constexpr uint16_t kVersion = 0x0100, kProtocolData = 0x0210;
  if (saying.kind != Kind::kData)
    return Writer{}
        .U16(kVersion)
        .U16((saying.kind == Kind::kOpens ? kM3uaOpens : kM3uaAccepts)[saying.number])
        .U32(8)
        .bytes;
  return Writer{}.U16(kVersion).U16(kM3uaData).U32(12 + body.size()).Tlv(kProtocolData, body).bytes;
}

Bytes SayInDiameter(const Saying& saying, ByteView body) {
  constexpr uint32_t kResultCode = 268, kClass = 25, kSuccess = 2001;
  const bool opens = saying.kind <= Kind::kAccepts, asks = saying.kind == Kind::kOpens || saying.kind == Kind::kData;
  const Bytes avp = opens ? Writer{}.U32(kResultCode).U32(12).U32(kSuccess).bytes
                          : Joined(Writer{}.U32(kClass).U32(8 + body.size()), body);
  const uint32_t flags = (asks ? kRequestFlag : 0) | (saying.is_repeated ? kRepeatedFlag : 0);
  const uint32_t identifier = asks ? saying.number : saying.request;
  Writer head;
  head.U32(1U << 24 | (20 + avp.size())).U32(flags << 24 | (opens ? kCapabilitiesExchange : kCreditControl));
  return Joined(head.U32(4).U32(identifier).U32(identifier), avp);
}

Bytes SayInNgap(const Saying& saying) {
  constexpr uint8_t kCoresId = 10, kNodesId = 85, kNasPdu = 38;
  if (saying.kind == Kind::kUpdateFailure) return {kFailure, kCoresUpdate, 0, 3, 0, 0, 0};
  if (saying.kind != Kind::kData) {
    const bool asks = saying.kind == Kind::kOpens || saying.kind == Kind::kReset;
    return {asks ? uint8_t{0} : kOutcome, saying.kind <= Kind::kAccepts ? kNgSetup : kNgReset, 0, 3, 0, 0, 0};
  }
  return Joined({{0, kUplinkNas, 0, 23, 0, 0, 3, 0, kCoresId, 0, 2, 0, 1, 0, kNodesId, 0, 2, 0, 1, 0, kNasPdu, 0, 4}},
                Writer{}.U32(saying.number).bytes);
}

}  // namespace

uint32_t PayloadProtocolOf(Dialect dialect) { return kPayloadProtocols.at(static_cast<size_t>(dialect)); }

Dialect DialectOf(uint32_t payload_protocol) {
  return static_cast<Dialect>((std::ranges::find(kPayloadProtocols, payload_protocol) - kPayloadProtocols.begin()) % 4);
}

uint32_t StepsOfOpening(Dialect dialect) { return dialect == Dialect::kPlain ? 0 : dialect == Dialect::kM3ua ? 2 : 1; }

Bytes Say(Dialect dialect, const Saying& saying, size_t padding) {
  const Bytes body = BodyOf(saying, padding);
  return dialect == Dialect::kM3ua       ? SayInM3ua(saying, body)
         : dialect == Dialect::kDiameter ? SayInDiameter(saying, body)
         : dialect == Dialect::kNgap     ? SayInNgap(saying)
                                         : body;
}

Saying Understand(Dialect dialect, ByteView payload) {
  Saying saying{.number = Reader(payload.last(4)).U32()};
  if (dialect == Dialect::kM3ua) {
    const uint16_t type = Reader(payload.subspan(2)).U16();
    if (type == kM3uaBeat) return {Kind::kBeat};
    for (uint32_t step = 0; step < kM3uaOpens.size(); ++step) {
      if (type == kM3uaOpens[step]) return {Kind::kOpens, step};
      if (type == kM3uaAccepts[step]) return {Kind::kAccepts, step};
    }
  } else if (dialect == Dialect::kDiameter) {
    const bool asks = (payload[4] & kRequestFlag) != 0;
    if ((Reader(payload.subspan(4)).U32() & 0xffffff) == kCapabilitiesExchange)
      return {asks ? Kind::kOpens : Kind::kAccepts};
    saying.is_repeated = (payload[4] & kRepeatedFlag) != 0;
    if (!asks) saying = {Kind::kAnswer, saying.number, Reader(payload.subspan(12)).U32()};
  } else if (dialect == Dialect::kNgap && payload[1] != kUplinkNas) {
    const bool asks = payload[0] == 0;
    if (payload[1] == kNgSetup) return {asks ? Kind::kOpens : Kind::kAccepts};
    if (payload[1] == kCoresUpdate) return {asks ? Kind::kUpdate : Kind::kUpdateFailure};
    if (payload[1] != kNgReset) return {Kind::kRelease};
    return {asks ? Kind::kReset : Kind::kResetAcknowledge};
  }
  return saying;
}

}  // namespace hitless::sim
