#pragma once

#include <variant>

#include "fence/open_work.h"
#include "sidecar/association.h"
#include "sidecar/cadence.h"
#include "sidecar/caller.h"

namespace hitless::exec {

struct Context;

// What is left of a program whose associations pass on.
enum class Parted {
  kLivesOn,           // It, or a process that it may have told of its reads, can still have effects.
  kDied,              // What remains of it is about to be killed.
  kDiedUnderWrapper,  // Only its ancestors remain.
};

// Output commit: nobody outside learns of what the program has done until that can no longer be undone.
//
// What the program has read and written since the last commit is undone at its death, and its successor reads those
// messages again. So each outside effect first waits for a commit. A *mark* is a value of Commons::steps, and stands
// for all that the program had done by then.
class Commits {
 public:
  using Mark = uint64_t;
  using Fate = OpenWork::Fate;
  using Urgency = OpenWork::Urgency;

  explicit Commits(Context& context);

  // Returns the mark that must be safe first.
  Mark Await(Urgency urgency);
  Mark Hasten();  // the next commit, for which no thread waits
  bool IsAccepted(Mark mark) const { return mark <= safe_; }
  Fate FateOf(Mark mark) const;
  bool HasOpenSends();
  void OnFence(Caller caller);
  void OnFence(WriteOutbox::Cell& cell);
  // For a program that may have effects which nobody sees. Each send then waits, and no read is undone.
  void AssumeUnseenEffects();

  void OnStir();  // The program has done something, or has been woken.
  void OnRead(const Association& association, bool is_message);
  void OnWritten();
  void OnExit(bool has_finished);
  void OnProcessDied();
  void OnKilledByAnother();

  // Takes in all that the program has done, and commits it if it is time. Returns when it is next due.
  Instant Turn();
  void CommitNow();

  void SetUnfinishedAside(Association& association);  // Its reader has died.

  // From now on each effect stops in the fence, however safe all that the program has done.
  void LetNoEffectPass();
  // The last commit of a program that has handed over, or is gone. It must be muted.
  void Conclude(Parted parted);
  // Whatever is not accepted never will be.
  void WriteOff(bool is_undone);

  Cadence& cadence() { return cadence_; }
  bool sees_effects() const { return sees_effects_; }
  // A successor has been given its reads, or has undone its sends. Nothing shows when it would be done with those.
  bool must_end_program() const;
  // It has handed over with requests open, and lives on. An effect would keep those from its successor.
  bool may_expose_requests() const { return parted_ == Parted::kLivesOn && HasRepeatable(); }
  bool has_exited() const { return exit_ != Exit::kNone; }
  Mark collected() const { return collected_; }
  Instant last_stir() const { return last_stir_; }
  Instant last_read() const { return last_read_; }
  bool is_awaited() const { return awaited_ > safe_; }  // by some thread
  bool is_pair_stalled() const;
  bool is_jammed() const { return is_jammed_; }  // More input would only add to the commit that must wait.
  // Output has come since the last turn, which that could not take into account.
  bool has_news() const;

 private:
  enum class Exit { kNone, kFinished, kUnfinished };

  using Sender = std::variant<Caller, WriteOutbox::Cell*>;

  static void Release(Sender& sender, bool is_safe);
  Mark Hurry();
  void Collect();
  bool HasAllWrites() const;
  bool MayRest() const;
  void Commit(Cadence::Commit kind);
  bool Expose(bool has_effect);
  bool ExposeRequests(bool has_effect);
  bool HasRepeatable() const;
  void TakeBegunAsRead();
  bool TakeBackOffers();
  bool HasReceiptOfEarlierRead() const;
  void PollSafety();
  void SetFreshReadsAside();
  void Undo(bool is_last_read_to_blame);
  void Void();

  Context& context_;
  Cadence cadence_;
  Instant last_stir_ = kLongAgo;
  Instant last_read_ = kLongAgo;
  bool may_have_died_of_read_ = true;

  std::optional<Parted> parted_;

  Mark collected_;
  Mark committed_;
  Mark safe_;
  Mark exposed_;  // The program may have any effect up to here without asking.
  Mark awaited_ = 0;
  Mark written_ = 0;  // stands for all writes that have been collected
  Mark written_at_effect_ = 0;
  // Marks after the first and up to the second are void. That is open-ended unless only a wrapper is left.
  std::pair<Mark, Mark> void_{0, 0};
  std::deque<Mark> waits_;  // one for each thread whose mark is not safe yet
  std::deque<std::pair<Mark, Sender>> senders_;
  Instant awaited_since_ = kNever;
  Instant deadline_ = kNever;
  Instant output_since_ = kNever;  // a line of the log has been waiting
  Instant dues_since_ = kNever;
  Instant retry_at_ = kLongAgo;
  Instant died_at_ = kNever;  // a process of several

  bool sees_effects_ = true;
  bool lets_effects_pass_ = true;
  bool is_jammed_ = false;
  bool is_effect_due_ = false;
  bool has_uncommitted_reads_ = false;
  // Since the last rest:
  bool has_had_effect_ = false;
  Exit exit_ = Exit::kNone;
};

}  // namespace hitless::exec
