#pragma once

#include "pair/context.h"
#include "pair/lateness.h"
#include "pair/progress.h"
#include "pair/vacancy.h"

namespace hitless::pair {

// Why a primary should not wait for its mate.
enum class Trouble { kNone, kReplaced, kRestarted, kSilent, kDeaf, kStutters, kNoLink, kSlow, kNoLease };

const char* Describe(Trouble trouble);

// Watches the mate and the link on the primary's behalf.
class TroubleWatch {
 public:
  TroubleWatch(const Context& context, const Vacancy& vacancy) : context_(context), vacancy_(vacancy) {}

  void WatchLink();
  // For as long as output waits for the mate.
  void WatchLateness(const std::optional<FollowerProgress>& follower);
  void ForgetLateness() { too_late_ = false; }

  // `expected` is the incarnation that the primary is feeding.
  Trouble Find(Incarnation expected, const std::optional<FollowerProgress>& follower) const;

 private:
  bool MayHaveUnheardSuccessor() const;

  const Context context_;
  const Vacancy& vacancy_;
  AwakeTime link_worked_at_ = context_.watch.awake();
  AwakeTime leased_at_ = context_.watch.awake();
  Lateness lateness_{context_.config, context_.watch.awake()};
  bool too_late_ = false;
};

}  // namespace hitless::pair
