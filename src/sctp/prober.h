#pragma once

#include "base/random.h"
#include "sctp/revealed_states.h"
#include "sctp/types/packet_sink.h"

namespace hitless::sctp {

struct ProbeTerms {
  const RevealedStates* revealed = nullptr;  // of a primary
  // Ask even a peer that may be opening or closing, and so may not answer.
  bool last_resort = false;
  // Put a COOKIE ACK before the probe of a peer that may be waiting for one. All that the store has must be committed.
  bool finish_handshakes = false;
};

// Tests the way from this machine to the peers and back, with HEARTBEATs of its own (RFC 9260, 8.3).
//
// It only reads the store, so a standby can use it. A probe changes nothing at the peer and counts against no path, so
// it need not wait for a commit: the test goes on while the link is down.
class Prober {
 public:
  Prober(const Config& config, Random& random) : config_(config), random_(random) {}

  static bool HasAnyoneToAsk(const Store& store, const ProbeTerms& terms);
  // Makes a probe for each address of up to `peers` peers, drawn at random. They last until the next call.
  std::span<const Datagram> Ask(const Store& store, size_t peers, Instant now, const ProbeTerms& terms = {});
  // When the probe was sent that this packet answers, if it answers one of this machine's.
  std::optional<Instant> Answered(const Store& store, const Datagram& datagram) const;

 private:
  std::vector<const Tcb*> Draw(const TcbTable& table, size_t peers, const ProbeTerms& terms);

  const Config& config_;
  Random& random_;
  std::vector<Bytes> packets_;
  std::vector<Datagram> probes_;
};

}  // namespace hitless::sctp
