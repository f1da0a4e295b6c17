#pragma once

#include <optional>
#include <string>

#include "base/event_log.h"
#include "host/system/poller.h"

namespace hitless::host {

// A pipe for our children to print to, which is always read. Each line becomes an event of the log, and so is dropped
// if the log is stuck. Our own standard error would hold the child up instead.
class OutputRelay {
 public:
  OutputRelay(EventLog& log, std::string event);
  ~OutputRelay();

  int descriptor() const { return write_end_.get(); }

 private:
  void Read();

  EventLog& log_;
  const std::string event_;
  FileDescriptor read_end_;
  FileDescriptor write_end_;
  std::string line_;  // so far
  std::optional<Poller> poller_;
};

}  // namespace hitless::host
