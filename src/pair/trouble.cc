#include "pair/trouble.h"

namespace hitless::pair {
namespace {

constexpr Duration kSilenceAtKnock = 1s;  // at least

}  // namespace

const char* Describe(Trouble trouble) {
  switch (trouble) {
    case Trouble::kReplaced:
      return "the mate's side is going to another machine";
    case Trouble::kRestarted:
      return "the mate has restarted";
    case Trouble::kSilent:
      return "the mate is silent on every network";
    case Trouble::kDeaf:
      return "the mate hears this node on no network";
    case Trouble::kStutters:
      return "the mate is paused again and again";
    case Trouble::kNoLink:
      return "the link is down";
    case Trouble::kSlow:
      return "the mate or the link is too slow for the log";
    case Trouble::kNoLease:
      return "the mate's leases have all but run out when they arrive";
    case Trouble::kNone:
      break;
  }
  return "the mate was in doubt for a moment";
}

void TroubleWatch::WatchLink() {
  if (context_.mate.LogNetwork()) link_worked_at_ = context_.watch.awake();
  const Duration lease_left = context_.mate.lease_held().until - context_.watch.now();
  if (lease_left >= context_.config.lease_reserve()) leased_at_ = context_.watch.awake();
}

void TroubleWatch::WatchLateness(const std::optional<FollowerProgress>& follower) {
  too_late_ = lateness_.IsTooMuch(context_.watch.awake(), follower.value_or(FollowerProgress{}));
}

// A restarted mate that cannot hear us knocks, and may have any timers. If we went on naming its predecessor by our
// longer ones, it would take that for a second machine. Nor is one that silent admitted again.
bool TroubleWatch::MayHaveUnheardSuccessor() const {
  const Record& record = *context_.arbiter.record();
  const Duration limit =
      std::max(kHeartbeatsMissedAtKnock * context_.mate.shared().heartbeat_interval, kSilenceAtKnock);
  return (record.knocked || !record.standby) && context_.mate.silence() >= limit;
}

Trouble TroubleWatch::Find(Incarnation expected, const std::optional<FollowerProgress>& follower) const {
  if (!context_.mate.alive() || MayHaveUnheardSuccessor()) return Trouble::kSilent;
  const bool holds_side =
      context_.arbiter.record()->holders.of(Other(context_.config.side)) == context_.mate.node_status().machine;
  if (!holds_side || vacancy_.drops_holder()) return Trouble::kReplaced;
  if (context_.mate.HasOutlived(expected)) return Trouble::kRestarted;
  if (context_.mate.deaf_for() >= context_.mate.shared().suspect_after) return Trouble::kDeaf;
  if (context_.mate.stutters()) return Trouble::kStutters;
  // The mate is alive, and a drop makes the next failure an outage, so a silent link is given a while. The extra
  // timeout counts towards that: peers that give up our address meanwhile would find the mate's dead too.
  const Duration grace = std::max<Duration>(context_.config.slow_standby - context_.mate.extra_timeout(), 0s);
  if (!follower || context_.watch.AwakeSince(link_worked_at_) > grace) return Trouble::kNoLink;
  if (too_late_) return context_.mate.LogNetwork() ? Trouble::kSlow : Trouble::kNoLink;
  // Nothing leaves without a lease, whatever the reason for that is.
  const Duration bearable =
      context_.mate.suspected_after() + context_.config.max_timeout + context_.config.slow_standby;
  return context_.watch.AwakeSince(leased_at_) > bearable ? Trouble::kNoLease : Trouble::kNone;
}

}  // namespace hitless::pair
