#pragma once

#include <map>

#include "base/event_log.h"
#include "host/kernel/bgp_messages.h"
#include "host/kernel/fence.h"
#include "host/kernel/route_trial.h"
#include "host/system/file_descriptor.h"

namespace hitless::host::kernel {

// How strongly a machine draws an address, as BGP's MULTI_EXIT_DISC.
enum class Rank : uint32_t {
  kLone = 40,       // both, of a lone primary: its mate may have frozen while it had adopted ours
  kAdopted = 50,    // beats the owner's route, so a takeover waits for no withdrawal and no BFD timer
  kOwnOfBoth = 70,  // of a machine that has adopted the other: its mate may have died in a trial
  kOnTrial = 75,    // see RouteTrial
  kOwn = 100,
  kBackup = 200,  // the router has it at hand when BFD takes the owner's away
};

// Whether the machine stands in for that side if the router loses the way there. It must then have the addresses.
bool IsBackupFor(const Config& config, const Fence& fence, Side side);

// Announces the addresses that this node serves to the machine's routing daemon, over a BGP session on loopback.
// BFD only shows that the machine lives. This session is what makes the routes die with the gateway: at once if it
// ends, and after the hold time if it is frozen.
class Announcer {
 public:
  Announcer(const Config& config, const Fence& fence, EventLog& log) : config_(config), fence_(fence), log_(log) {}

  Instant Step(Instant now);  // returns when the next is due
  void SetLone(bool is_lone) { is_lone_ = is_lone; }
  void RepeatTrials(Instant now);
  // The daemon says so with a route for each such router: see `hitless bird`.
  bool lacks_bfd() const;
  // A router has yet to show that it takes our route to an address of the mate's.
  bool lacks_route(Instant now) const;
  Instant route_proven_at() const;
  // For that, it may just now be sending us what is for the mate.
  bool diverts(Instant now) const;

 private:
  using Routes = std::map<IpAddress, Rank>;

  Routes Wanted(Instant now) const;
  bool tries_routes() const {
    return config_.bgp_backup && !config_.routers.empty() && !config_.service[Index(Other(config_.side))].empty() &&
           session_.valid() && !lacks_bfd();
  }
  Instant StepTrials(Instant now);
  absl::Status Open(Bytes& out);
  absl::Status Listen(Instant now);
  absl::Status Converse(Instant now);

  const Config& config_;
  const Fence& fence_;
  EventLog& log_;
  FileDescriptor session_;
  Routes announced_;
  bgp::ReceivedRoutes received_;
  std::vector<RouteTrial> trials_;    // begun anew whenever the routers may have been away
  Instant fence_open_at_ = kLongAgo;  // Its deadline does not say: a change of role sets that far back.
  Instant heard_at_ = kLongAgo;
  Instant keepalive_at_ = kLongAgo;
  std::optional<Instant> failing_since_;
  bool is_lone_ = false;
  bool reported_ = false;
};

}  // namespace hitless::host::kernel
