#pragma once

#include <algorithm>
#include <bitset>

#include "base/time.h"
#include "sctp/state/control.h"

namespace hitless::sctp {

// The tags that we have offered in an INIT ACK lately. It has a fixed size, so a flood of INITs costs no memory; the
// price is that it takes some other tags for recent too, about one in a hundred after 20,000 INITs.
class RecentTags {
 public:
  // A tag is remembered for at least this long, and at most twice as long.
  static constexpr Duration kGeneration = 10s;

  void Add(VerificationTag tag, Instant now) {
    Generation& generation = generations_[NumberOf(now) % generations_.size()];
    if (generation.number != NumberOf(now)) generation.tags.reset();
    generation.number = NumberOf(now);
    generation.tags.set(tag.value % kBits);  // Tags are random already.
  }

  bool MayContain(VerificationTag tag, Instant now) const {
    return std::any_of(generations_.begin(), generations_.end(), [&](const Generation& generation) {
      return generation.number + 1 >= NumberOf(now) && generation.tags.test(tag.value % kBits);
    });
  }

 private:
  static constexpr size_t kBits = 1 << 21;

  struct Generation {
    uint64_t number = 0;
    std::bitset<kBits> tags;
  };

  static uint64_t NumberOf(Instant now) { return static_cast<uint64_t>(now.time_since_epoch() / kGeneration); }

  std::array<Generation, 2> generations_;
};

}  // namespace hitless::sctp
