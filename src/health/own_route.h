#pragma once

#include <map>

#include "health/context.h"

namespace hitless::health {

// Tests whether the routers send the primary's packets to the primary.
//
// The standby announces the primary's addresses too, and relays what it gets. So while a router prefers the standby's
// route, as a slow one does long after a trial, the primary still reaches the peers and has no reason to give way. But
// it could not serve alone. The sign is that the answers to its probes come over the link.
class OwnRoute {
 public:
  explicit OwnRoute(const Context& context) : context_(context) {}

  void OnDirectAnswer(const IpAddress& ours) { diverted_.erase(ours); }
  void OnRelayedAnswer(const IpAddress& ours) {
    const AwakeTime now = context_.watch.awake();
    const pair::NodeStatus& mate = context_.mate.node_status();
    Span& span = diverted_[ours];
    if (mate.fitness.diverts || mate.holds_mate_address || !IsRecent(span)) span.first = now;
    span.last = now;
  }

  pair::Finding finding() const {
    const Duration allowed = context_.config.pair.address_move;
    const bool fails = std::ranges::any_of(diverted_, [&](const auto& entry) {
      return IsRecent(entry.second) && entry.second.last - entry.second.first > allowed;
    });
    return {fails ? pair::Result::kFailed : pair::Result::kPassed, 0s, allowed + kTwoRounds};
  }

 private:
  static constexpr Duration kTwoRounds = 2500ms;  // of probes, with some slack

  // Of the relayed answers since the last direct one, and since the standby last drew the address.
  struct Span {
    AwakeTime first = kLongAgoAwake;
    AwakeTime last = kLongAgoAwake;
  };

  bool IsRecent(const Span& span) const { return context_.watch.AwakeSince(span.last) < kTwoRounds; }

  const Context& context_;
  std::map<IpAddress, Span> diverted_;  // by our address
};

}  // namespace hitless::health
