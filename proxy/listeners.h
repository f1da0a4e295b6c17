#pragma once

#include <map>

#include "base/event_log.h"
#include "proxy/batch.h"
#include "proxy/settings.h"

namespace hitless::proxy {

// The ports on which a pool takes handshakes. While no backend takes peers, the pair refuses those, so that the peers
// turn to another node. The gateway may decline a port, such as one that another application has yet to give up. The
// pool then asks again, and does not say meanwhile that it accepts.
class Listeners {
 public:
  // `ordered` is part of the checkpoint: the ports on which a predecessor may have listened.
  Listeners(const PoolSettings& settings, Batch& batch, EventLog& log, std::vector<uint16_t>& ordered)
      : settings_(settings), batch_(batch), log_(log), ordered_(ordered) {}

  // Returns whether `ordered` has changed.
  bool Step(Instant now, bool takes_peers);
  Instant next_step() const { return ask_again_at_; }
  bool OnAnswered(Instant now, const client::Answered& answered);  // Returns false unless that is its own.
  bool accepts() const;

 private:
  struct Port {
    uint64_t context = 0;  // of its latest order
    bool listens = false;
  };

  void Order(uint16_t port);

  const PoolSettings& settings_;
  Batch& batch_;
  EventLog& log_;
  std::vector<uint16_t>& ordered_;
  std::map<uint16_t, Port> ports_;  // that are wanted
  uint64_t orders_ = 0;
  bool has_begun_ = false;
  Instant ask_again_at_ = kNever;
  Instant warn_at_ = kLongAgo;
};

}  // namespace hitless::proxy
