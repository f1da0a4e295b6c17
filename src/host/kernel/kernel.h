#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>

#include "base/event_log.h"
#include "base/time.h"
#include "host/kernel/config.h"
#include "host/system/clock.h"
#include "sctp/types/datagram.h"

namespace hitless::host::kernel {

// What a node asks of its host's network stack; node::Environment says what each call means.
// The methods are for one thread, and none of them blocks.
class Kernel {
 public:
  // Installs the rules, closes the fence, and then removes the fences and addresses that earlier processes left.
  // `log` and `on_segment_answered` are called from other threads.
  static absl::StatusOr<std::unique_ptr<Kernel>> Start(const Config& config, EventLog& log,
                                                       std::function<void()> on_segment_answered);
  // Removes all that a node with this configuration has left: addresses, fence and rules. None may be running.
  static absl::Status Clear(const Config& config);
  static absl::Status RemoveAddresses(const Config& config);  // only those
  // Closes the fence and gives up the addresses. The fence and the rules stay.
  virtual ~Kernel() = default;

  void SetFence(Instant deadline) { SetFenceAsOf(Now(), deadline); }
  virtual void SetFenceAsOf(Instant now, Instant deadline) = 0;
  virtual void HoldAddresses(Side side, bool hold) = 0;
  virtual void ProbeSegment() = 0;
  virtual void BeforeSending(const sctp::Datagram& /*datagram*/) {}  // see ConnectionTracking
  // See lacks_route.
  virtual void RepeatRouteTrials() {}

  // The SO_MARK for a packet that is handed over now; zero for none. It changes when the fence reopens after more than
  // a brief lapse, which keeps in a packet that has been waiting since before. An SCTP packet without it does not leave
  // a service address.
  virtual uint32_t mark() const = 0;
  virtual bool fenced() const = 0;  // false if the fence is switched off, or BPF is not permitted
  // Something has removed the fence or the rules, and they cannot be put back.
  virtual bool damaged() const { return false; }
  // The routing daemon says that BFD with some router is not up.
  virtual bool lacks_bfd() const { return false; }
  // Some router has not shown that it would let us adopt the mate's address.
  virtual bool lacks_route() const { return false; }
  // When every router had last shown it. Long ago if none has to, or one never has.
  virtual Instant route_proven_at() const { return kLongAgo; }
  // To find that out, we are drawing that address.
  virtual bool diverts() const { return false; }
  // Addresses and probes of the segment are waiting for a lock of the kernel's, or for a core.
  virtual bool IsLate(Instant /*now*/) const { return false; }
  // Whether this node is a primary without a standby.
  virtual void SetLone(bool /*is_lone*/) {}
  // The steering hook's last run for some side has failed, or its last check.
  virtual bool hook_fails() const { return false; }
  // When its last check that passed had begun, and how far apart they are. That is zero if there are none.
  virtual Instant hook_checked_at() const { return kLongAgo; }
  virtual Duration between_hook_checks() const { return 0s; }
  virtual void CheckHook() {}
  // It has yet to bring this machine's own addresses here.
  virtual bool awaits_hook() const { return false; }
  // How often an interface has been made anew, and set up again.
  virtual uint64_t interfaces_renewed() const { return 0; }
};

}  // namespace hitless::host::kernel
