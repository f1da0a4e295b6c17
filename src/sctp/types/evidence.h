#pragma once

#include <cstdint>

namespace hitless::sctp {

// What a packet proves. Health is judged only on checked packets, since anybody can send one that looks like an answer.
enum class Evidence : uint8_t {
  kNone,
  kPeer,  // it has a good checksum, and the tag of an association, and comes from one of that peer's addresses
};

}  // namespace hitless::sctp
