#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <cstdint>

#include "base/address.h"
#include "base/bytes.h"

// What a node has measured with its probes, and tells its mate. There is no judgement in it.
namespace hitless::pair {

// Of one round: a full-size probe, and a small one beside it if the round before has failed. From better to worse.
enum class Outcome : uint8_t { kAnswered, kOnlySmall, kSilent };

// What a round tests: a peer, by any of its addresses, or one address. A filter may treat stateless probes otherwise
// than an association's, so those are a subject of their own.
struct Subject {
  static Subject OfPeer(const IpAddress& name, bool stateless = false) { return {Crc32c(name.bytes(), 0), stateless}; }
  static Subject OfAddress(const IpAddress& address, bool stateless = false) {
    return {Crc32c(address.bytes(), 1), stateless};
  }

  uint32_t hash = 0;
  bool stateless = false;

  friend auto operator<=>(const Subject&, const Subject&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.hash, self.stateless); }
};

struct Round {
  Subject subject;
  uint8_t number = 0;  // among that subject's
  Outcome outcome = Outcome::kSilent;

  friend bool operator==(const Round&, const Round&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.subject, self.number, self.outcome); }
};

// Full-size probes, ever. A loss is *scattered* if the address answered shortly before it and shortly after, so that it
// was no cut. It is *widespread* too if the scattered loss before it was another peer's, or there is no other peer.
struct LossCounts {
  uint32_t answered = 0;
  uint32_t unanswered = 0;
  uint32_t scattered = 0;
  uint32_t widespread = 0;
  uint8_t retransmissions = 0;  // in the traffic, either way. They only hint at loss.

  friend bool operator==(const LossCounts&, const LossCounts&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.answered, self.unanswered, self.scattered, self.widespread, self.retransmissions);
  }
};

struct ProbeCounts {
  static constexpr size_t kMostRounds = 48;  // so that a heartbeat fits in one packet

  // The latest. Each stays for several heartbeats, so any of those may be lost.
  absl::InlinedVector<Round, kMostRounds> rounds;
  LossCounts loss;
  // Of the ReachabilityProbe: its rounds that nobody has answered, ever, and whether packets have come in meanwhile.
  uint32_t silent_rounds = 0;
  bool receives = false;
  bool is_stateless = false;  // Its last answer was.

  friend bool operator==(const ProbeCounts&, const ProbeCounts&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.rounds, self.loss, self.silent_rounds, self.receives, self.is_stateless);
  }
};

}  // namespace hitless::pair
