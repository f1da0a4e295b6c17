#pragma once

#include <cstdint>
#include <map>
#include <string>

// What becomes of the associations of an application that is gone.
namespace hitless::sctp {

// NGAP and S1AP have no watchdog of their own. Their peers turn to another member of a pool only when the association
// ends.
enum class Protocol : uint8_t {
  kUnknown,  // No message has named one yet.
  kWithoutWatchdog,
  kOther,  // It overrides the others: an association that has carried anything else is left alone.
};

// By IANA's payload protocol identifiers, which some programs send in the wrong byte order.
constexpr Protocol ProtocolOfPayload(uint32_t identifier) {
  constexpr uint32_t kS1ap = 18;
  constexpr uint32_t kNgap = 60;
  if (identifier == 0) return Protocol::kUnknown;
  const uint32_t value = identifier << 8 == 0 ? identifier >> 24 : identifier;
  return value == kS1ap || value == kNgap ? Protocol::kWithoutWatchdog : Protocol::kOther;
}

// By the server's port, for as long as the messages say nothing.
constexpr Protocol ProtocolOfPort(uint16_t port) {
  constexpr uint16_t kS1ap = 36412;
  constexpr uint16_t kNgap = 38412;
  return port == kS1ap || port == kNgap ? Protocol::kWithoutWatchdog : Protocol::kOther;
}

// Which of an absent application's associations are closed, and refused.
enum class Absence : uint8_t { kThoseWithoutWatchdog, kAll };
using Absences = std::map<std::string, Absence>;  // by application

}  // namespace hitless::sctp
