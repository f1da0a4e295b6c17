#pragma once

#include "health/context.h"

namespace hitless::health {

// Tests this machine's service ports where no peer can: the mate sends each a small and a full-size packet, over the
// peers' network. A site need not let the two reach each other there, so a port that has never been reached is only
// untested.
class PortCheck {
 public:
  explicit PortCheck(const Context& context) : context_(context) {}

  // `can_test`: each machine may send, and has only its own addresses.
  void Step(const sctp::Store& store, sctp::Prober& prober, bool can_test) {
    const AwakeTime now = context_.watch.awake();
    const Context::Settings& config = context_.config;
    if (!can_test || config.digests.listeners != context_.mate.node_status().fitness.digests.listeners) began_at_ = now;
    if (began_at_ == now || now < sent_at_ + kBetweenProbes) return;
    sent_at_ = now;
    for (const sctp::Listener& listener : listeners()) prober.ProbeMatesPort(store, listener, config.digests.udp_port);
  }
  void OnProbe(const sctp::Datagram& probe, bool full_size) {
    const auto times = heard_at_.try_emplace(
        {wire::CommonHeader::Read(probe.packet).destination_port, probe.route.transport}, kLongAgoAwake);
    if (full_size) times.first->second = context_.watch.awake();
  }

  bool was_ever_reached() const { return !heard_at_.empty(); }
  pair::Finding finding() const {
    using enum pair::Result;
    AwakeTime oldest = context_.watch.awake();
    bool has_all = !listeners().empty();
    for (const sctp::Listener& listener : listeners()) {
      const auto heard = heard_at_.find({listener.port, listener.transport});
      heard == heard_at_.end() ? void(has_all = false) : void(oldest = std::min(oldest, heard->second));
    }
    const Duration age = context_.watch.AwakeSince(oldest);
    if (has_all && age <= kLasts) return {kPassed, age, kLasts};
    const bool is_early = context_.watch.AwakeSince(began_at_) <= kLasts;
    return {is_early       ? kNothingToTest
            : age > kLasts ? kFailed
                           : kUntested,
            has_all ? age : pair::Finding::kLongest, kLasts};
  }

 private:
  static constexpr Duration kBetweenProbes = 200ms;
  static constexpr Duration kLasts = 1800ms;
  static constexpr size_t kMostListeners = 16;

  std::span<const sctp::Listener> listeners() const {
    const std::span all = context_.config.sctp.listeners;
    return all.first(std::min(all.size(), kMostListeners));
  }

  const Context& context_;
  std::map<std::pair<uint16_t, sctp::Transport>, AwakeTime> heard_at_;  // a full-size probe, at each port ever reached
  AwakeTime began_at_ = kLongAgoAwake;
  AwakeTime sent_at_ = kLongAgoAwake;
};

}  // namespace hitless::health
