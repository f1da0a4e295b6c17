#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/checksum.h"
#include "replay/protocol.h"

// RFC 6733: the capabilities exchange (5.3), the disconnect (5.4) and the watchdog (5.5).
namespace hitless::exec {
namespace {

constexpr size_t kDiameterHeaderSize = 20;
constexpr size_t kIdentifiersAt = 12;  // hop-by-hop and end-to-end, up to the header's end
constexpr uint32_t kCapabilitiesExchange = 257, kDeviceWatchdog = 280, kDisconnectPeer = 282;
constexpr uint32_t kAuthApplicationId = 258, kAcctApplicationId = 259, kRelayApplication = UINT32_MAX;
constexpr uint32_t kOriginHost = 264, kResultCode = 268, kOriginStateId = 278, kOriginRealm = 296;
constexpr uint8_t kRequestBit = 0x80, kVendorBit = 0x80;

// The first base AVP with that code, and that value if one is given. It comes with its header and without its padding,
// and is empty if there is none.
ByteView FindAvp(ByteView message, uint32_t code, std::optional<uint32_t> value = std::nullopt) {
  for (size_t at = kDiameterHeaderSize, size = 0; at + 8 <= message.size(); at += (size + 3) & ~size_t{3}) {
    size = NumberAt(message, at + 5, 3);
    if (size < 8 || at + size > message.size()) break;
    if (NumberAt(message, at, 4) != code || (message[at + 4] & kVendorBit) != 0) continue;
    if (!value || NumberAt(message, at + 8, 4) == value) return message.subspan(at, size);
  }
  return {};
}

// 5.6.4: an identity is a domain name, whose case does not count.
Name NameIn(ByteView message, uint32_t code) {
  const ByteView avp = FindAvp(message, code);
  if (avp.empty()) return {code};
  const std::string name = absl::AsciiStrToLower({reinterpret_cast<const char*>(avp.data()) + 8, avp.size() - 8});
  return {code, Crc32c(AsBytes(name))};
}

bool ReportsSuccess(ByteView message) { return NumberAt(FindAvp(message, kResultCode), 8, 4) / 1000 == 2; }

void SetWord(Bytes& message, size_t at, uint32_t word) {
  for (size_t i = 0; i < 4; ++i) message[at + i] = static_cast<uint8_t>(word >> (24 - 8 * i));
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

bool IsRepeatableRequest(Protocol protocol, ByteView message) {
  const uint32_t command = NumberAt(message, 5, 3);
  return ErrandOf(protocol, message) == Errand::kRequest && command != kCapabilitiesExchange &&
         command != kDeviceWatchdog && command != kDisconnectPeer;
}

void MarkAsRepeated(Bytes& request) {
  constexpr uint8_t kRetransmittedBit = 0x10;
  if (request.size() >= kDiameterHeaderSize) request[4] |= kRetransmittedBit;
}

uint32_t HopByHopOf(ByteView message) { return NumberAt(message, kIdentifiersAt, 4); }

void SetHopByHop(Bytes& message, uint32_t identifier) { SetWord(message, kIdentifiersAt, identifier); }

uint32_t EndToEndOf(ByteView message) { return NumberAt(message, kIdentifiersAt + 4, 4); }

uint32_t SessionOf(ByteView message) {
  constexpr uint32_t kSessionId = 263;
  const ByteView avp = FindAvp(message, kSessionId);
  return avp.empty() ? 0 : Crc32c(avp.subspan(8));
}

uint64_t IdentityOfRequest(ByteView request) {
  return uint64_t{EndToEndOf(request)} << 32 | Crc32c(FindAvp(request, kOriginHost));
}

bool IsWatchdogRequest(ByteView message) {
  return ErrandOf(Protocol::kDiameter, message) == Errand::kRequest && NumberAt(message, 5, 3) == kDeviceWatchdog;
}

uint32_t OriginStateOf(ByteView message) { return NumberAt(FindAvp(message, kOriginStateId), 8, 4); }

bool IsOfRelay(ByteView capabilities) {
  return !FindAvp(capabilities, kAuthApplicationId, kRelayApplication).empty() ||
         !FindAvp(capabilities, kAcctApplicationId, kRelayApplication).empty();
}

Name OriginHostOf(ByteView message) { return NameIn(message, kOriginHost); }

std::vector<Name> NamesInDiameter(ByteView message) {
  if (NumberAt(message, 5, 3) != kCapabilitiesExchange || ClassifyDiameter(message).kind == Move::Kind::kOther)
    return {};
  return {NameIn(message, kOriginHost), NameIn(message, kOriginRealm)};
}

void SetOriginState(Bytes& message, uint32_t state) {
  const ByteView avp = FindAvp(message, kOriginStateId);
  if (avp.size() == 12) SetWord(message, avp.data() - message.data() + 8, state);
}

Bytes WatchdogAnswerOf(ByteView capabilities) {
  constexpr uint32_t kVersion = 1 << 24, kMandatory = 0x40 << 24, kSuccess = 2001, kResultSize = 12;
  Bytes answer(kDiameterHeaderSize + kResultSize);
  SetWord(answer, 4, kDeviceWatchdog);
  SetWord(answer, kDiameterHeaderSize, kResultCode);
  SetWord(answer, kDiameterHeaderSize + 4, kMandatory | kResultSize);
  SetWord(answer, kDiameterHeaderSize + 8, kSuccess);
  for (const uint32_t code : {kOriginHost, kOriginRealm, kOriginStateId}) {
    const ByteView avp = FindAvp(capabilities, code);
    answer.insert(answer.end(), avp.begin(), avp.end());
    answer.resize((answer.size() + 3) & ~size_t{3});
  }
  SetWord(answer, 0, kVersion | answer.size());
  return answer;
}

}  // namespace hitless::exec
