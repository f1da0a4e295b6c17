#pragma once

#include <variant>

#include "base/time.h"
#include "sidecar/activity.h"

// The phases of one sidecar's life, each with the decisions that lead out of it. They are handed the time and the
// facts, and say what is to be done.
//
//   Waiting <--> Replaying --> Serving --> Draining --> Settling --> Left
//      ^-------- deposed ---------'           (at the program's end, Draining is left out)
namespace hitless::exec {

// Another instance owns the mailbox, or no gateway has answered yet.
struct Waiting {};

// Data waits until the program has taken up what it inherits. A relay that lacks a link drops the data for it.
class Replaying {
 public:
  struct Facts {
    bool is_caught_up = false;     // so it is known which associations have ended
    size_t awaited = 0;            // associations that are still to be taken up, or replayed
    bool are_all_offered = false;  // Each of those waits to be accepted.
    Instant last_stir = kLongAgo;
    bool has_input = false;  // that the program has yet to read
  };
  struct Decision {
    bool serves = false;
    Instant due = kNever;
  };

  explicit Replaying(Duration claim_within) : claim_within_(claim_within) {}

  void OnReplayStep(bool has_replayed);
  Decision Step(Instant now, const Facts& facts, Observer& program);

 private:
  Duration claim_within_;
  Instant deadline_ = kNever;
  bool has_replayed_ = false;
};

struct Serving {};

// A planned restart. The program is given nothing more but Diameter's answers, and has `finish_within` to finish.
//
// With a contract it has finished once no read is open. Without one it must also be at rest, and have been silent for a
// moment. A timer may pace the parts of an answer, so the silence after what may be such a part is a quarter of the
// time, up to a second. Time in which the sidecar or the pair stands still does not count.
class Draining {
 public:
  enum class Stage {
    kBacklog,   // The program may read what is in its sockets, since it may have polled that already.
    kWithheld,  // From half of the time on, or as soon as a sender waits for room, that is its successor's.
    kLastCall,  // In the last quarter, a peer that leaves no room is cut off, so that the program can serve the others.
    kFinished,
    kOutOfTime,
  };
  struct Facts {
    bool has_contract = false;
    bool is_clear = false;  // All that it has read is committed.
    bool sender_waits = false;
    bool has_unfinished = false;     // reads without a receipt
    bool has_open_requests = false;  // of Diameter, whose answers it must be given
    bool is_pair_stalled = false;    // and the program waits for it
    bool has_input = false;
    Instant last_stir = kLongAgo;
    Instant last_read = kLongAgo;
    Instant last_part = kLongAgo;  // of what may be an answer in several messages
  };

  Draining(Instant now, Duration finish_within) : finish_within_(finish_within), last_step_(now), last_stir_(now) {}

  Stage Step(Instant now, const Facts& facts, Observer& program);
  Stage stage() const { return stage_; }
  bool is_silent() const;
  // In the second half of the time, so many writes to one association are more than a heartbeat.
  bool is_late() const { return half_time_ != kNever; }
  bool IsStream(Instant now, size_t late_writes) const;

 private:
  void Count(Instant now, const Facts& facts);

  Duration finish_within_;
  Stage stage_ = Stage::kBacklog;
  Instant last_step_;
  Instant last_stir_;
  Instant last_part_ = kLongAgo;
  Instant half_time_ = kNever;
  Duration spent_{};
  Duration discounted_{};
  Duration silence_{};
  Duration since_part_ = 1h;
};

// The last commit is on its way to the gateway.
//
// A program with requests that may be given again is told to stop already now. If it then has an effect, as when it
// writes out its records, a further commit keeps those requests from its successor. So this phase lasts until that
// effect, or the program's end. What is left of a program that was not told has only a moment to end.
struct Settling {
  explicit Settling(Instant now, bool is_told = true)
      : watched_until(is_told ? kNever : now + 250ms), slow_peers_until(now + 1s), deadline(now + 3s) {}

  bool has_program_ended = false;
  Instant watched_until;
  Instant slow_peers_until;
  Instant deadline;
};

// A program that has been told to stop may say goodbye to its peers. It is then told that they are gone, so that it
// does not wait for their answers.
struct Left {
  explicit Left(Instant now) : goodbyes_until(now + 50ms) {}

  Instant goodbyes_until;
};

class Succession {
 public:
  template <typename Phase>
  void Enter(Phase phase) {
    phase_ = std::move(phase);
  }
  template <typename... Phases>
  bool Is() const {
    return (std::holds_alternative<Phases>(phase_) || ...);
  }
  template <typename Phase>
  Phase* As() {
    return std::get_if<Phase>(&phase_);
  }

  bool is_owner() const { return !Is<Waiting, Left>(); }
  bool is_leaving() const { return Is<Draining, Settling, Left>(); }
  bool is_over() const { return Is<Settling, Left>(); }  // Nothing that the program does counts any more.

 private:
  std::variant<Waiting, Replaying, Serving, Draining, Settling, Left> phase_;
};

}  // namespace hitless::exec
