#pragma once

#include <cstdint>

namespace hitless::sctp {

// What a packet proves. Health is judged on this alone, since anybody can send a packet that looks like an answer.
enum class Evidence : uint8_t {
  kNone,
  kPeer,    // it has a good checksum, and the tag of an association, and comes from one of that peer's addresses
  kAnswer,  // it also shows that something of ours got through: new DATA, or a heartbeat that we signed
};

}  // namespace hitless::sctp
