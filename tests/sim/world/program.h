#pragma once

#include <array>
#include <deque>

#include "world/run.h"

namespace hitless::sim {

// An event loop that can be paused and killed. Each source keeps its order, but the loop looks at the sources in any
// order, and may take a turn before it has read them all.
class Program {
 public:
  enum class Source : uint8_t { kPeers, kApplications, kHeartbeats, kLink, kArbiter, kDisk, kOperator };

  explicit Program(Run& run) : run_(run), alarm_(run, [this] { Step(); }) {}
  virtual ~Program() = default;

  void Post(Source source, Action input);
  // Pauses may overlap.
  void Pause() { ++pauses_; }
  void Resume();
  bool alive() const { return alive_; }
  int pauses() const { return pauses_; }

 protected:
  // Returns when it wants the next.
  virtual Instant Turn() = 0;
  virtual void BeginStep() {}
  virtual bool Wants(Source) const { return true; }
  virtual void OnResumed() {}

  // How long the oldest of its input has waited.
  Duration WaitOf(Source source) const;
  void WakeSoon();
  void Die();

  Run& run_;
  size_t socket_buffer_ = 200;  // datagrams

 private:
  static constexpr size_t kSources = 7;

  struct Input {
    Action action;
    Instant posted_at;
  };

  void Step();
  size_t ReadInput();

  Alarm alarm_;
  std::array<std::deque<Input>, kSources> inputs_;
  int pauses_ = 0;
  size_t idle_turns_ = 0;
  bool alive_ = true;
};

}  // namespace hitless::sim
