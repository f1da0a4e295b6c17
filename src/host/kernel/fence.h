#pragma once

#include <absl/status/status.h>

#include "base/time.h"
#include "host/kernel/config.h"
#include "host/kernel/fence_state.h"
#include "host/kernel/identity.h"
#include "host/system/file_descriptor.h"

namespace hitless::host::kernel {

// The second layer of fencing: a filter on each interface's egress that reads the lease from memory it shares with us.
// The deadline is absolute, so a process that froze just before renewing cannot reopen the fence by waking.
// One thread changes it, and any may read it. Until it is attached it keeps the same state, and stops nothing.
class Fence {
 public:
  explicit Fence(const Config& config);
  Fence(const Fence&) = delete;
  ~Fence();  // closes it; the filter stays

  // Replaces, in one step, each filter that an earlier process of this node left. The new ones are closed.
  absl::Status Attach(const Config& config, std::span<const int> interface_indices);
  // Once it is attached: to one more interface, or to one that has lost it.
  absl::Status AttachTo(const Config& config, int interface_index) const;
  static bool IsAttached(const Config& config, int interface_index);  // by any process
  static void DetachStale(const Config& config, int interface_index) { Detach(FilterHandle(config), interface_index); }
  static void Detach(uint32_t handle, int interface_index);

  bool SetDeadline(Instant deadline, Instant now);  // true if that reopened it
  void Claim(Side side, bool claim);

  bool attached() const { return state_ != &unshared_; }
  bool IsOpen(Instant now) const;
  bool IsClaimed(Side side) const;
  uint32_t mark() const;

 private:
  FileDescriptor program_;
  FenceState unshared_{};
  FenceState* state_ = &unshared_;
};

}  // namespace hitless::host::kernel
