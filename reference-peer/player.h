#pragma once

#include "console.h"
#include "endpoint.h"
#include "schedule.h"

namespace hitless::peer {

// The main thread: it plays the schedule and obeys commands, one turn after the other.
class Player {
 public:
  explicit Player(const Options& options);

  [[noreturn]] void Run();

 private:
  void PlayDueEntries(Time now);
  void DoChores(Time now);
  void WaitAndRead(Time timeout);
  void Obey(const std::string& line);
  void Start(Time origin, Time skip);
  void Apply(const Entry& action);
  void PrintStatus();
  Time next_due() const;

  const Options& options_;
  std::mutex turn_;
  std::unique_lock<std::mutex> my_turn_{turn_};  // Given up only to sleep.
  Console console_;
  Clock clock_;
  Recorder recorder_;
  Schedule schedule_;
  Endpoint endpoint_;
  std::optional<Time> origin_;
  bool awake_ = false;
  Time last_sweep_{}, last_status_{}, late_max_{};
};

}  // namespace hitless::peer
