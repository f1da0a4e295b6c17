#pragma once

#include <cstdint>

namespace hitless {

// Which facts, link messages and stored records may be used. Each level is named after the release that brought it.
//
// A node *knows* every level up to its release's, and states that in each heartbeat: see pair::Mate::format. That says
// what may be sent to it. The log has a level *in force*, which a fact raises at the end of a rolling upgrade: see
// node::Log::format. That says what may be recorded, since any machine that may yet follow the log must read it all.
enum class FormatLevel : uint8_t {
  kUnknown = 0,  // of a mate that has not been heard
  k3_0 = 3,
  k3_1 = 4,
};

// A mate that knows less is refused, so this level is in force even in a log that an earlier version has written.
inline constexpr FormatLevel kOldestFormat = FormatLevel::k3_0;
inline constexpr FormatLevel kLatestFormat = FormatLevel::k3_1;

}  // namespace hitless
