#pragma once

#include "proxy/batch.h"
#include "proxy/status.h"

namespace hitless::proxy {

// Watches one backend through an association that carries nothing. A handshake shows that the backend listens. The
// association then stays open, so a backend that dies ends it, or leaves its heartbeats unanswered.
//
// Some servers end if an association is closed before they have accepted it. So it does not close a further
// handshake's association itself.
class HealthCheck {
 public:
  enum class Finding : uint8_t {
    kNothing,
    kListens,
    kRefused,  // one handshake, as a full accept queue does too
    kEnded,    // its association, as a process that dies does too
    kSilent,
  };

  // Of its association. Version 3.0.0 has left them zero.
  struct Terms {
    uint32_t patience_ms = 0;  // which its timers have. Another takes its place when the setting changes.
    Association first = 0;     // of those that have taken each other's place

    static void Fields(auto& self, auto&& visit) { visit(self.patience_ms, self.first); }
  };

  void Inherit(Instant now, Association association, Terms terms, bool is_healthy);
  // Returns the association that it needs no more, or zero.
  Association OnUp(Instant now, Association association);
  Finding OnAnswered(Instant now, client::Answer answer);
  Finding OnDown(Instant now, const client::Down& down);

  // Returns when it wants the next.
  Instant Step(Instant now, const BackendSettings& backend, Duration dead_after, Random& random, Batch& batch);
  Association Stop();  // Returns likewise.
  void Confirm(Instant not_before) { wanted_at_ = std::min(wanted_at_, not_before); }
  // A peer's handshake has succeeded, which shows as much as a further one of its own would.
  void OnOthersHandshake() {
    if (association_ != 0) wanted_at_ = kNever;
    is_overtaken_ = true;
  }

  bool Awaits(uint64_t context) const { return context != 0 && context == context_; }
  Association association() const { return association_; }
  Terms terms() const { return terms_; }
  bool HasStoodSince(Association leg) const { return association_ != 0 && terms_.first < leg; }
  bool was_brief() const { return was_brief_; }
  Instant lost_at() const { return lost_at_; }  // the last sign that the backend's process had gone
  void NoteLoss(Instant now) { lost_at_ = now; }

  Instant heard_at = kLongAgo;  // by a message on any association

 private:
  Association association_ = 0;
  Terms terms_;
  uint64_t context_ = 0;  // of the handshake that is under way
  uint32_t dialled_patience_ms_ = 0;
  bool was_brief_ = false;     // its last association
  bool is_overtaken_ = false;  // that handshake, by a peer's
  Instant dialled_at_ = kLongAgo;
  Instant opened_at_ = kLongAgo;
  Instant wanted_at_ = kLongAgo;
  Instant routine_at_ = kNever;  // for a backend that keeps no association, unless its messages show that it lives
  Instant lost_at_ = kLongAgo;
};

// An application's abort has a cause (RFC 9260, 9.1). One without is from a stack that has forgotten the association.
inline bool WasForgotten(client::CloseReason reason, uint16_t abort_cause) {
  return reason == client::CloseReason::kPeerRestarted ||
         (reason == client::CloseReason::kPeerAborted && abort_cause == 0);
}

// Timers with which a handshake, or an idle association, fails after about that long a silence.
sctp::Tuning TuningOfCheck(Duration dead_after);

}  // namespace hitless::proxy
