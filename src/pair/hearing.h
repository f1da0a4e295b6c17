#pragma once

#include "pair/watch.h"

namespace hitless::pair {

// Finds out whether the primary has lost the peers' network while its standby has not.
//
// A cut can be silent, and silent peers may only be idle. So after a quiet spell the primary sends a few peers a
// HEARTBEAT, and from the second round has the standby send some too. It is deaf if the standby's are answered, and
// go on being answered, while it gets no answer at all. If it does get other packets it may be mute, but is more likely
// behind with its reading, so then the evidence must last for most of a second.
class Hearing {
 public:
  enum class Step { kNothing, kProbe, kProbeFromBoth, kGiveWay };

  explicit Hearing(const Watch& watch) : watch_(watch), heard_at_(watch.awake()) {}

  void OnPacket() { receiving_ = true; }
  // Only an answer shows that the way to the peers is open in both directions.
  void OnPeerHeard() {
    heard_at_ = watch_.awake();
    rounds_ = 0;
  }
  // An inquiry begins again when the standby gets its address back, without which it cannot probe.
  void SetMateCanProbe(bool can);
  // `mate_answers` counts the answers that have reached the standby. `allowance` is for a network that stalls.
  Step Poll(uint32_t mate_answers, Duration allowance);

  bool hears_peers() const;

 private:
  const Watch& watch_;
  Instant heard_at_;
  Instant probed_at_ = kLongAgo;
  bool receiving_ = false;  // since this inquiry began
  bool mate_can_probe_ = true;
  int rounds_ = 0;
  int rounds_answered_to_mate_ = 0;
  uint32_t mate_answers_ = 0;
};

}  // namespace hitless::pair
