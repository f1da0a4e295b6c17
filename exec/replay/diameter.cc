#include <algorithm>

#include "replay/protocol.h"

// RFC 6733: the capabilities exchange (5.3) and the disconnect (5.4).
namespace hitless::exec {
namespace {

constexpr size_t kDiameterHeaderSize = 20;
constexpr size_t kIdentifiersAt = 12;  // hop-by-hop and end-to-end, up to the header's end
constexpr uint32_t kCapabilitiesExchange = 257, kDisconnectPeer = 282;
constexpr uint8_t kRequestBit = 0x80, kVendorBit = 0x80;

bool ReportsSuccess(ByteView message) {
  constexpr uint32_t kResultCode = 268;
  for (size_t at = kDiameterHeaderSize, size = 0; at + 8 <= message.size(); at += (size + 3) & ~size_t{3}) {
    size = NumberAt(message, at + 5, 3);
    if (size < 8) break;
    if (NumberAt(message, at, 4) == kResultCode && (message[at + 4] & kVendorBit) == 0) {
      return NumberAt(message, at + 8, 4) / 1000 == 2;
    }
  }
  return false;
}

}  // namespace

Move ClassifyDiameter(ByteView message) {
  using enum Move::Kind;
  if (message.size() < kDiameterHeaderSize || message[0] != 1) return {};
  const uint32_t command = NumberAt(message, 5, 3);
  if (command != kCapabilitiesExchange && command != kDisconnectPeer) return {};
  return {.kind = (message[4] & kRequestBit) != 0 ? kRequest
                  : ReportsSuccess(message)       ? kAcceptance
                                                  : kRejection,
          .effect = command == kCapabilitiesExchange ? Move::Effect::kOpen : Move::Effect::kClose,
          .procedure = command};
}

Errand ErrandOf(Protocol protocol, ByteView message) {
  const bool whole = message.size() >= kDiameterHeaderSize && NumberAt(message, 1, 3) == message.size();
  if (protocol != Protocol::kDiameter || !whole || message[0] != 1) return Errand::kOpaque;
  return (message[4] & kRequestBit) != 0 ? Errand::kRequest : Errand::kAnswer;
}

void ReaddressDiameter(ByteView request, Bytes& answer) {
  if (std::min(request.size(), answer.size()) < kDiameterHeaderSize) return;
  std::copy(request.begin() + kIdentifiersAt, request.begin() + kDiameterHeaderSize, answer.begin() + kIdentifiersAt);
}

}  // namespace hitless::exec
