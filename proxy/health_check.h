#pragma once

#include "proxy/batch.h"
#include "proxy/status.h"

namespace hitless::proxy {

// Watches one backend through an association that carries nothing. A handshake shows that the backend listens. The
// association then stays open, so a backend that dies ends it, or leaves its heartbeats unanswered.
//
// An end of one of the backend's other associations looks the same whether it was closed or the process was killed.
// Only a further handshake tells those apart, so Confirm asks for one.
class HealthCheck {
 public:
  void Inherit(Instant now, Association association, bool is_healthy);
  // Each of these returns what it has found, if anything.
  std::optional<Health> OnUp(Instant now, Association association, Batch& batch);
  std::optional<Health> OnAnswered(Instant now, client::Answer answer);
  std::optional<Health> OnDown(Instant now, const client::Down& down);

  // Returns when it wants the next.
  Instant Step(Instant now, const BackendSettings& backend, Duration dead_after, Random& random, Batch& batch);
  void Stop(Batch& batch);
  void Confirm(Instant not_before) { wanted_at_ = std::min(wanted_at_, not_before); }

  bool Awaits(uint64_t context) const { return context != 0 && context == context_; }
  Association association() const { return association_; }
  bool HasStoodSince(Association leg) const { return association_ != 0 && association_ < leg; }
  Instant confirmed_at() const { return confirmed_at_; }  // when the last handshake that succeeded was begun
  Instant lost_at() const { return lost_at_; }            // the last sign that the backend's process had gone

  Instant heard_at = kLongAgo;  // by a message on any association

 private:
  Association association_ = 0;
  uint64_t context_ = 0;    // of the handshake that is under way
  bool was_brief_ = false;  // its last association
  Instant dialled_at_ = kLongAgo;
  Instant opened_at_ = kLongAgo;
  Instant wanted_at_ = kLongAgo;
  Instant routine_at_ = kNever;  // for a backend that keeps no association, unless its messages show that it lives
  Instant confirmed_at_ = kLongAgo;
  Instant lost_at_ = kLongAgo;
};

// Timers with which a handshake, or an idle association, fails after about that long a silence.
sctp::Tuning TuningOfCheck(Duration dead_after);

}  // namespace hitless::proxy
