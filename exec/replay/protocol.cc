#include "replay/protocol.h"

#include <algorithm>

#include "replay/ran.h"

namespace hitless::exec {
namespace {

constexpr uint16_t kM3uaPort = 2905, kS1apPort = 36412, kNgapPort = 38412;

}  // namespace

Protocol Recognize(ByteView message, uint32_t payload_protocol, uint16_t one_port, uint16_t other_port,
                   Protocol known) {
  constexpr std::pair<Protocol, uint32_t> kIdentifiers[] = {
      {Protocol::kM3ua, 3}, {Protocol::kS1ap, 18}, {Protocol::kDiameter, 46}, {Protocol::kNgap, 60}};
  constexpr uint32_t kUnreplayable[] = {
      1,  2,  4,  5,  6,  7,  10,  // IUA, M2UA, SUA, M2PA, V5UA, H.248, DUA
      19, 20, 27, 43, 44, 47,      // RUA, HNBAP, X2AP, M2AP, M3AP, Diameter under DTLS
      61, 62, 64, 66, 67, 68, 69,  // XnAP, F1AP, E1AP, and those and NGAP under DTLS
      70, 71, 72, 73,              // E2AP, W1AP
  };
  for (const auto& [protocol, identifier] : kIdentifiers) {
    if (payload_protocol == identifier) return protocol;
  }
  if (std::ranges::binary_search(kUnreplayable, payload_protocol)) return Protocol::kUnreplayable;
  if (known != Protocol::kNone) return known;
  // A port may have been drawn by chance, so the message must be that protocol's opening, and of the right length.
  const auto is_on = [&](uint16_t port) { return port == one_port || port == other_port; };
  const auto opens = [&](Protocol protocol, size_t stated_size) {
    if (stated_size != message.size()) return false;
    const Move move = Classify(protocol, message);
    return move.kind == Move::Kind::kRequest && move.effect == Move::Effect::kOpen;
  };
  if (opens(Protocol::kDiameter, NumberAt(message, 1, 3))) return Protocol::kDiameter;
  if (is_on(kM3uaPort) && opens(Protocol::kM3ua, NumberAt(message, 4, 4))) return Protocol::kM3ua;
  if (is_on(kS1apPort) && opens(Protocol::kS1ap, StatedSizeOfRan(message))) return Protocol::kS1ap;
  return is_on(kNgapPort) && opens(Protocol::kNgap, StatedSizeOfRan(message)) ? Protocol::kNgap : Protocol::kNone;
}

bool IsAboutUe(ByteView message, uint32_t payload_protocol, uint16_t one_port, uint16_t other_port) {
  const auto fits = [&](uint16_t port) {
    return (port == one_port || port == other_port) && StatedSizeOfRan(message) == message.size();
  };
  const Protocol by_port = fits(kNgapPort) ? Protocol::kNgap : fits(kS1apPort) ? Protocol::kS1ap : Protocol::kNone;
  const Protocol protocol = Recognize(message, payload_protocol, one_port, other_port, by_port);
  if (!IsRan(protocol)) return false;
  const Move::Kind kind = Classify(protocol, message).kind;
  return kind == Move::Kind::kReset || kind == Move::Kind::kResetAcknowledge ||
         UeConnectionOf(protocol, message).role != UeConnection::Role::kNone;
}

bool IsSignaling(uint32_t payload_protocol) {
  constexpr uint32_t kIdentifiers[] = {
      1,  2,  3,  4,  5,  6,  7,  8,  10,  // IUA, M2UA, M3UA, SUA, M2PA, V5UA, H.248, BICC, DUA
      18, 19, 20, 24, 25, 27, 29, 31,      // S1AP, RUA, HNBAP, SBc-AP, NBAP, X2AP, LCS-AP, SABP
      43, 44, 46, 47,                      // M2AP, M3AP, Diameter, and that under DTLS
      60, 61, 62, 64, 66, 67, 68, 69,      // NGAP, XnAP, F1AP, E1AP, and those under DTLS
  };
  return std::ranges::binary_search(kIdentifiers, payload_protocol);
}

Move Classify(Protocol protocol, ByteView message) {
  Move move = protocol == Protocol::kM3ua       ? ClassifyM3ua(message)
              : protocol == Protocol::kDiameter ? ClassifyDiameter(message)
              : IsRan(protocol)                 ? ClassifyRan(protocol, message)
                                                : Move{};
  std::ranges::sort(move.keys);
  move.keys.erase(std::unique(move.keys.begin(), move.keys.end()), move.keys.end());
  return move;
}

bool IsOpaqueTraffic(Protocol protocol, ByteView message) {
  constexpr uint32_t kTransferClass = 1;  // RFC 4666, 3.1.2
  if (protocol == Protocol::kM3ua) {
    const size_t stated = NumberAt(message, 4, 4);  // 3.1.4: it may leave out the last padding.
    const bool is_m3ua = stated != 0 && (stated == message.size() || (stated + 3) / 4 * 4 == message.size());
    return !is_m3ua || NumberAt(message, 2, 1) == kTransferClass;
  }
  if (ErrandOf(protocol, message) != Errand::kOpaque) return false;
  const Move move = Classify(protocol, message);
  return move.kind == Move::Kind::kOther || move.procedure == Move::kAnyProcedure;  // An error may be about traffic.
}

bool IsHeartbeat(Protocol protocol, ByteView message) {
  constexpr uint32_t kBeat = 0x0303, kBeatAck = 0x0306, kDeviceWatchdog = 280;
  if (ErrandOf(protocol, message) != Errand::kOpaque) return NumberAt(message, 5, 3) == kDeviceWatchdog;
  const uint32_t type = NumberAt(message, 2, 2);
  return protocol == Protocol::kM3ua && (type == kBeat || type == kBeatAck) && !IsOpaqueTraffic(protocol, message);
}

std::vector<Name> NamesIn(Protocol protocol, ByteView message) {
  if (IsRan(protocol)) return NamesInRan(protocol, message);
  return protocol == Protocol::kDiameter ? NamesInDiameter(message) : std::vector<Name>();
}

uint32_t ChecksumOf(std::span<const Name> names) {
  uint32_t sum = 0;
  for (const Name& name : names) sum += name.checksum;
  return sum;
}

void Readdress(Protocol protocol, ByteView request, Bytes& answer) {
  if (protocol == Protocol::kDiameter) ReaddressDiameter(request, answer);
  if (protocol == Protocol::kM3ua) ReaddressM3ua(request, answer);
}

uint32_t NumberAt(ByteView bytes, size_t offset, size_t size) {
  uint32_t number = 0;
  if (offset + size > bytes.size()) return number;
  for (const uint8_t byte : bytes.subspan(offset, size)) number = number << 8 | byte;
  return number;
}

}  // namespace hitless::exec
