#pragma once

#include "pair/candidacy.h"

namespace hitless::pair {

// Whether a primary's output waits for its mate. It starts to before the mate is swapped into the record, and stops
// only once the mate is sure never to promote.
//
//   alone --- the candidate keeps up ---> admitting --- the record names it ---> admitted
//     ^                                       |                                     |
//     +------------ trouble, and it cannot promote; or it is swapped out -----------+
class Gating {
 public:
  Gating(const Context& context, const Vacancy& vacancy);

  void Step(const std::optional<FollowerProgress>& follower);

  // The mate that output waits for.
  const std::optional<Incarnation>& mate() const { return mate_; }
  bool admitted() const { return state_ == State::kAdmitted; }
  bool has_standby() const { return mate_ && record().standby; }
  // With that mate. It is then to be left out of the record.
  Trouble trouble() const { return trouble_; }
  const Candidacy& candidacy() const { return candidacy_; }

  bool mate_in_failsafe_mode() const;
  bool SwapMayLetMatePromote() const;  // one that is unsettled
  bool MateCannotPromote() const;

 private:
  enum class State { kAlone, kAdmitting, kAdmitted };

  void WatchMate(const std::optional<FollowerProgress>& follower);
  void Demote(Trouble why);
  const Record& record() const { return *context_.arbiter.record(); }

  const Context context_;
  TroubleWatch troubles_;
  Candidacy candidacy_{context_, troubles_};
  State state_ = State::kAlone;
  std::optional<Incarnation> mate_;
  Trouble trouble_ = Trouble::kNone;
  Trouble last_trouble_ = Trouble::kNone;  // It may have passed by the time that the swap lands.
  uint64_t failsafe_on_ = 0;               // Failsafe mode holds even if the mate restarts and forgets it.
  uint64_t failsafe_through_ = 0;
  Arbiter::Admission declined_;
};

}  // namespace hitless::pair
