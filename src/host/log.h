#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/event_log.h"
#include "base/time.h"
#include "host/config/config.h"
#include "host/system/worker.h"

namespace spdlog {
class logger;
}

namespace hitless::host {

// One line on standard error for each event, written by a thread of its own: a full pipe holds up nobody.
// Any thread may write. Each kind of event has its own allowance, so a flood of one hides no other.
class Log : public EventLog {
 public:
  // `source` names the process in each line.
  Log(LogFormat format, std::string source);
  ~Log() override;  // Lines that nobody takes within a moment are lost.

  void Write(Severity severity, std::string_view event, std::string_view message) override;

  // Events of a lower severity are left out.
  void set_level(Severity level) { level_ = level; }
  Severity level() const { return level_; }

 private:
  struct Allowance {
    Instant spent_until = kLongAgo;
    uint64_t suppressed = 0;
  };
  struct Line {
    std::chrono::system_clock::time_point at;
    Severity severity;
    std::string event;
    std::string message;
    uint64_t suppressed;  // lines of this event since the last one shown
  };

  void Print(const Line& line);
  bool AwaitRoom() const;

  const LogFormat format_;
  const std::string source_;
  const bool is_to_journal_;  // It takes a line's priority from a prefix.
  const std::shared_ptr<spdlog::logger> logger_;
  std::atomic<Severity> level_ = Severity::kInfo;
  std::atomic<Instant> give_up_at_ = kNever;
  Mutex mutex_;
  absl::flat_hash_map<std::string, Allowance> allowances_;  // by event, of which there is a fixed set
  Worker<Line> printer_;
};

}  // namespace hitless::host
