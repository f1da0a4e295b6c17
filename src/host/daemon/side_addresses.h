#pragma once

#include "host/config/config.h"
#include "host/kernel/kernel.h"

namespace hitless::host {

// Where there are spares, a side's link and management addresses go with it from machine to machine. They are kept and
// fenced as its service addresses are, but by the node's tenure and not by its lease.
class SideAddresses {
 public:
  absl::Status Start(const Config& config, EventLog& log);
  // For the loop's thread, after every turn.
  void SetTenure(Instant until, Instant now);

 private:
  std::vector<std::unique_ptr<kernel::Kernel>> networks_;
  Side side_ = Side::kA;
  bool held_ = false;
};

// The service addresses, and where there are spares the link and management addresses too.
std::vector<kernel::Config> KernelPartsOfSide(const Config& config);

// Removes every address, fence and rule that a gateway for this side has left on the machine. They would hinder one for
// the other side.
absl::Status ClearSide(const Config& config);

}  // namespace hitless::host
