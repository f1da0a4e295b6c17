#pragma once

#include "pair/context.h"
#include "pair/progress.h"

namespace hitless::pair {

// Whether this node may change the record against its mate: take over from it, or drop it.
//
// When two nodes lose touch, either may be the one that is cut off, and the record goes to whoever swaps first. So each
// first calls witnesses, early in the silence, and their answers are in by the time that it wants to act:
//
//   - The arbiter must have answered. A node that cannot hear it could win the swap and never learn so, and then nobody
//     would serve. There is no way round this one.
//   - A peer and an application should have answered. A node that lacks them waits a little, which lets a mate that
//     has them go first. Both are asked in a way that a sound machine always gets an answer to, so it waits only
//     for their round trip.
//
// Two nodes that are in touch need no peer and no application as witnesses, since they do not race. They do need
// the arbiter: a primary may have just gone deaf, and a standby's swap that is never answered bars failsafe mode.
class Witnesses {
 public:
  explicit Witnesses(const Context& context) : context_(context) {}

  // For as long as the record names both nodes. `accusing`: the node has reason to act against its mate.
  void Step(bool accusing, const Testimony& testimony);
  void Dismiss();

  // Peers whose round trip is longer are not waited for, unless the pair is patient anyway.
  static constexpr Duration kFarthestPeers = 300ms;
  // In units of Settings::suspect_after. The peers' round trip comes on top.
  static constexpr int LongestHandicap() { return kHandicapWithoutPeers + kHandicapForLostApplication; }

  bool allow_acting() const;
  bool heard_arbiter() const { return context_.arbiter.HasAnswered(question_); }
  bool in_doubt() const { return doubt_ != Doubt::kNone; }
  // They are so slow to answer that the mate had better act, if it can.
  bool fail_us() const;
  bool lacks_peers() const { return awaits_peers_; }
  // When they were called. The node should then ask the peers and the applications.
  Instant called_at() const { return called_at_; }
  Instant deadline() const;

 private:
  // In units of Settings::suspect_after, from when a node first wants to act. The better the evidence that the fault is
  // this machine's, the longer it waits. Each step leaves room for a plea to reach the mate and be acted on.
  static constexpr int kPleadAfter = 1;
  // There may be no application, or it may be about to connect.
  static constexpr int kHandicapWithoutApplication = 2;
  // It has never heard of a peer, and its mate has. That may be because it is cut off from them.
  static constexpr int kHandicapKnowingNoPeer = 2;
  // The peers can be asked only while the lease lasts, and just then one may restart or lose the probe.
  static constexpr int kHandicapWithoutPeers = 5;
  // An application that was answering has the whole wait in which to answer again.
  static constexpr int kHandicapForLostApplication = 8;
  static constexpr int kApplicationAnswersIn = kHandicapForLostApplication / 2;
  static_assert(kPleadAfter < kHandicapWithoutApplication);
  static_assert(kPleadAfter + kHandicapWithoutApplication < kHandicapWithoutPeers);
  static_assert(kPleadAfter + kHandicapWithoutPeers < kHandicapForLostApplication);

  enum class Doubt { kNone, kNoLink, kSilence };

  Doubt FindDoubt() const;
  void Call(const Testimony& testimony);
  void ForgetCallsIfInTouch();
  Duration handicap() const;
  Duration UntilSilence() const;
  Duration accusing_for() const { return context_.watch.AwakeSince(*accusing_since_); }

  const Context context_;
  bool watching_ = false;
  Doubt doubt_ = Doubt::kNone;
  Instant called_at_ = kLongAgo;
  std::optional<Instant> first_called_at_;  // until the two are in touch again
  Instant stepped_at_ = kLongAgo;
  Arbiter::Question question_;
  Arbiter::Question asked_again_;
  bool awaits_peers_ = false;
  bool knows_no_peer_ = false;
  Duration peers_round_trip_{};  // A sound mate may need that long, so every wait begins only after it.
  bool holds_address_ = true;
  bool awaits_application_ = false;
  Instant listened_until_ = kLongAgo;  // to the applications
  std::optional<AwakeTime> accusing_since_;
  bool had_application_ = false;  // until this trouble began
};

}  // namespace hitless::pair
