#pragma once

#include <vector>

#include "base/random.h"
#include "pair/config.h"
#include "pair/record.h"
#include "pair/watch.h"

namespace hitless::pair {

// A node's knowledge of the arbiter: the latest record, the swaps whose fate is open, and whether to believe it.
//
// Nobody waits for "my swap succeeded". The record is the truth, and a node acts on the latest that it has seen,
// whoever showed it.
//
// A restoration may land unheard, twice, or in a store that comes back later. So it names no standby, and gives nobody
// but its writer a say. And it holds only while the standby is bound by its agreement: before the primary trusts
// anything else, it *disowns* its tries. tests/model/resets.pml has these rules.
class Arbiter {
 public:
  Arbiter(const Config& config, const Watch& watch, Random& random) : config_(config), watch_(watch), random_(random) {}

  // Asks to replace the current record, unless a swap is under way or has just failed. Call it for as long as the
  // change is wanted. The sequence number is filled in.
  void Swap(Record replacement);
  // The same, to write the record again with nothing changed but Record::knocked.
  void Knock();
  // The same for an arbiter that has been reset, once both nodes agree on what it should say.
  void Restore(Record replacement);
  // One that has not been disowned. So the standby has agreed, and has been unable to take over since.
  bool has_tried_restoring() const { return tried_through_ > disowned_through_; }
  void DisownTries() { disowned_through_ = tried_through_; }
  // The mate may hold a disowned restoration, and take the record for older.
  bool is_outnumbered() const { return sequence() < disowned_through_; }
  // The store in which the primary has our agreement to that, if any; zero if it does not say which. No other is
  // believed.
  void SetMayBeRestoredIn(std::optional<uint64_t> store) { restored_in_ = store; }
  // Tells the spares, in a store that has lost the record, that the other side is vacant. Nothing is restored by it.
  void PostOffer(FormatLevel needed);
  // The store has been reset, and holds no record, or one of ours that is out of date.
  bool has_only_forgotten() const;
  // Asks for a read sooner than the routine one.
  void ReadSoon() { hurry_ = true; }
  // Asks for a read at once. An answer to any request from now on answers the question.
  using Question = Strong<struct QuestionTag, uint64_t>;
  Question AskNow();
  bool HasAnswered(Question question) const { return last_answered_id_ >= question.value; }
  // Asks again as soon as the last read has failed, as a swap would.
  void Insist() { insists_ = true; }
  // From now on the arbiter must keep showing that it takes writes, or it counts as lost. A full one still answers
  // reads.
  void DemandWrites() { demands_writes_ = true; }

  // The spools of these lineages have been released, so the next swap takes them off the roll.
  void SetReleased(std::vector<Lineage> lineages) { released_ = std::move(lineages); }
  // For the next swap too. Returns whether that is news.
  bool SetAwaited(std::vector<MachineId> machines) { return std::exchange(awaited_, machines) != machines; }

  std::optional<ArbiterRequest> PollRequest();
  const std::optional<ArbiterRequest>& proposal() const { return proposal_; }  // a swap that has yet to be polled
  void OnReply(const ArbiterReply& reply);
  // A reading that the mate trusts. It is taken if it is later than ours.
  void Learn(const Reading& reading);
  // Takes `reading` whether or not it continues ours.
  void Accept(const Reading& reading);

  bool known() const { return trusted_.arbiter != 0; }
  const Reading& reading() const { return trusted_; }
  const std::optional<Record>& record() const { return trusted_.record; }
  Duration unchanged_for() const { return watch_.AwakeSince(changed_at_); }
  // For how long a knock has stood in a store that was there all the while, so that the primary could have answered.
  Duration knocked_for() const;
  // We have record() only on the mate's word.
  bool unconfirmed() const { return unconfirmed_; }
  // When the latest request was made that found the arbiter holding record().
  Instant confirmed_at() const { return confirmed_at_; }
  // The record is the arbiter's own word, given since then, and the arbiter is still to be believed.
  bool HasConfirmedSince(Instant since) const { return !lost() && !unconfirmed_ && confirmed_at_ >= since; }
  Duration silence() const { return watch_.AwakeSince(answered_at_); }
  // For how long an arbiter that takes no more writes can pass for sound.
  Duration longest_unseen_loss() const;

  // What the arbiter says, while that does not continue what we have seen: it was wiped, replaced or restored.
  const std::optional<Reading>& after_reset() const { return after_reset_; }
  // It holds a later record of our cluster, which others have restored. The next read is believed.
  bool is_restored_by_others() const {
    return after_reset_ && after_reset_->record && !restored_in_ && IsLater(*after_reset_);
  }
  Duration stray_unchanged_for() const { return after_reset_ ? watch_.AwakeSince(stray_changed_at_) : 0s; }
  Instant reset_seen_at() const { return reset_seen_at_; }  // when it first said just that
  bool awaits_answer() const { return swap_ || read_; }
  bool refuses_writes() const { return failed_trials_ >= kTrialsToFail; }
  bool lost() const { return unreachable_since_ || after_reset_ || refuses_writes(); }
  const char* WhyLost() const;  // null if it is not
  // Since the first request after the last answer.
  Duration unanswered_for() const { return unanswered_since_ ? watch_.AwakeSince(*unanswered_since_) : 0s; }
  Duration lost_for() const { return lost() ? watch_.AwakeSince(usable_at_) : 0s; }

  // Swaps of the current record that may have landed, or may yet. Only a later record settles them.
  bool unsettled() const { return !unsettled_.empty(); }
  // A mere renewal does not count, if it would make the edition on which the standby is in failsafe mode.
  // Nor does an admission that its follower has declined: it will never promote on that edition.
  struct Admission {
    Incarnation follower;
    uint64_t edition = 0;

    bool IsMadeBy(const Record& record) const {
      return record.standby && record.standby->incarnation == follower && record.edition() == edition;
    }
  };
  bool MayNameStandby(uint64_t failsafe_edition, const Admission& declined) const;
  bool MayVoidWal() const;
  bool IsRenewal(const Record& next) const;  // It names the same followers as the record does.

 private:
  // The first may have met the beginning of an outage, which the next read would show.
  static constexpr int kTrialsToFail = 2;

  struct Pending {
    uint64_t id;
    Instant asked_at;
    AwakeTime asked_at_awake;
    uint64_t known_sequence;
  };

  bool may_propose() const;
  void Propose(const Reading& expected, Record replacement);
  void Trust(Reading reading);
  Pending Begin();
  Instant NextReadAt() const;
  void Expire(std::optional<Pending>& pending);
  void NoteFailure();
  std::optional<ArbiterRequest> PollTrial(bool is_read_due);
  bool reads_by_trial() const { return read_ && trial_ && read_->id == trial_->id; }
  void EndTrial(bool passed);
  void NoteWrite();
  void OnLateReply(const ArbiterReply& reply);
  bool IsLater(const Reading& reading) const;
  bool IsGarbled(const Record& stored) const;
  bool IsDisowned(const Reading& reading) const;
  bool MayPrecedeRestoration(const Reading& reading) const;
  bool Continues(const Reading& reading, const Pending& request) const;
  uint64_t sequence() const { return record() ? record()->sequence : 0; }
  // A swap must exceed it. The mate may have knocked on a restoration that we have disowned.
  uint64_t last_sequence() const { return is_outnumbered() ? disowned_through_ + 1 : sequence(); }

  const Config& config_;
  const Watch& watch_;
  Random& random_;

  Reading trusted_;
  std::vector<Lineage> released_;
  std::vector<MachineId> awaited_;
  bool unconfirmed_ = false;
  std::optional<Reading> after_reset_;
  AwakeTime stray_changed_at_ = kLongAgoAwake;
  Instant reset_seen_at_ = kLongAgo;
  std::optional<uint64_t> restored_in_;
  uint64_t tried_in_ = 0;          // the store of our last restoration
  uint64_t tried_through_ = 0;     // and its sequence number
  uint64_t disowned_through_ = 0;  // likewise
  std::vector<Record> unsettled_;
  AwakeTime accepted_at_ = kLongAgoAwake;
  AwakeTime changed_at_ = kLongAgoAwake;  // by more than a knock
  Instant confirmed_at_ = kLongAgo;
  std::optional<Instant> unreachable_since_;
  Duration backoff_ = 0s;  // the least time from one read to the next
  AwakeTime usable_at_ = watch_.awake();
  AwakeTime lost_at_ = kLongAgoAwake;  // the last moment of the last outage

  bool demands_writes_ = false;
  bool may_try_ = false;  // A read has just been answered.
  std::optional<Pending> trial_;
  Instant written_at_ = kLongAgo;
  int failed_trials_ = 0;  // in a row

  uint64_t last_id_ = 0;
  std::optional<ArbiterRequest> proposal_;
  std::optional<Pending> swap_;
  std::optional<Pending> read_;
  Instant swap_failed_at_ = kLongAgo;
  Instant read_at_ = kLongAgo;
  Instant swap_answered_at_ = kLongAgo;
  AwakeTime answered_at_ = kLongAgoAwake;
  std::optional<AwakeTime> unanswered_since_;
  std::optional<AwakeTime> asked_anew_at_;  // when AskNow first left a read behind, since the last answer
  bool hurry_ = false;
  bool insists_ = false;
  uint64_t last_answered_id_ = 0;
};

}  // namespace hitless::pair
