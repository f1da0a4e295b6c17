#pragma once

#include <string>

#include "pair/context.h"
#include "pair/detour.h"
#include "pair/gating.h"
#include "pair/progress.h"
#include "pair/vacancy.h"
#include "pair/wal_duty.h"
#include "pair/witnesses.h"

namespace hitless::pair {

// Whom a primary's output waits for, and what it writes in the record. One of these lasts one epoch.
//
// The invariant: output waits for every follower that the record names *or may come to name*, the standby and the
// WAL alike. So gating starts before a follower is swapped in, and ends only after it is seen to be out.
class PrimaryRules {
 public:
  PrimaryRules(const Context& context, Witnesses& witnesses, const Search& search)
      : context_(context), witnesses_(witnesses), vacancy_(context, search) {}

  void Step(const Progress& progress);
  // Returns why not, if it would not be hitless.
  std::optional<std::string> RequestSwitchover();

  // Has the record written again, because the host will add something else to it. One swap may be under way.
  void RequestRenewal() {
    if (context_.arbiter.record()) renew_before_ = record().sequence + 2;
  }

  // For the rest of the epoch a WAL is written, and never waived. Returns whether that is news.
  bool InsistOnWal() { return wal_.Insist(); }

  Vacancy& vacancy() { return vacancy_; }

  // The mate that output waits for.
  const std::optional<Incarnation>& gating_mate() const { return gating_.mate(); }
  bool mate_in_failsafe() const { return gating_.mate_in_failsafe_mode(); }
  bool swap_may_let_mate_promote() const { return gating_.SwapMayLetMatePromote(); }
  // The id of the WAL that is to be written.
  std::optional<uint64_t> wal() const { return wal_.Wanted(has_standby()); }
  bool wal_must_stand_alone() const { return wal_.must_stand_alone(); }
  bool asks_for_waiver() const { return wal_.asks_for_waiver(); }
  bool wal_waived() const { return wal_.waived(); }
  // A follower that is to get nothing more.
  bool Dismisses(Incarnation follower) const { return gating_.candidacy().Dismisses(follower); }
  bool accepts_follower() const { return !gating_mate() && gating_.candidacy().open(); }
  std::optional<Network> log_avoids() const { return detour_.avoided(); }

  // It is about to swap out a standby that has not promised to stay one.
  bool would_drop_standby() const { return has_standby() && mate_in_doubt() && !context_.arbiter.lost(); }
  // Output has long been waiting for a follower that this node wants to drop, and cannot.
  bool stuck() const;
  // The arbiter has been reset, and this node can never show that it is still the primary.
  bool cannot_restore() const;
  // Of the reasons for WhyUnprotected, those that the standby cannot see for itself.
  bool doubts_standby() const;
  // Why a failure of this machine would be noticed; nothing if it would not.
  std::optional<std::string> WhyUnprotected() const;

 private:
  bool MateSeesSameReset() const;
  bool MayReturnToFormerStore() const;
  Record Desired(const Progress& progress) const;
  void WriteRecord(const Progress& progress);
  bool IsRenewalDue(const Progress& progress) const;

  const Record& record() const { return *context_.arbiter.record(); }
  bool has_standby() const { return gating_.has_standby(); }
  bool mate_in_doubt() const { return gating_.trouble() != Trouble::kNone; }

  const Context context_;
  Witnesses& witnesses_;
  Vacancy vacancy_;
  Gating gating_{context_, vacancy_};
  WalDuty wal_{context_};
  Detour detour_{context_};

  bool linked_ = false;
  uint64_t renew_before_ = 0;  // a sequence of the record
  AwakeTime unhindered_at_ = context_.watch.awake();
  std::optional<AwakeTime> switchover_asked_at_;
  std::optional<Arbiter::Question> question_;  // whether the arbiter is there, before a swap that names the mate anew
};

}  // namespace hitless::pair
