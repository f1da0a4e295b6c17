#pragma once

#include "replay/registration_order.h"
#include "sidecar/socket.h"

namespace hitless::exec {

struct Context;

// Takes a successor through the opening exchanges of what it has inherited, and holds data back until it has them all.
class Replays {
 public:
  explicit Replays(Context& context) : context_(context) {}

  // Whether it is replayed even if it has ended with nothing to read. A signaling gateway must see an ASP active and
  // then gone, or it would not tell the other ASPs that its destinations are out of reach.
  static bool IsEndNews(const Association& association);

  void OnResumed();
  void OnInherited(const AssociationRef& association);
  void NoteClaimed(const Socket& socket);
  void Begin(Association& association);
  // Returns whether the write is part of a replay, and so not for the peer. Any other is made to agree with the opening
  // exchange that the peer has seen.
  bool Swallow(Association& association, Write& write);
  // Returns whether the event is an open request that Begin has put among the waiting ones.
  bool GivesQueued(Association& association, client::Event& event);
  void BeforeDelivery(const Association& association, const client::Event& event);
  void Resume(Association& association);  // which a Reset has held
  // The association ends, and its messages are set aside.
  void GiveUp(Association& association, Ending ending);
  void OnDown(const Association& association);
  void OnDeadline(Association& association);

  Instant Turn();
  void Tick();
  Instant last_step() const { return last_step_; }

 private:
  static uint64_t QueueOpenRequests(Association& association);
  void Give(Association& association, Letter letter);
  void SendNews(Association& association);
  bool JoinsTooEarly(const Association& association) const;
  void BeginJoiners();
  void StepJuniors();
  void GiveDue(Association& association);
  void Step(Association& association);
  void Fail(Association& association, std::string_view why);
  Instant ReleaseHeld();
  void BeginServing();
  void EndQuiet();  // on all associations
  void EndQuiet(Association& association);

  Context& context_;
  std::optional<std::pair<Instant, Instant>> claims_;  // the first, and the call for the last
  std::vector<AssociationRef> joiners_;                // whose replay has not begun
  RegistrationOrder<Association> registration_order_;
  std::vector<AssociationRef> juniors_;  // which that holds back
  Instant last_step_ = kLongAgo;
  Instant quiet_ends_ = kNever;
  Instant held_since_;
  Duration held_for_{};  // in all, in this turn as the owner
};

}  // namespace hitless::exec
