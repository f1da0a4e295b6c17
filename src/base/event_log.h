#pragma once

#include <string_view>

namespace hitless {

enum class Severity { kInfo, kWarning, kAlarm };

// Where the core tells the operator things. The receiver limits the rate of each `event`, and never blocks.
class EventLog {
 public:
  virtual ~EventLog() = default;
  // `event` is a fixed word to search for, such as "role_changed"; `message` is a sentence.
  virtual void Write(Severity severity, std::string_view event, std::string_view message) = 0;
};

}  // namespace hitless
