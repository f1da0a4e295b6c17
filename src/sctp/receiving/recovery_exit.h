#pragma once

#include <cstdint>
#include <utility>

#include "sctp/state/received_tsns.h"
#include "wire/sack.h"

namespace hitless::sctp {

// Lets a peer leave fast recovery (RFC 9260, 7.2.4) after a chunk was only overtaken.
//
// usrsctp checks for the end of a recovery only at a SACK with gap blocks, and at the next one. A hole that closes by
// itself does so too early for that, and the congestion window then never grows again. We cannot know when the flight
// of that time has been acknowledged. So at growing intervals a SACK has a forerunner in its packet, which is the one
// that we would have sent if its last two chunks had changed places.
class RecoveryExit {
 public:
  explicit RecoveryExit(bool may_have_seen_gaps) : sacks_(may_have_seen_gaps ? 0 : kLast) {}

  void OnDisorder() { sacks_ = 0; }

  // With each SACK. Returns whether it needs the forerunner.
  bool Poll(const ReceivedTsns& received) {
    if (!received.ranges().empty()) OnDisorder();
    if (sacks_ == kLast) return false;
    const auto cumulative = static_cast<uint8_t>(received.cumulative().value);
    if (static_cast<uint8_t>(cumulative - std::exchange(cumulative_, cumulative)) < 2) return false;
    ++sacks_;
    return sacks_ == kLast / 16 || sacks_ == kLast / 4 || sacks_ == kLast;
  }

  static wire::Sack ForerunnerOf(const wire::Sack& sack) {
    return {.cumulative = {sack.cumulative.value - 2}, .window = sack.window, .gaps = {{2, 2}}};
  }

 private:
  static constexpr uint8_t kLast = 128;

  uint8_t sacks_;           // since the disorder, that were for two new chunks or more
  uint8_t cumulative_ = 0;  // the low bits of the last one's
};

}  // namespace hitless::sctp
