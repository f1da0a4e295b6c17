#pragma once

#include "replay/ran.h"

// Small messages of NGAP, for the tests of a Reset.
namespace hitless::exec {

inline constexpr Protocol kNgap = Protocol::kNgap;
inline constexpr uint8_t kSetup = 21, kReset = 20, kInitial = 15, kUplink = 46, kRelease = 41, kError = 9,
                         kOverloadStart = 22, kCoresUpdate = 0, kNodesUpdate = 35;
inline constexpr uint64_t kFirstTsn = uint64_t{1} << 32;

inline Bytes Pdu(uint8_t choice, uint8_t procedure, const std::vector<std::pair<uint8_t, Bytes>>& elements = {}) {
  Bytes message = {static_cast<uint8_t>(choice << 5), procedure, 0, 0, 0, 0, static_cast<uint8_t>(elements.size())};
  for (const auto& [identifier, value] : elements) {
    Append(message, Bytes{0, identifier, 0, static_cast<uint8_t>(value.size())});
    Append(message, value);
  }
  message[3] = message.size() - 4;
  return message;
}

inline Bytes Opening(uint8_t ue) { return Pdu(0, kInitial, {{85, {0, ue}}}); }
inline Bytes About(uint8_t ue, uint8_t procedure = kUplink) { return Pdu(0, procedure, {{10, {0, 1}}, {85, {0, ue}}}); }

inline const Bytes kAcknowledgement = Pdu(1, kReset);
inline const Bytes kProbe = Pdu(0, kCoresUpdate), kProbesAnswer = Pdu(1, kCoresUpdate);
inline const Bytes kLateProbe = UpdateOfNoAssociation();

}  // namespace hitless::exec
