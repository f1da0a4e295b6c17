#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "host/system/clock.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

// A thread that takes a step whenever it is woken, one of its descriptors is readable, or the time comes that its last
// step returned. Declare it last in its owner, so that it starts after everything it uses, and ends before.
class Poller {
 public:
  using Step = std::function<Instant(Instant now)>;

  Poller(const char* name, std::vector<int> descriptors, Step step);
  ~Poller() { Stop(); }

  void Wake();  // from any thread; never blocks
  void Stop();  // waits for the step under way
  pthread_t thread() { return thread_.native_handle(); }

 private:
  void Run(const std::vector<int>& descriptors, const Step& step);

  FileDescriptor wake_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace hitless::host
