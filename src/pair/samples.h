#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "base/time.h"

// What a node has measured with its probes of the peers, and tells its mate. There is no judgement in it.
namespace hitless::pair {

// A peer that has fallen silent to both machines, or whose last association has ended, may be back at once behind the
// same broken port. So what counts against a machine is kept for so long after it could last be tested.
inline constexpr Duration kEvidenceLasts = 10s;
// A peer that has answered neither machine for so long has not merely lost a probe or two.
inline constexpr Duration kPeerIsDeadAfter = 1500ms;

// Of one round: a full-size probe, and a small one beside it if the round before has failed. From better to worse.
enum class Outcome : uint8_t { kAnswered, kOnlySmall, kSilent };

struct Sample {
  uint32_t peer = 0;       // a hash of its name; zero for any peer
  uint16_t way = 0;        // a hash of one of its addresses; zero for any of them
  bool stateless = false;  // A filter may treat such probes otherwise than an association's.
  Outcome outcome = Outcome::kSilent;
  bool is_walled = false;  // see health::Wall

  friend bool operator==(const Sample&, const Sample&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.peer, self.way, self.stateless, self.outcome, self.is_walled);
  }
};

// Full-size probes, ever. A loss is *scattered* if the address answered shortly before it and shortly after, so that it
// was no cut. It is *widespread* too if the scattered loss before it was another peer's, or there is no other peer.
struct LossCounts {
  uint32_t answered = 0;
  uint32_t scattered = 0;
  uint32_t widespread = 0;
  uint32_t missed_while_late = 0;  // They may have been lost, or lie unread in this machine.
  uint8_t retransmissions = 0;     // in the traffic, either way. They only hint at loss.

  friend bool operator==(const LossCounts&, const LossCounts&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.answered, self.scattered, self.widespread, self.missed_while_late, self.retransmissions);
  }
};

struct Samples {
  static constexpr size_t kMost = 40;  // so that a heartbeat fits in one packet

  absl::InlinedVector<Sample, kMost> latest;  // Each stays for several heartbeats, so any of those may be lost.
  uint32_t count = 0;                         // ever
  LossCounts loss;
  uint64_t shut_windows = 0;  // lately, as in sctp::ShutWindows

  friend bool operator==(const Samples&, const Samples&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.latest, self.count, self.loss, self.shut_windows); }
};

}  // namespace hitless::pair
