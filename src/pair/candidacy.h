#pragma once

#include "pair/trouble.h"

namespace hitless::pair {

// A mate that is catching up: whether it has earned a place in the record, or is never going to.
class Candidacy {
 public:
  Candidacy(const Context& context, const TroubleWatch& troubles);

  // For as long as output does not wait for the mate. Returns true when it should begin to.
  bool Step(const std::optional<FollowerProgress>& follower);
  void OnAdmitted();
  // The standby is a candidate again.
  void OnDemoted(Incarnation standby, Trouble why);

  // A follower that is to get nothing more.
  bool Dismisses(Incarnation follower) const { return dismissed_ == follower; }
  bool open() const { return context_.watch.awake() >= closed_until_; }

 private:
  bool IsHopeless(const FollowerProgress& candidate) const;
  void GiveUpOn(Incarnation candidate);

  const Context context_;
  const TroubleWatch& troubles_;
  std::optional<Incarnation> demoted_;
  std::optional<Incarnation> dismissed_;
  AwakeTime closed_until_ = kLongAgoAwake;

  // A mate that was too slow must keep up for longer each time before it is let back. One that was only away
  // has no such wait: to try it again holds up nobody.
  bool demoted_as_slow_ = false;
  Duration readmission_wait_{};
  AwakeTime behind_at_ = context_.watch.awake();
  AwakeTime admitted_at_ = context_.watch.awake();

  Duration lateness_borne_;  // for so long a candidate may be too late to be a standby
  AwakeTime prompt_at_ = context_.watch.awake();
};

}  // namespace hitless::pair
