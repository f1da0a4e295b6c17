#pragma once

#include "check/letter.h"

// The least of each protocol that the ends of a proxy must speak. It shares no code with the proxy's own dialects.
namespace hitless::sim {

enum class Dialect : uint8_t { kPlain, kM3ua, kDiameter, kNgap };

// What a message means. Each but those of an opening or a Reset ends in the number of its letter.
struct Saying {
  enum class Kind : uint8_t {
    kOpens,
    kAccepts,
    kData,
    kAnswer,
    kReset,
    kResetAcknowledge,
    kRelease,
    kBeat,
    kUpdate,
    kUpdateFailure
  };

  Kind kind = Kind::kData;
  uint32_t number = 0;   // of the letter, or of the step of the opening
  uint32_t request = 0;  // that an answer is for
  bool is_repeated = false;
};

uint32_t PayloadProtocolOf(Dialect dialect);
Dialect DialectOf(uint32_t payload_protocol);
uint32_t StepsOfOpening(Dialect dialect);
Bytes Say(Dialect dialect, const Saying& saying, size_t padding = 0);
Saying Understand(Dialect dialect, ByteView payload);

}  // namespace hitless::sim
