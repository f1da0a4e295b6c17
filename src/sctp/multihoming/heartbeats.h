#pragma once

#include "sctp/multihoming/paths.h"
#include "sctp/packets/bundler.h"

namespace hitless::sctp {

// Verifies new paths, watches idle ones and probes doubtful ones (RFC 9260, 5.4 and 8.3; RFC 7829, 3.2).
class Heartbeats {
 public:
  Heartbeats(Context& context, const Tcb& tcb, Paths& paths) : context_(context), tcb_(tcb), paths_(paths) {}

  void Flush(Bundler& bundler);
  Instant deadline() const;
  // Returns when the heartbeat was sent, if it is ours.
  std::optional<Instant> OnAck(const wire::Chunk& chunk);

  // Sends one on the best path from either side's address. Nothing follows if it goes unanswered.
  void Probe(Side from);
  // Sends one behind whatever the bundler holds for that path.
  void Accompany(Bundler& bundler, size_t path) { Write(bundler, paths_.RouteTo(path)); }

 private:
  bool IsInDoubt(size_t index) const;
  void PlanNext(size_t index);
  void OnLost(size_t index);
  void Write(Bundler& bundler, const Route& route);

  Context& context_;
  const Tcb& tcb_;
  Paths& paths_;
  Instant latest_answered_ = kLongAgo;  // when it was sent, from our own address
};

}  // namespace hitless::sctp
