#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "host/loop/interrupt_loads.h"
#include "host/loop/starvation.h"
#include "host/system/file_descriptor.h"

namespace hitless::host {

// Reads from /proc who has the time of this process's cores, and how long the threads that carry traffic wait for one.
// It is for the loop's thread, since any other may be the one that starves.
class CoreWatch {
 public:
  // Call it in every turn, once the I/O threads have been started.
  pair::Processor Look(Instant now);
  // The core that a look has found the loop better off on. It would not stay there unless it runs in real time.
  std::optional<int> PollQuieterCore() { return std::exchange(quieter_core_, std::nullopt); }

 private:
  // These two are in seconds, so far.
  struct Thread {
    double ran = 0;
    double waited = 0;
  };
  struct Totals {
    double cores = 0;
    double idle = 0;
    double programs = 0;  // this one too
    double interrupts = 0;
    double own = 0;  // with the interrupts that it met
    std::vector<Thread> threads;
    std::map<int, double> interrupts_by_core;
  };

  void FindThreads();
  void FindQuieterCore(const Totals& before, double passed);
  Totals Read() const;
  void AddCores(Totals& totals) const;

  FileDescriptor stat_;
  std::vector<FileDescriptor> schedstats_;
  Instant read_at_ = kLongAgo;
  Totals totals_;
  Starvation starvation_;
  InterruptLoads interrupt_loads_;
  std::optional<int> quieter_core_;
};

}  // namespace hitless::host
