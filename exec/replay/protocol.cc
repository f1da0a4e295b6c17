#include "replay/protocol.h"

#include <algorithm>

namespace hitless::exec {

Protocol Recognize(ByteView message, uint32_t payload_protocol, uint16_t one_port, uint16_t other_port) {
  struct Assignment {
    Protocol protocol;
    uint32_t identifier;
    uint16_t port;
  };
  constexpr Assignment kAssignments[] = {
      {Protocol::kM3ua, 3, 2905}, {Protocol::kDiameter, 46, 3868}, {Protocol::kNgap, 60, 38412}};
  for (const auto& [protocol, identifier, port] : kAssignments) {
    if (payload_protocol == identifier || (payload_protocol == 0 && (port == one_port || port == other_port))) {
      return protocol;
    }
  }
  // freeDiameter gives no identifier, whatever the port.
  const bool is_diameter = payload_protocol == 0 && NumberAt(message, 1, 3) == message.size() &&
                           ClassifyDiameter(message).kind != Move::Kind::kOther;
  return is_diameter ? Protocol::kDiameter : Protocol::kNone;
}

Move Classify(Protocol protocol, ByteView message) {
  Move move = protocol == Protocol::kM3ua       ? ClassifyM3ua(message)
              : protocol == Protocol::kDiameter ? ClassifyDiameter(message)
              : protocol == Protocol::kNgap     ? ClassifyNgap(message)
                                                : Move{};
  std::ranges::sort(move.keys);
  move.keys.erase(std::unique(move.keys.begin(), move.keys.end()), move.keys.end());
  return move;
}

void Readdress(Protocol protocol, ByteView request, Bytes& answer) {
  if (protocol == Protocol::kDiameter) ReaddressDiameter(request, answer);
}

uint32_t NumberAt(ByteView bytes, size_t offset, size_t size) {
  uint32_t number = 0;
  if (offset + size > bytes.size()) return number;
  for (const uint8_t byte : bytes.subspan(offset, size)) number = number << 8 | byte;
  return number;
}

}  // namespace hitless::exec
