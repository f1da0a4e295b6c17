#pragma once

#include <string>

#include "pair/context.h"
#include "pair/detour.h"
#include "pair/drag.h"
#include "pair/lateness.h"
#include "pair/progress.h"
#include "pair/vacancy.h"
#include "pair/witnesses.h"

namespace hitless::pair {

// Whom a primary's output waits for, and what it writes in the record. One of these lasts one epoch.
//
// The invariant: output waits for every follower that the record names *or may come to name*, the standby and the
// journal alike. So gating starts before a follower is swapped in, and ends only after it is seen to be out.
class PrimaryRules {
 public:
  PrimaryRules(const Context& context, Witnesses& witnesses);

  void Step(const Progress& progress);
  // Returns why not, if it would not be hitless.
  std::optional<std::string> RequestSwitchover();

  Vacancy& vacancy() { return vacancy_; }

  // The mate that output waits for.
  const std::optional<Incarnation>& gating_mate() const { return gating_; }
  // The journal to write, and that output waits for.
  std::optional<uint64_t> journal() const;
  // A follower that is to get nothing more.
  bool Dismisses(Incarnation follower) const { return dismissed_ == follower; }
  bool accepts_follower() const { return !gating_ && context_.watch.awake() >= closed_until_; }
  std::optional<Network> log_avoids() const { return detour_.avoided(); }

  // Output has long been waiting for a follower that this node wants to drop, and cannot.
  bool stuck() const;
  // The arbiter has strayed, and this node can never show that it is still the primary.
  bool cannot_restore() const;
  // Why a failure of this machine would be noticed; nothing if it would not.
  std::optional<std::string> WhyUnprotected() const;

 private:
  enum class Trouble { kNone, kReplaced, kRestarted, kSilent, kDeaf, kNoLink, kSlow };
  static const char* Describe(Trouble trouble);

  void WatchCandidate(const std::optional<FollowerProgress>& follower);
  bool IsHopeless(const FollowerProgress& candidate) const;
  void GiveUpOn(Incarnation candidate);
  void WatchGatingMate(const std::optional<FollowerProgress>& follower);
  Trouble FindTrouble(const std::optional<FollowerProgress>& follower) const;
  void Demote();
  void LengthenReadmissionWait();
  void WatchJournal(const std::optional<JournalProgress>& journal);
  bool MateCannotPromote() const;
  bool MateStraysWithUs() const;
  Record Desired(const Progress& progress) const;
  void WriteRecord(const Progress& progress);
  bool IsRenewalDue() const;

  const Record& record() const { return *context_.arbiter.record(); }
  bool has_standby() const { return gating_ && record().standby; }
  bool mate_in_doubt() const { return gating_ && trouble_ != Trouble::kNone; }
  bool can_spare_journal() const {
    return has_standby() || (context_.config.journal_optional && !context_.config.single);
  }
  bool promised() const {
    return context_.mate.stance().promise == record().edition() || promised_on_ == record().edition();
  }

  const Context context_;
  Witnesses& witnesses_;
  Vacancy vacancy_{context_};

  std::optional<Incarnation> gating_;
  std::optional<Incarnation> demoted_;
  std::optional<Incarnation> dismissed_;
  bool admitted_ = false;  // the record has been seen to name gating_
  bool linked_ = false;
  Instant link_worked_at_ = context_.watch.awake();
  Lateness lateness_{context_.config, context_.watch.awake()};
  Detour detour_{context_};
  bool too_late_ = false;
  Trouble trouble_ = Trouble::kNone;
  Trouble last_trouble_ = Trouble::kNone;
  uint64_t promised_on_ = 0;  // a promise stands even if the mate restarts and forgets it

  // A mate that was too slow must keep up for longer each time before it is let back. One that was only away
  // has no such wait: to try it again holds up nobody.
  bool demoted_as_slow_ = false;
  Duration readmission_wait_{};
  Instant behind_at_;
  Instant admitted_at_;
  Duration lateness_borne_;  // for so long a candidate may be too late to be a standby
  Instant prompt_at_;
  Instant closed_until_ = kLongAgo;

  uint64_t journal_id_;
  uint64_t next_journal_id_;
  bool journal_troubled_ = false;  // bad, and to be struck from the record
  bool awaiting_disk_ = false;     // bad, and not to be spared
  Drag journal_drag_{context_.watch.awake()};
  Duration journal_rest_{};
  Instant journal_rests_until_ = kLongAgo;

  Instant unhindered_at_;
  bool switchover_ = false;
  Instant switchover_asked_at_;
};

}  // namespace hitless::pair
