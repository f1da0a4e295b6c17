#pragma once

#include <cstddef>

#include "base/time.h"
#include "sidecar/activity.h"

namespace hitless::exec {

// Decides when the program is fed, and when what it has done is committed.
//
// A program never says that it has finished a message. But if it is given no input, it soon comes to rest, and then it
// has done all that it will do at once. So it is fed a batch, input is held back until it rests, and its reads and
// writes are committed as one step: a *clean* commit. When output cannot wait for that, a *doubtful* commit sends it,
// and marks the reads since the last rest as ones that may have had an effect.
//
//   kClear --fed--> kFeeding --batch is full--> kHolding --out of patience--> kRestless
//      ^                                           ^---------- a while later ------'
//      '------------------- from each of them, when the program rests
class Cadence {
 public:
  enum class Commit { kNone, kDoubtful, kClean };

  struct Pending {
    bool has_output = false;   // writes, endings or orders that are not committed
    bool has_unread = false;   // input in the program's sockets
    bool may_rest = true;      // If not, the program holds messages though it sleeps, as for a full peer.
    bool awaits_pair = false;  // A thread waits for a commit to be accepted.
    bool is_pair_stalled = false;
    Instant deadline = kNever;  // for the next commit, of either kind
  };
  struct Decision {
    Commit commit = Commit::kNone;
    Instant due = kNever;
  };

  // With `rests_between_effects`, a step has about one effect of each thread, and a program that is working off its
  // batch is given no more until it rests, however far behind it is.
  explicit Cadence(bool rests_between_effects = false)
      : rests_between_effects_(rests_between_effects), batch_(smallest_batch()) {}

  // Each of these voids a look that has found the program at rest.
  void OnStir(Instant now);  // It has written, called, or been waited on.
  void OnRead(Instant now);
  void OnFed(Instant now, size_t messages, bool more_waits);
  // A thread begins to wait for the pair, and then so many do.
  void OnWait(size_t waiters);
  void OnAboutToSleep(Instant now) { next_look_ = now; }
  void Hold(Instant now);  // It is given nothing more in this step.

  size_t Allowance(Instant now) const;  // messages that it may be given now
  // A rest counts only if the caller then polls all that the program might be waiting for, finds nothing, and asks
  // again.
  Decision Decide(Instant now, const Pending& pending, Observer& program);
  void OnCommitted(Commit commit);

  Duration PatienceWithRunners() const;  // Output and input wait so long for a program that does not sleep.
  bool is_clear() const { return state_ == State::kClear; }
  bool is_restless() const { return state_ == State::kRestless; }
  Instant next_look() const { return is_clear() ? kNever : next_look_; }
  size_t batch() const { return batch_; }
  // If not, a socket gets one share of the batch at a time. A backlog in one would hold up the step for all others.
  bool allows_backlog() const { return !is_restless() && !follows_waits_; }

  // A batch is what a death leaves in doubt if the program has outside effects. It starts small, doubles with each
  // step that it has limited, and halves with each step that needed a doubtful commit. But such a step may take three
  // round trips to the pair, and threads that wait together share theirs.
  static constexpr size_t kSmallestBatch = 3, kLargestBatch = 2048;

 private:
  enum class State { kClear, kFeeding, kHolding, kRestless };

  void Open(Instant now);
  void Enter(State state, Instant now);
  size_t smallest_batch() const { return rests_between_effects_ ? 1 : kSmallestBatch; }
  size_t NextBatch() const;
  bool IsOutOfPatience(Instant now, Activity activity) const;

  bool rests_between_effects_;
  State state_ = State::kClear;
  Instant entered_ = kLongAgo;
  Instant opened_ = kNever;  // when the program was first fed after its last rest
  Instant stirred_ = kLongAgo;
  Instant output_since_ = kNever;
  Instant next_look_ = kLongAgo;
  size_t batch_;
  size_t fed_ = 0;
  bool rest_seen_ = false;
  bool follows_waits_ = false;  // The last step had some.
  // Of this step:
  size_t waits_ = 0;
  size_t most_waiters_ = 0;
  bool was_limited_ = false;
  bool was_doubtful_ = false;
  bool was_restless_ = false;
};

}  // namespace hitless::exec
