#pragma once

#include "base/event_log.h"
#include "host/kernel/fence.h"
#include "host/kernel/interface.h"
#include "host/kernel/segment.h"

namespace hitless::host::kernel {

// Makes the interface, and the neighbours' caches, follow the fence's claim on one side's addresses there.
class AddressKeeper {
 public:
  AddressKeeper(const Config& config, Side side, const std::vector<IpNetwork>& addresses, const Fence& fence,
                Interface& interface, Segment& segment, EventLog& log);

  void AnnounceAgain();
  Instant Step(Instant now);  // returns when the next is due
  absl::Status Remove();

 private:
  Instant Keep(Instant now);
  Instant LetGo(Instant now);
  void Announce();

  const Config& config_;
  const Side side_;
  const std::vector<IpNetwork>& addresses_;
  const Fence& fence_;
  Interface& interface_;
  Segment& segment_;
  EventLog& log_;
  bool present_ = false;
  std::optional<Instant> remove_at_;
  Instant add_at_ = kLongAgo;
  Instant announce_at_ = kLongAgo;
  size_t announcements_ = 0;
};

}  // namespace hitless::host::kernel
